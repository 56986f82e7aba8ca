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
  /** @type {WatchRequest["query"]} Null while the form is invalid. */
  #sentQuery = null;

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
      store.updateState({ connection: "ended", error });
    });
    this.connect();
    store.observeState(["query", "formError"], () => this.#sendQuery());
  }

  /** Opens a new connection with the gateway's current token. */
  connect() {
    this.#sendQuery(this.#gateway.options);
  }

  /** @param {WatchRequest["options"]} [options] */
  #sendQuery(options) {
    const query = this.#store.state.formError ? null : this.#store.state.query;
    if (options || query !== this.#sentQuery) {
      this.#sentQuery = query;
      this.#worker.postMessage({ query, options });
    }
    if (!query) {
      this.#clearAnswer();
      this.#store.updateState({ connection: "connecting", error: undefined });
    }
  }

  /** @param {WatchEvent} event */
  #onEvent(event) {
    const store = this.#store;
    if (!this.#sentQuery) {
      return;
    }
    if ("connection" in event) {
      store.updateState({ connection: event.connection, error: event.error });
      if (event.connection === "ended") {
        this.#clearAnswer();
      }
    } else if (event.changes.reset || store.state.answeredQuery) {
      if (applyChanges(store.state.rowsById, event.changes)) {
        store.markChanged("rowsById");
      }
      if (!isSameQuery(event.query, store.state.answeredQuery)) {
        store.updateState({ answeredQuery: event.query });
      }
      const queuedMs = Math.max(0, Date.now() - event.postedAtMs);
      store.updateState({ freshAtMs: performance.now() - event.ageMs - queuedMs });
    }
  }

  #clearAnswer() {
    this.#store.updateState({ rowsById: new Map(), answeredQuery: null, freshAtMs: -Infinity });
  }
}
