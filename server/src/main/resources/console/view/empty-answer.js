/** @import {Gateway} from "../api/gateway.js" */
/** @import {StatusResponse} from "../skyline-client/index.js" */
/** @import {State, Store} from "../model/store.js" */
import { Poller } from "../api/poller.js";
import { hasLimits } from "../model/query.js";
import { getElement, setText } from "./dom.js";

const POLL_INTERVAL_MS = 2000;

/**
 * Says why the table has no rows.
 * @param {Store} store
 * @param {Gateway} gateway
 */
export function mountEmptyAnswer(store, gateway) {
  const message = getElement("empty-answer", HTMLElement);
  /** @type {Poller<StatusResponse>} */
  const poller = new Poller(POLL_INTERVAL_MS, showMessage);
  let isPolling = false;

  function showMessage() {
    const text = store.state.rowsById.size > 0 ? "" : describeCause(store.state, poller.result);
    message.hidden = text === "";
    setText(message, text);
  }

  store.observeState(["rowsById", "answeredQuery", "formError"], () => {
    const isEmpty = store.state.answeredQuery !== null && store.state.rowsById.size === 0;
    if (!isEmpty) {
      poller.stop();
    } else if (!isPolling) {
      poller.start(() =>
        gateway.client.getStatus().catch((error) => {
          // A dispatcher's token may not read the status, and the gateway logs each refusal.
          if (error.code === "PERMISSION_DENIED") {
            poller.stop();
          }
          throw error;
        }),
      );
    }
    isPolling = isEmpty;
    showMessage();
  });
}

/**
 * @param {State} state
 * @param {StatusResponse | undefined} status
 */
function describeCause({ answeredQuery, formError }, status) {
  if (!answeredQuery) {
    return formError && "There is no answer, because the query is invalid.";
  }
  if (status?.partitions.every(({ truck_count }) => truck_count === 0)) {
    return "The cluster has no trucks. Load some with “skyline import”, or send them to /v1/updates.";
  }
  return hasLimits(answeredQuery)
    ? "No available truck meets this query. Loosen the limits, change the filters, or lower the threshold."
    : "No available truck reaches this threshold.";
}
