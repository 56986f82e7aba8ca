/** @import {Store} from "../model/store.js" */
import { DEFAULT_QUERY, PARAMETER_NAMES, encodeQuery, isSameQuery, parseQuery } from "../model/query.js";
import { getElement } from "./dom.js";

/** Browsers limit the rate of history updates. */
const URL_UPDATE_DELAY_MS = 300;

/**
 * Binds the query to the form and to the URL fragment. The fragment holds the form's applied text, valid or not. While
 * that text is invalid or is being edited, the store says so.
 * @param {Store} store
 */
export function mountQueryForm(store) {
  const form = getElement("query-form", HTMLFormElement);
  const slider = getElement("threshold-slider", HTMLInputElement);
  const inputs = PARAMETER_NAMES.map((name) => getElement(name, HTMLInputElement));
  let appliedQuery = store.state.query;
  let appliedText = "";
  let urlTimer = 0;

  function readInputs() {
    return new URLSearchParams(inputs.map(({ id, value }) => [id, value]).filter(([, value]) => value !== ""));
  }

  /** @param {URLSearchParams} parameters */
  function applyParameters(parameters) {
    const { query, errorsByName } = parseQuery(parameters);
    inputs.forEach((input) => (input.ariaInvalid = String(errorsByName.has(input.id))));
    appliedQuery = errorsByName.size > 0 || isSameQuery(query, store.state.query) ? store.state.query : query;
    appliedText = String(readInputs());
    slider.valueAsNumber = appliedQuery.threshold;
    store.updateState({ query: appliedQuery, formError: [...errorsByName.values()].join(" "), isEditing: false });
    clearTimeout(urlTimer);
  }

  function applyInputs() {
    const parameters = readInputs();
    // An absent parameter would mean its default.
    encodeQuery(DEFAULT_QUERY).forEach((_, name) => parameters.set(name, parameters.get(name) ?? ""));
    applyParameters(parameters);
    urlTimer = window.setTimeout(() => history.replaceState(null, "", `#${parameters}`), URL_UPDATE_DELAY_MS);
  }

  function applyFragment() {
    const parameters = new URLSearchParams(location.hash.slice(1));
    encodeQuery(DEFAULT_QUERY).forEach((value, name) => parameters.has(name) || parameters.set(name, value));
    inputs.forEach((input) => (input.value = parameters.get(input.id) ?? ""));
    applyParameters(parameters);
  }

  applyFragment();
  store.observeState(["query"], () => {
    // Only the map changes the query otherwise, and only its pickup.
    if (store.state.query !== appliedQuery) {
      for (const [name, value] of Object.entries(store.state.query.pickup)) {
        getElement(name, HTMLInputElement).value = String(value);
      }
      applyInputs();
    }
  });
  addEventListener("hashchange", applyFragment);
  form.addEventListener("change", applyInputs);
  // Each keystroke is not applied, because each new equipment name makes the cluster build an index.
  form.addEventListener("input", () => store.updateState({ isEditing: String(readInputs()) !== appliedText }));
  slider.addEventListener("input", () => {
    getElement("threshold", HTMLInputElement).value = slider.value;
    applyInputs();
  });
}
