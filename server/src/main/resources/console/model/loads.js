/** @import {State, Store} from "./store.js" */
import { isSameQuery, parseLink, parseQuery, selectWindow } from "./query.js";
import { StoredList } from "./stored-list.js";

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
 * @param {Pick<Load, "link">} load
 */
export function parseLoad({ link }) {
  const { query, ranking } = parseQuery(parseLink(link));
  return { query: selectWindow(query, ranking, BEST_TRUCK_COUNT), ranking };
}

/**
 * Returns the selected load if the form has its query and ranking. The table's order and length may differ.
 * @param {State} state
 */
export function findShownLoad({ loads, selectedLoadId, link, formError }) {
  const load = loads.find(({ id }) => id === selectedLoadId);
  return load && !formError && isSameQuery(parseLoad(load).query, parseLoad({ link }).query) ? load : undefined;
}

/**
 * Keeps the store's loads.
 * @extends {StoredList<Load>}
 */
export class LoadList extends StoredList {
  /** @param {Store} store */
  constructor(store) {
    super("skyline.loads", (loads) => store.updateState({ loads }));
  }

  /**
   * Returns the new load's id. Throws a RangeError, and changes nothing, for a bad name or too many loads.
   * @param {string} name
   * @param {string} link
   */
  addLoad(name, link) {
    const loads = this.readItems();
    if (loads.length >= MAX_LOAD_COUNT) {
      throw new RangeError(`The board already has the maximum of ${MAX_LOAD_COUNT} loads.`);
    }
    const id = crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
    this.addItem({ id, name: validateName(name, loads), link });
    return id;
  }

  /**
   * Throws like `addLoad`.
   * @param {string} id
   * @param {string} name
   */
  renameLoad(id, name) {
    const otherLoads = this.readItems().filter((load) => load.id !== id);
    this.updateItem(id, { name: validateName(name, otherLoads) });
  }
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
