/** @import {Query} from "../skyline-client/index.js" */
/** @import {Hold} from "../api/holds.js" */
/** @import {Answer} from "./answer.js" */
/** @import {NumericColumn} from "./columns.js" */
/** @import {Load} from "./loads.js" */
/** @import {Ranking} from "./query.js" */
/** @import {Row} from "./rows.js" */
import { createEmptyAnswer } from "./answer.js";
import { RATING } from "./columns.js";
import { DEFAULT_QUERY, DEFAULT_RANKING } from "./query.js";

/**
 * @typedef {object} PageState
 * @property {"dispatch" | "cluster"} view
 * @property {Query} query The form's query. While `formError` is set, it has only the valid values.
 * @property {Ranking} ranking
 * @property {string} link The form's applied text, as a URL fragment.
 * @property {string} formError Why the form or the link is invalid, or the empty string. There is no answer meanwhile.
 * @property {boolean} isEditing Whether the form has text that is not applied yet.
 * @property {Load[]} loads
 * @property {string | null} selectedLoadId The load that Save and Rename change, unless it has been removed.
 * @property {Map<string, Answer>} answersByLoadId It is mutated in place.
 * @property {Hold[]} holds
 * @property {NumericColumn} colorColumn
 * @property {string | null} selectedId
 * @property {{truck: Row, rivals: Row[]} | null} explained The latest explanation of the selected truck.
 */

/** @typedef {PageState & Answer} State The answer is that of the form's query. */

/** The state that the views share. Observers run once per animation frame, however many changes preceded it. */
export class Store {
  /** @type {Set<keyof State>} */
  #changedKeys = new Set();
  /** @type {{keys: (keyof State)[], callback: () => void}[]} */
  #observers = [];

  constructor() {
    /** @type {Readonly<State>} */
    this.state = {
      ...createEmptyAnswer(),
      view: "dispatch",
      query: DEFAULT_QUERY,
      ranking: DEFAULT_RANKING,
      link: "",
      formError: "",
      isEditing: false,
      loads: [],
      selectedLoadId: null,
      answersByLoadId: new Map(),
      holds: [],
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
