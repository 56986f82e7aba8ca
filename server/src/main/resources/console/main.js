/** @import {Listener} from "./api/standing-query.js" */
import { Gateway } from "./api/gateway.js";
import { StandingQuery } from "./api/standing-query.js";
import { MapView } from "./map/map-view.js";
import { DEFAULT_QUERY } from "./model/query.js";
import { applyAnswer } from "./model/rows.js";
import { Store } from "./model/store.js";
import { AnswerTable } from "./view/answer-table.js";
import { ClusterHealth } from "./view/cluster-health.js";
import { mountConnectionStatus } from "./view/connection-status.js";
import { getElement } from "./view/dom.js";
import { mountExplainPanel } from "./view/explain-panel.js";
import { mountPlot } from "./view/plot.js";
import { mountQueryForm } from "./view/query-form.js";
import { TokenDialog } from "./view/token-dialog.js";

const VIEW_IDS = ["dispatch", "cluster"];

const store = new Store(DEFAULT_QUERY);
const gateway = new Gateway((isTokenRejected) => tokenDialog.requestToken(isTokenRejected));
const tokenDialog = new TokenDialog((token) => {
  gateway.setToken(token);
  standingQuery.connect();
});

mountQueryForm(store);
mountConnectionStatus(store);
mountPlot(store);
mountExplainPanel(store, gateway);
new MapView(store);
new AnswerTable(store);

const clusterHealth = new ClusterHealth(gateway);
for (const selectedViewId of VIEW_IDS) {
  getElement(`${selectedViewId}-tab`, HTMLElement).addEventListener("click", () => {
    for (const viewId of VIEW_IDS) {
      getElement(viewId, HTMLElement).hidden = viewId !== selectedViewId;
      getElement(`${viewId}-tab`, HTMLElement).ariaCurrent = viewId === selectedViewId ? "page" : null;
    }
    void clusterHealth.pollStatus();
  });
}

/** @type {Listener} */
const listener = {
  onAnswer(answer, answeredQuery) {
    if (applyAnswer(store.state.rowsById, answer)) {
      store.markChanged("rowsById");
    }
    store.updateState({ answeredQuery });
  },
  onConnection(connection, error) {
    store.updateState({ connection, error });
    if (connection === "rejected") {
      store.updateState({ rowsById: new Map(), answeredQuery: null });
    } else if (connection === "disconnected") {
      // A browser hides the status of a failed WebSocket handshake, so an HTTP call tests whether it was a 401.
      gateway.getStatus().catch(() => undefined);
    }
  },
};
const standingQuery = new StandingQuery(() => gateway.openWatchSocket(), store.state.query, listener);
store.observeState(["query"], () => standingQuery.setQuery(store.state.query));
standingQuery.connect();
