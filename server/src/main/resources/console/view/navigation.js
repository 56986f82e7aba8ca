/** @import {State, Store} from "../model/store.js" */
import { PARAMETER_NAMES, delimitLink } from "../model/query.js";

/** Browsers limit the rate of history updates. */
const MIN_REPLACE_INTERVAL_MS = 300;

/** Changes that follow each other within this time, as in a drag, share one entry of the history. */
const GESTURE_GAP_MS = 1000;

/**
 * Keeps the page's link, view and selected load in the browser's history, so that Back and a reload restore them. Only the
 * link is in the URL, so opening one selects no load.
 */
export class Navigation {
  #store;
  #timer = 0;
  #lastGestureMs = -Infinity;

  /**
   * @param {Store} store
   * @param {(fragment: string) => void} onNavigate Runs now, and whenever the browser shows another entry.
   */
  constructor(store, onNavigate) {
    this.#store = store;
    const restoreEntry = () => {
      clearTimeout(this.#timer);
      this.#timer = 0;
      this.#lastGestureMs = -Infinity;
      /** @type {Partial<State>} */
      const { view = "dispatch", selectedLoadId = null } = history.state ?? {};
      store.updateState({ view, selectedLoadId });
      onNavigate(location.hash.slice(1));
    };
    moveSearchToFragment();
    restoreEntry();
    addEventListener("popstate", restoreEntry);
  }

  /**
   * Records the store's state, which a user's action has just changed.
   * @param {boolean} [isGesture] Whether many such changes may follow.
   */
  pushEntry(isGesture = false) {
    const continuesGesture = isGesture && performance.now() - this.#lastGestureMs < GESTURE_GAP_MS;
    this.#lastGestureMs = isGesture ? performance.now() : -Infinity;
    const { view, selectedLoadId, link } = this.#store.state;
    if (continuesGesture) {
      this.#timer ||= window.setTimeout(() => this.replaceEntry(), MIN_REPLACE_INTERVAL_MS);
    } else {
      history.pushState({ view, selectedLoadId }, "", `#${delimitLink(link)}`);
    }
  }

  replaceEntry() {
    const { view, selectedLoadId, link } = this.#store.state;
    clearTimeout(this.#timer);
    this.#timer = 0;
    history.replaceState({ view, selectedLoadId }, "", `#${delimitLink(link)}`);
  }
}

/** Reads "?lat=1" as "#lat=1". Before a fragment, a query string without any of the console's parameters is ignored. */
function moveSearchToFragment() {
  const search = new URLSearchParams(location.search);
  if (location.hash ? PARAMETER_NAMES.some((name) => search.has(name)) : search.size > 0) {
    const fragment = [location.search.slice(1), location.hash.slice(1)].filter(Boolean).join("&");
    history.replaceState(null, "", `${location.pathname}#${fragment}`);
  }
}
