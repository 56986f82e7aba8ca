/** @import {Store} from "../model/store.js" */
import { convertCells, splitNames } from "../model/names.js";
import {
  DEFAULT_RANKING,
  DEFAULT_VALUES,
  LIST_NAMES,
  PARAMETER_NAMES,
  WEIGHT_FIELDS,
  isSameQuery,
  parseLink,
  parseQuery,
  splitCoordinates,
} from "../model/query.js";
import { createElement, getElement } from "./dom.js";
import { Navigation } from "./navigation.js";

/**
 * Binds the query and its ranking to the form and to the URL fragment. The fragment holds the form's applied text, valid or
 * not. While that text is invalid or is being edited, the store says so.
 */
export class QueryForm {
  #store;
  #slider = getElement("threshold-slider", HTMLInputElement);
  #inputs = PARAMETER_NAMES.map(getInput);
  #appliedQuery;
  #appliedText = "";
  /** @type {string[][]} The link's unknown and repeated parameters. No input holds them, so only a new link removes them. */
  #extraParameters = [];

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.#appliedQuery = store.state.query;
    this.navigation = new Navigation(store, (fragment) => this.showLink(fragment));
    store.observeState(["query"], () => {
      // Only the map changes the query otherwise, and only its pickup.
      if (store.state.query !== this.#appliedQuery) {
        this.setValues(store.state.query.pickup, true);
      }
    });
    const form = getElement("query-form", HTMLFormElement);
    form.addEventListener("change", ({ target }) => this.#onChange(target));
    // Each keystroke is not applied, because each new filter may make the cluster build an index.
    form.addEventListener("input", () =>
      store.updateState({ isEditing: String(this.#readInputs()) !== this.#appliedText }),
    );
    LIST_NAMES.forEach((name) => getElement(name, HTMLInputElement).addEventListener("paste", pasteNames));
    this.#slider.addEventListener("input", () => this.setValues({ threshold: this.#slider.value }, true));
  }

  /**
   * Applies the form with `values` in its inputs, as a new entry of the history.
   * @param {Record<string, string | number>} values
   * @param {boolean} [isGesture]
   */
  setValues(values, isGesture = false) {
    const previousLink = this.#store.state.link;
    Object.entries(values).forEach(([name, value]) => setInputValue(getInput(name), String(value)));
    const parameters = this.#readInputs();
    // An absent parameter would mean its default.
    Object.keys(DEFAULT_VALUES).forEach((name) => parameters.set(name, parameters.get(name) ?? ""));
    this.#extraParameters.forEach(([name, value]) => parameters.append(name, value));
    this.#applyParameters(parameters);
    if (this.#store.state.link !== previousLink) {
      this.navigation.pushEntry(isGesture);
    }
  }

  /**
   * Replaces the whole form, and leaves the history as it is.
   * @param {string} fragment
   */
  showLink(fragment) {
    const parameters = parseLink(fragment);
    const names = [...parameters.keys()];
    this.#extraParameters = [...parameters].filter(
      ([name], index) => !PARAMETER_NAMES.includes(name) || names.indexOf(name) < index,
    );
    for (const input of this.#inputs) {
      setInputValue(input, parameters.get(input.id) || (input.id === "order_by" ? DEFAULT_RANKING.order_by : ""));
    }
    this.#applyParameters(parameters);
  }

  /** @param {EventTarget | null} target */
  #onChange(target) {
    if (target === getInput("lat") || target === getInput("lon")) {
      this.setValues(splitCoordinates(/** @type {HTMLInputElement} */ (target).value) ?? {});
    } else if (target === getInput("order_by")) {
      const hasWeights = Object.keys(WEIGHT_FIELDS).some((name) => getInput(name).value !== "");
      this.setValues({ sort: "", ...(!hasWeights && { weight_price: 1, weight_distance: 0.01 }) });
    } else {
      this.setValues({});
    }
  }

  /** The inputs of the weights keep their text while another order hides them. */
  #readInputs() {
    const order = getInput("order_by").value;
    const inputs = this.#inputs.filter(({ id, value }) =>
      id === "order_by"
        ? value !== DEFAULT_RANKING.order_by
        : value !== "" && (order === "score" || !(id in WEIGHT_FIELDS)),
    );
    return new URLSearchParams(inputs.map(({ id, value }) => [id, value]));
  }

  /** @param {URLSearchParams} parameters */
  #applyParameters(parameters) {
    const { state } = this.#store;
    const { query, ranking, errorsByName } = parseQuery(parameters);
    this.#inputs.forEach((input) => (input.ariaInvalid = String(errorsByName.has(input.id))));
    // The map and the slider follow the valid values, also while another is invalid.
    query.pickup = errorsByName.has("lat") || errorsByName.has("lon") ? state.query.pickup : query.pickup;
    query.threshold ??= state.query.threshold;
    this.#appliedQuery = isSameQuery(query, state.query) ? state.query : query;
    this.#appliedText = String(this.#readInputs());
    this.#slider.valueAsNumber = this.#appliedQuery.threshold;
    LIST_NAMES.forEach(renderNames);
    getElement("weights", HTMLElement).hidden = ranking.order_by !== "score";
    this.#store.updateState({
      query: this.#appliedQuery,
      ranking: JSON.stringify(ranking) === JSON.stringify(state.ranking) ? state.ranking : ranking,
      link: String(parameters),
      formError: [...errorsByName.values()].join(" "),
      isEditing: false,
    });
  }
}

/**
 * An input would join the cells of a spreadsheet into one name, and a comma would split a cell.
 * @param {ClipboardEvent} event
 */
function pasteNames(event) {
  const text = event.clipboardData?.getData("text/plain") ?? "";
  if (/[\t\r\n]/.test(text)) {
    event.preventDefault();
    // Unlike setRangeText, this counts as an edit, so that the input fires "change" and can undo it.
    document.execCommand("insertText", false, convertCells(text));
  }
}

/**
 * Shows how the text of a list was split, because a comma may be meant as part of a name.
 * @param {string} listName
 */
function renderNames(listName) {
  const names = splitNames(getInput(listName).value) ?? [];
  const list = getElement(`${listName}-names`, HTMLElement);
  list.replaceChildren(...names.map((name) => createElement("li", {}, name)));
  list.hidden = names.length === 0;
}

/** @param {string} name */
function getInput(name) {
  return /** @type {HTMLInputElement | HTMLSelectElement} */ (getElement(name, HTMLElement));
}

/**
 * A link may have a value that a select does not offer.
 * @param {HTMLInputElement | HTMLSelectElement} input
 * @param {string} value
 */
function setInputValue(input, value) {
  input.value = value;
  if (input instanceof HTMLSelectElement && input.value !== value) {
    input.add(new Option(value, value, false, true));
  }
}
