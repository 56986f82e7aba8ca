import { Gateway } from "./api/gateway.js";
import { Watch } from "./api/watch.js";
import { MapView } from "./map/map-view.js";
import { Store } from "./model/store.js";
import { AnswerTable } from "./view/answer-table.js";
import { ClusterHealth } from "./view/cluster-health.js";
import { mountLegend } from "./view/color-scale.js";
import { mountConnectionStatus } from "./view/connection-status.js";
import { getElement } from "./view/dom.js";
import { ignoreRepeatedClicks } from "./view/double-click.js";
import { mountEmptyAnswer } from "./view/empty-answer.js";
import { ExplainPanel } from "./view/explain-panel.js";
import { HoldList } from "./view/hold-list.js";
import { LoadBoard } from "./view/load-board.js";
import { mountPlot } from "./view/plot.js";
import { QueryForm } from "./view/query-form.js";
import { mountTokenDialog } from "./view/token-dialog.js";

const VIEW_IDS = /** @type {const} */ (["dispatch", "cluster"]);

const store = new Store();
const gateway = new Gateway();

// The form reads the query from the URL, so it precedes the first subscription.
const form = new QueryForm(store);
new LoadBoard(store, form);
const watch = new Watch(store, gateway);
mountLegend(store);
mountConnectionStatus(store, gateway);
mountPlot(store);
mountEmptyAnswer(store, gateway);
mountTokenDialog(store, gateway, () => watch.connect());
new ExplainPanel(store, gateway);
new HoldList(store, gateway);
new MapView(store);
new AnswerTable(store, form);
ignoreRepeatedClicks("#board, #hold-truck, #accept-price");

const showAllButton = getElement("show-all", HTMLElement);
showAllButton.addEventListener("click", () => form.setValues({ limit: "" }));
store.observeState(["rowsById", "totalCount"], () => {
  showAllButton.hidden = store.state.rowsById.size >= store.state.totalCount;
});

const clusterHealth = new ClusterHealth(gateway);
for (const view of VIEW_IDS) {
  getElement(`${view}-tab`, HTMLElement).addEventListener("click", () => {
    if (view !== store.state.view) {
      store.updateState({ view });
      form.navigation.pushEntry();
    }
  });
}
store.observeState(["view"], () => {
  for (const view of VIEW_IDS) {
    getElement(view, HTMLElement).hidden = view !== store.state.view;
    getElement(`${view}-tab`, HTMLElement).ariaCurrent = view === store.state.view ? "page" : null;
  }
  clusterHealth.setVisible(store.state.view === "cluster");
});
