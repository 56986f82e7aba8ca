/** @import {Gateway} from "./gateway.js" */
/** @import {WatchEvent, WatchRequest} from "./watch-worker.js" */
/** @import {Store} from "../model/store.js" */
import { isSameQuery } from "../model/query.js";
import { applyChanges } from "../model/rows.js";

/** Connects the store to the worker: the store's query goes out, and the answer and the connection's state come in. */
export class Watch {
  #worker = new Worker(new URL("watch-worker.js", import.meta.url), { type: "module" });
  #store;
  #gateway;

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#store = store;
    this.#gateway = gateway;
    this.#worker.addEventListener("message", (event) => this.#onEvent(event.data));
    this.#worker.addEventListener("error", () => {
      const error = { code: "INTERNAL", message: "The connection's worker failed. Reload the page" };
      store.updateState({ connection: "disconnected", error });
    });
    this.connect();
    store.observeState(["query"], () => this.#postRequest({ query: store.state.query }));
  }

  /** Opens a new connection with the gateway's current token. */
  connect() {
    this.#postRequest({ query: this.#store.state.query, endpoint: this.#gateway.getWatchEndpoint() });
  }

  /** @param {WatchRequest} request */
  #postRequest(request) {
    this.#worker.postMessage(request);
  }

  /** @param {WatchEvent} event */
  #onEvent(event) {
    const store = this.#store;
    if ("changes" in event) {
      if (applyChanges(store.state.rowsById, event.changes)) {
        store.markChanged("rowsById");
      }
      if (!isSameQuery(event.query, store.state.answeredQuery)) {
        store.updateState({ answeredQuery: event.query });
      }
      return;
    }
    store.updateState({ connection: event.connection, error: event.error });
    if (event.connection === "rejected") {
      store.updateState({ rowsById: new Map(), answeredQuery: null });
    } else if (event.connection === "disconnected") {
      // A browser hides the status of a failed WebSocket handshake, so an HTTP call tests whether it was a 401.
      this.#gateway.getStatus().catch(() => undefined);
    }
  }
}
