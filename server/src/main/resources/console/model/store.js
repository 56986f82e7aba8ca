/** @import {ApiError, Query, QueryState} from "../skyline-client/index.js" */
/** @import {NumericColumn} from "./columns.js" */
/** @import {Row} from "./rows.js" */
import { RATING } from "./columns.js";

/**
 * @typedef {object} State
 * @property {Query} query The form's query. While `formError` is set, it has only the valid values.
 * @property {string} formError Why the form or the link is invalid, or the empty string. There is no answer meanwhile.
 * @property {boolean} isEditing Whether the form has text that is not applied yet.
 * @property {Query | null} answeredQuery What `rowsById` answers. It trails `query` during a move.
 * @property {Map<string, Row>} rowsById The answer. It is mutated in place.
 * @property {number} freshAtMs When the gateway sent the latest fresh frame, in the time of performance.now().
 * @property {QueryState} connection
 * @property {ApiError | undefined} error
 * @property {NumericColumn} colorColumn
 * @property {string | null} selectedId
 * @property {{truck: Row, rivals: Row[]} | null} explained The latest explanation of the selected truck.
 */

/** The state that the views share. Observers run once per animation frame, however many changes preceded it. */
export class Store {
  /** @type {Set<keyof State>} */
  #changedKeys = new Set();
  /** @type {{keys: (keyof State)[], callback: () => void}[]} */
  #observers = [];

  /** @param {Query} query */
  constructor(query) {
    /** @type {Readonly<State>} */
    this.state = {
      query,
      formError: "",
      isEditing: false,
      answeredQuery: null,
      freshAtMs: -Infinity,
      rowsById: new Map(),
      connection: "connecting",
      error: undefined,
      colorColumn: RATING,
      selectedId: null,
      explained: null,
    };
  }

  /** @param {Partial<State>} changes */
  updateState(changes) {
    for (const key of /** @type {(keyof State)[]} */ (Object.keys(changes))) {
      if (changes[key] !== this.state[key]) {
        this.markChanged(key);
      }
    }
    Object.assign(this.state, changes);
  }

  /** @param {keyof State} key */
  markChanged(key) {
    if (this.#changedKeys.size === 0) {
      requestAnimationFrame(() => this.#notifyObservers());
    }
    this.#changedKeys.add(key);
  }

  /**
   * @param {(keyof State)[]} keys
   * @param {() => void} callback Runs now, and after each change of one of `keys`.
   */
  observeState(keys, callback) {
    this.#observers.push({ keys, callback });
    callback();
  }

  #notifyObservers() {
    const changedKeys = this.#changedKeys;
    this.#changedKeys = new Set();
    for (const { keys, callback } of this.#observers) {
      if (keys.some((key) => changedKeys.has(key))) {
        callback();
      }
    }
  }
}
