/** @import {Store} from "../model/store.js" */
import { DEFAULT_QUERY, PARAMETER_NAMES, decodeQuery, encodeQuery, isSameQuery } from "../model/query.js";
import { getElement, setText } from "./dom.js";

/** Browsers limit the rate of history updates. */
const URL_UPDATE_DELAY_MS = 300;

/**
 * Binds the query to the form and to the URL fragment. An invalid value is reported and leaves the query unchanged.
 * @param {Store} store
 */
export function mountQueryForm(store) {
  const form = getElement("query-form", HTMLFormElement);
  const slider = getElement("threshold-slider", HTMLInputElement);
  const inputs = PARAMETER_NAMES.map((name) => getElement(name, HTMLInputElement));
  let shownParameters = encodeQuery(store.state.query);
  let urlTimer = 0;

  /** @param {URLSearchParams} parameters */
  function applyParameters(parameters) {
    const errors = inputs.map((input) => {
      const error = validateInput(input, parameters.get(input.id) ?? "");
      input.ariaInvalid = String(error !== "");
      return error;
    });
    const message = errors.filter(Boolean).join(" ");
    setText(getElement("query-error", HTMLElement), message && `Not applied. ${message}`);
    if (!message) {
      const query = decodeQuery(parameters);
      if (!isSameQuery(query, store.state.query)) {
        store.updateState({ query });
      }
    }
  }

  function applyInputs() {
    applyParameters(new URLSearchParams(inputs.map((input) => [input.id, input.value])));
  }

  function applyFragment() {
    const fragment = new URLSearchParams(location.hash.slice(1));
    const parameters = new URLSearchParams(Object.fromEntries([...encodeQuery(DEFAULT_QUERY), ...fragment]));
    for (const input of inputs) {
      input.value = parameters.get(input.id) ?? "";
    }
    applyParameters(parameters);
  }

  /** Writes only the changed parameters, so that text being typed into another input is kept. */
  function showQuery() {
    const parameters = encodeQuery(store.state.query);
    slider.valueAsNumber = store.state.query.threshold;
    if (String(parameters) === String(shownParameters)) {
      return;
    }
    for (const input of inputs.filter(({ id }) => parameters.get(id) !== shownParameters.get(id))) {
      input.value = parameters.get(input.id) ?? "";
    }
    shownParameters = parameters;
    if (inputs.some((input) => input.ariaInvalid === "true")) {
      applyInputs();
    }
    clearTimeout(urlTimer);
    urlTimer = window.setTimeout(() => history.replaceState(null, "", `#${parameters}`), URL_UPDATE_DELAY_MS);
  }

  applyFragment();
  store.observeState(["query"], showQuery);
  addEventListener("hashchange", applyFragment);
  form.addEventListener("change", applyInputs);
  slider.addEventListener("input", () => {
    getElement("threshold", HTMLInputElement).value = slider.value;
    applyInputs();
  });
}

/**
 * Returns an error message, or the empty string.
 * @param {HTMLInputElement} input
 * @param {string} text The input's value, or the text from the URL, which a number input discards if it is malformed.
 */
function validateInput(input, text) {
  if (input.validity.valid && (input.type !== "number" || input.value === text)) {
    return "";
  }
  const label = input.ariaLabel ?? input.labels?.[0].textContent?.trim();
  const value = input.validity.badInput ? "not a number" : `"${text}"`;
  return `${label} is ${value}, but must be a number from ${input.min} to ${input.max}.`;
}
