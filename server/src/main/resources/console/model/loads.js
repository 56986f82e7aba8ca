/** @import {Store} from "./store.js" */
import { parseLink, parseQuery, selectWindow } from "./query.js";

const STORAGE_KEY = "skyline.loads";
const MAX_LOAD_COUNT = 50;
const MAX_NAME_LENGTH = 60;

/** How many trucks the board shows for each load. */
export const BEST_TRUCK_COUNT = 3;

/**
 * A named query. It is immutable: a change creates a new object.
 * @typedef {object} Load
 * @property {string} id
 * @property {string} name
 * @property {string} link The URL fragment of its query.
 * @property {string | null} [seenBestId] The best truck that the user has seen: null for none, and absent before the first answer.
 */

/**
 * Returns the window that the board shows for `load`, and its ranking.
 * @param {Load} load
 */
export function parseLoad({ link }) {
  const { query, ranking } = parseQuery(parseLink(link));
  return { query: selectWindow(query, ranking, BEST_TRUCK_COUNT), ranking };
}

/** Keeps the store's loads in the browser's local storage, which all tabs of this gateway share. */
export class LoadList {
  #store;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    store.updateState({ loads: readLoads() });
    addEventListener("storage", () => store.updateState({ loads: readLoads() }));
  }

  /**
   * Returns the new load's id. Throws a RangeError, and changes nothing, for a bad name or too many loads.
   * @param {string} name
   * @param {string} link
   */
  addLoad(name, link) {
    const loads = readLoads();
    if (loads.length >= MAX_LOAD_COUNT) {
      throw new RangeError(`The board already has the maximum of ${MAX_LOAD_COUNT} loads.`);
    }
    const id = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
    this.#writeLoads([...loads, { id, name: validateName(name, loads), link }]);
    return id;
  }

  /**
   * Throws like `addLoad`.
   * @param {string} id
   * @param {string} name
   */
  renameLoad(id, name) {
    const otherLoads = readLoads().filter((load) => load.id !== id);
    this.updateLoad(id, { name: validateName(name, otherLoads) });
  }

  /**
   * @param {string} id
   * @param {Partial<Load>} changes
   */
  updateLoad(id, changes) {
    this.#writeLoads(readLoads().map((load) => (load.id === id ? { ...load, ...changes } : load)));
  }

  /** @param {string} id */
  removeLoad(id) {
    this.#writeLoads(readLoads().filter((load) => load.id !== id));
  }

  /** @param {Load[]} loads */
  #writeLoads(loads) {
    localStorage.setItem(STORAGE_KEY, JSON.stringify(loads));
    this.#store.updateState({ loads });
  }
}

/** @returns {Load[]} */
function readLoads() {
  return JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");
}

/**
 * Returns `text` without the spaces around it.
 * @param {string} text
 * @param {Load[]} otherLoads
 */
function validateName(text, otherLoads) {
  const name = text.trim();
  if (name.length === 0 || name.length > MAX_NAME_LENGTH) {
    throw new RangeError(`The name has ${name.length} characters, but must have 1 to ${MAX_NAME_LENGTH}.`);
  }
  if (otherLoads.some((load) => load.name === name)) {
    throw new RangeError(`The board already has a load "${name}". Enter another name.`);
  }
  return name;
}
