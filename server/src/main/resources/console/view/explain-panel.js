/** @import {Gateway} from "../api/gateway.js" */
/** @import {ExplainResponse} from "../api/types.js" */
/** @import {Query} from "../model/query.js" */
/** @import {Store} from "../model/store.js" */
import { DISTANCE, HOURS, PRICE, RATING, formatCriteria, formatProbability } from "../model/columns.js";
import { describeVerdict } from "../model/exclusion.js";
import { createRow } from "../model/rows.js";
import { createElement, createTable, getElement, getErrorMessage } from "./dom.js";

/** A drag or a held arrow key causes one request, after it ends. */
const DEBOUNCE_MS = 200;
const RIVAL_TITLES = ["Beaten by", "Chance", "$/mi", "Rating", "Hours", "Miles"];

/**
 * Explains the selected truck, again whenever the selection or the query changes.
 * @param {Store} store
 * @param {Gateway} gateway
 */
export function mountExplainPanel(store, gateway) {
  const input = getElement("explain-id", HTMLInputElement);
  const output = getElement("explanation", HTMLElement);
  let requestCount = 0;
  let timer = 0;

  function scheduleRequest() {
    const { selectedId, query } = store.state;
    const requestNumber = ++requestCount;
    clearTimeout(timer);
    store.updateState({ explained: null });
    const hint =
      selectedId === null ? "Enter any truck's id, or select one, to see which trucks beat it." : "Evaluating…";
    output.replaceChildren(createElement("p", { class: "hint" }, hint));
    if (selectedId === null) {
      return;
    }
    timer = window.setTimeout(async () => {
      try {
        const response = await gateway.explainTruck(selectedId, query);
        if (requestNumber === requestCount) {
          showExplanation(response, query);
        }
      } catch (error) {
        if (requestNumber === requestCount) {
          output.replaceChildren(createElement("p", { class: "error" }, getErrorMessage(error)));
        }
      }
    }, DEBOUNCE_MS);
  }

  /**
   * @param {ExplainResponse} response
   * @param {Query} query
   */
  function showExplanation(response, query) {
    const truck = createRow(response);
    // A rival's own probability is unknown. NaN keeps its marker off a probability axis.
    const rivals = response.rivals.map((rival) => createRow({ ...rival, probability: NaN }));
    store.updateState({ explained: { truck, rivals } });
    const tableRows = rivals.map((rival, index) => [
      createSelectButton(rival.id),
      formatProbability(response.rivals[index].dominance_probability),
      ...[PRICE, RATING, HOURS, DISTANCE].map((column) => column.formatCell(rival)),
    ]);
    const time = `${new Date().toLocaleTimeString()}${response.stale ? ", from stale data" : ""}`;
    output.replaceChildren(
      createElement("p", {}, describeVerdict(response, query)),
      createElement("p", { class: "hint" }, `${formatCriteria(truck)} · at ${time}`),
      rivals.length > 0 ? createTable(RIVAL_TITLES, tableRows) : createElement("p", {}, "No truck beats it."),
    );
  }

  /** @param {string} truckId */
  function createSelectButton(truckId) {
    const button = createElement("button", { type: "button", class: "truck-id", title: truckId }, truckId);
    button.addEventListener("click", () => {
      store.updateState({ selectedId: truckId });
      input.focus();
    });
    return button;
  }

  store.observeState(["selectedId"], () => {
    input.value = store.state.selectedId ?? "";
  });
  store.observeState(["selectedId", "query"], scheduleRequest);
  getElement("explain-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    store.updateState({ selectedId: input.value || null });
    store.markChanged("selectedId");
  });
}
