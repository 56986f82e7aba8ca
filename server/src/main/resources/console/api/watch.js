/** @import {Query} from "../skyline-client/index.js" */
/** @import {Gateway} from "./gateway.js" */
/** @import {WatchEvent} from "./watch-worker.js" */
/** @import {Answer} from "../model/answer.js" */
/** @import {Store} from "../model/store.js" */
import { createEmptyAnswer } from "../model/answer.js";
import { parseLoad } from "../model/loads.js";
import { isSameQuery } from "../model/query.js";
import { applyChanges } from "../model/rows.js";

/** The key of the form's query. The other keys are the ids of loads. */
const FORM_KEY = "";

/** Connects the store to the worker: the queries of the form and the loads go out, and their answers come in. */
export class Watch {
  #worker = new Worker(new URL("watch-worker.js", import.meta.url), { type: "module" });
  #store;
  #gateway;
  /** @type {Map<string, Query>} It lacks the form's query while that is invalid. */
  #sentQueries = new Map();

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#store = store;
    this.#gateway = gateway;
    this.#worker.addEventListener("message", ({ data }) => this.#onEvent(data.key, data.event));
    this.#worker.addEventListener("error", () => {
      const error = { code: "INTERNAL", message: "The connection's worker failed. Reload the page" };
      this.#sentQueries.forEach((_, key) => this.#onEvent(key, { connection: "ended", error }));
    });
    this.connect();
    store.observeState(["query", "formError", "loads"], () => this.#sendQueries());
  }

  /** Opens a new connection with the gateway's current token. */
  connect() {
    this.#worker.postMessage({ options: this.#gateway.options });
    this.#sentQueries.clear();
    this.#sendQueries();
  }

  #sendQueries() {
    const { query, formError, loads } = this.#store.state;
    const queries = new Map(loads.map((load) => [load.id, parseLoad(load).query]));
    if (!formError) {
      queries.set(FORM_KEY, query);
    }
    for (const key of this.#sentQueries.keys()) {
      if (!queries.has(key)) {
        this.#worker.postMessage({ key, query: null });
        this.#updateAnswer(key, createEmptyAnswer());
        this.#store.state.answersByLoadId.delete(key);
      }
    }
    for (const [key, newQuery] of queries) {
      if (!isSameQuery(newQuery, this.#sentQueries.get(key) ?? null)) {
        this.#worker.postMessage({ key, query: newQuery });
      }
    }
    this.#sentQueries = queries;
  }

  /**
   * @param {string} key
   * @param {WatchEvent} event
   */
  #onEvent(key, event) {
    if (!this.#sentQueries.has(key)) {
      return;
    }
    const { rowsById, answeredQuery } = this.#getAnswer(key);
    if ("connection" in event) {
      const { connection, error } = event;
      this.#updateAnswer(key, { ...(connection === "ended" && createEmptyAnswer()), connection, error });
    } else if (event.changes.reset || answeredQuery) {
      if (applyChanges(rowsById, event.changes) && key === FORM_KEY) {
        this.#store.markChanged("rowsById");
      }
      const queuedMs = Math.max(0, Date.now() - event.postedAtMs);
      this.#updateAnswer(key, {
        rowsById,
        answeredQuery: isSameQuery(event.query, answeredQuery) ? answeredQuery : event.query,
        totalCount: event.totalCount,
        freshAtMs: performance.now() - event.ageMs - queuedMs,
      });
    }
  }

  /**
   * @param {string} key
   * @returns {Answer}
   */
  #getAnswer(key) {
    const { state } = this.#store;
    return key === FORM_KEY ? state : (state.answersByLoadId.get(key) ?? createEmptyAnswer());
  }

  /**
   * @param {string} key
   * @param {Partial<Answer>} changes
   */
  #updateAnswer(key, changes) {
    if (key === FORM_KEY) {
      this.#store.updateState(changes);
    } else {
      this.#store.state.answersByLoadId.set(key, { ...this.#getAnswer(key), ...changes });
      this.#store.markChanged("answersByLoadId");
    }
  }
}
