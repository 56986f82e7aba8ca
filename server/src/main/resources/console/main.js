import { Gateway } from "./api/gateway.js";
import { Watch } from "./api/watch.js";
import { MapView } from "./map/map-view.js";
import { DEFAULT_QUERY } from "./model/query.js";
import { Store } from "./model/store.js";
import { AnswerTable } from "./view/answer-table.js";
import { ClusterHealth } from "./view/cluster-health.js";
import { mountLegend } from "./view/color-scale.js";
import { mountConnectionStatus } from "./view/connection-status.js";
import { getElement } from "./view/dom.js";
import { mountEmptyAnswer } from "./view/empty-answer.js";
import { ExplainPanel } from "./view/explain-panel.js";
import { mountPlot } from "./view/plot.js";
import { mountQueryForm } from "./view/query-form.js";
import { mountTokenDialog } from "./view/token-dialog.js";

const VIEW_IDS = ["dispatch", "cluster"];

const store = new Store(DEFAULT_QUERY);
const gateway = new Gateway();

// The form reads the query from the URL, so it precedes the first subscription.
mountQueryForm(store);
const watch = new Watch(store, gateway);
mountLegend(store);
mountConnectionStatus(store, gateway);
mountPlot(store);
mountEmptyAnswer(store, gateway);
mountTokenDialog(store, gateway, () => watch.connect());
new ExplainPanel(store, gateway);
new MapView(store);
new AnswerTable(store);

const clusterHealth = new ClusterHealth(gateway);
for (const selectedViewId of VIEW_IDS) {
  getElement(`${selectedViewId}-tab`, HTMLElement).addEventListener("click", () => {
    for (const viewId of VIEW_IDS) {
      getElement(viewId, HTMLElement).hidden = viewId !== selectedViewId;
      getElement(`${viewId}-tab`, HTMLElement).ariaCurrent = viewId === selectedViewId ? "page" : null;
    }
    clusterHealth.setVisible(selectedViewId === "cluster");
  });
}
