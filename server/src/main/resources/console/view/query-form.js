/** @import {Store} from "../model/store.js" */
import { DEFAULT_QUERY, PARAMETER_NAMES, encodeQuery, isSameQuery, parseLink, parseQuery } from "../model/query.js";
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
  /** @type {string[][]} The link's unknown and repeated parameters. No input holds them, so only a new link removes them. */
  let extraParameters = [];

  function readInputs() {
    return new URLSearchParams(inputs.map(({ id, value }) => [id, value]).filter(([, value]) => value !== ""));
  }

  /** @param {URLSearchParams} parameters */
  function applyParameters(parameters) {
    const { query, errorsByName } = parseQuery(parameters);
    inputs.forEach((input) => (input.ariaInvalid = String(errorsByName.has(input.id))));
    // The map and the slider follow the valid values, also while another is invalid.
    query.pickup = errorsByName.has("lat") || errorsByName.has("lon") ? store.state.query.pickup : query.pickup;
    query.threshold ??= store.state.query.threshold;
    appliedQuery = isSameQuery(query, store.state.query) ? store.state.query : query;
    appliedText = String(readInputs());
    slider.valueAsNumber = appliedQuery.threshold;
    store.updateState({ query: appliedQuery, formError: [...errorsByName.values()].join(" "), isEditing: false });
    clearTimeout(urlTimer);
  }

  function applyInputs() {
    const parameters = readInputs();
    // An absent parameter would mean its default.
    encodeQuery(DEFAULT_QUERY).forEach((_, name) => parameters.set(name, parameters.get(name) ?? ""));
    extraParameters.forEach(([name, value]) => parameters.append(name, value));
    applyParameters(parameters);
    urlTimer = window.setTimeout(() => history.replaceState(null, "", `#${parameters}`), URL_UPDATE_DELAY_MS);
  }

  function applyFragment() {
    const parameters = parseLink(location.hash.slice(1));
    const names = [...parameters.keys()];
    extraParameters = [...parameters].filter(
      ([name], index) => !PARAMETER_NAMES.includes(name) || names.indexOf(name) < index,
    );
    inputs.forEach((input) => (input.value = parameters.get(input.id) ?? ""));
    applyParameters(parameters);
  }

  moveSearchToFragment();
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

/** Reads "?lat=1" as "#lat=1". Before a fragment, a query string without any of the console's parameters is ignored. */
function moveSearchToFragment() {
  const search = new URLSearchParams(location.search);
  if (location.hash ? PARAMETER_NAMES.some((name) => search.has(name)) : search.size > 0) {
    const fragment = [location.search.slice(1), location.hash.slice(1)].filter(Boolean).join("&");
    history.replaceState(null, "", `${location.pathname}#${fragment}`);
  }
}
