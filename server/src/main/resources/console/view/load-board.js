/** @import {Load} from "../model/loads.js" */
/** @import {Store} from "../model/store.js" */
/** @import {QueryForm} from "./query-form.js" */
import { createEmptyAnswer } from "../model/answer.js";
import { LoadList, findShownLoad } from "../model/loads.js";
import { getElement, getErrorMessage, setText } from "./dom.js";
import { LoadCard } from "./load-card.js";

/** A card turns stale without any event. */
const REFRESH_INTERVAL_MS = 250;

/** A new load shows this many trucks instead of all, which can take 100 KB/s. */
const DEFAULT_LIMIT = 20;

/** The board of named loads. A load's query changes only when the user saves the form to it. */
export class LoadBoard {
  #store;
  #form;
  #loads;
  #nameInput = getElement("load-name", HTMLInputElement);
  /** @type {Map<string, LoadCard>} */
  #cardsById = new Map();

  /**
   * @param {Store} store
   * @param {QueryForm} form
   */
  constructor(store, form) {
    this.#store = store;
    this.#form = form;
    this.#loads = new LoadList(store);
    store.observeState(["link", "loads", "selectedLoadId", "answersByLoadId"], () => this.#render());
    setInterval(() => this.#render(), REFRESH_INTERVAL_MS);
    getElement("load-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submitName(event.submitter?.id === "rename-load");
    });
    getElement("save-load", HTMLElement).addEventListener("click", () => this.#saveSelectedLoad());
  }

  #findSelectedLoad() {
    const { loads, selectedLoadId } = this.#store.state;
    return loads.find(({ id }) => id === selectedLoadId);
  }

  /** @param {boolean} isRename */
  #submitName(isRename) {
    const message = getElement("load-error", HTMLElement);
    const { state } = this.#store;
    try {
      if (isRename) {
        this.#loads.renameLoad(state.selectedLoadId ?? "", this.#nameInput.value);
      } else if (state.formError) {
        throw new RangeError("The query is invalid. Correct it first.");
      } else {
        const parameters = new URLSearchParams(state.link);
        parameters.set("limit", String(state.query.limit ?? DEFAULT_LIMIT));
        this.#selectLoad(this.#loads.addLoad(this.#nameInput.value, String(parameters)));
        this.#render();
        getElement("loads", HTMLElement).lastElementChild?.scrollIntoView({ block: "nearest" });
      }
      this.#nameInput.value = "";
      setText(message, "");
    } catch (error) {
      setText(message, getErrorMessage(error));
    }
  }

  /**
   * Also acknowledges the load's best truck.
   * @param {string} id
   * @param {string | null} [truckId]
   */
  #selectLoad(id, truckId = null) {
    const store = this.#store;
    const bestId = this.#cardsById.get(id)?.bestId;
    if (bestId !== undefined) {
      this.#loads.updateItem(id, { seenBestId: bestId });
    }
    const load = store.state.loads.find((candidate) => candidate.id === id);
    if (load && load !== findShownLoad(store.state)) {
      store.updateState({ selectedLoadId: id, selectedId: null });
      this.#form.showLink(load.link);
      this.#form.navigation.pushEntry();
    }
    if (truckId !== null) {
      store.updateState({ selectedId: truckId });
    }
  }

  #saveSelectedLoad() {
    const load = this.#findSelectedLoad();
    const { state } = this.#store;
    if (load && !state.formError) {
      this.#loads.updateItem(load.id, { link: state.link, seenBestId: findShownLoad(state)?.seenBestId });
    }
  }

  #render() {
    const { loads, answersByLoadId, link, formError } = this.#store.state;
    const shownLoad = findShownLoad(this.#store.state);
    for (const [id, card] of this.#cardsById) {
      if (!loads.some((load) => load.id === id)) {
        card.element.remove();
        this.#cardsById.delete(id);
      }
    }
    for (const load of loads) {
      const card = this.#cardsById.get(load.id) ?? this.#addCard(load);
      card.render(load, answersByLoadId.get(load.id) ?? createEmptyAnswer(), load === shownLoad);
      if (load.seenBestId === undefined && card.bestId !== undefined) {
        this.#loads.updateItem(load.id, { seenBestId: card.bestId });
      }
    }
    // A marked card may be scrolled out of view.
    const changedCount = [...this.#cardsById.values()].filter((card) => card.hasNewBest).length;
    const changedBadge = getElement("changed-count", HTMLElement);
    changedBadge.hidden = changedCount === 0;
    setText(changedBadge, `${changedCount} with a new best truck`);
    const selectedLoad = this.#findSelectedLoad();
    getElement("rename-load", HTMLElement).hidden = !selectedLoad;
    const isModified = selectedLoad !== undefined && !isSameLink(selectedLoad.link, link);
    const saveButton = getElement("save-load", HTMLElement);
    saveButton.hidden = !isModified || formError !== "";
    setText(saveButton, selectedLoad ? `Save to “${selectedLoad.name}”` : "");
    getElement("loads", HTMLElement).hidden = loads.length === 0;
    setText(
      getElement("board-hint", HTMLElement),
      isModified
        ? "The form has changes that no load has yet."
        : selectedLoad
          ? `The form shows “${selectedLoad.name}”.`
          : "Name the form's query to keep it live on this board.",
    );
  }

  /** @param {Load} load */
  #addCard({ id }) {
    const card = new LoadCard(
      (truckId) => this.#selectLoad(id, truckId),
      () => this.#loads.removeItem(id),
    );
    this.#cardsById.set(id, card);
    getElement("loads", HTMLElement).append(card.element);
    return card;
  }
}

/**
 * Ignores the order of the parameters.
 * @param {string} link
 * @param {string} other
 */
function isSameLink(link, other) {
  return String(link.split("&").sort()) === String(other.split("&").sort());
}
