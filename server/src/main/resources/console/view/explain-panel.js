/** @import {Gateway} from "../api/gateway.js" */
/** @import {ExplainResponse} from "../skyline-client/index.js" */
/** @import {Row} from "../model/rows.js" */
/** @import {Store} from "../model/store.js" */
import { Poller } from "../api/poller.js";
import { DISTANCE, HOURS, PRICE, RATING, formatAge, formatCriteria, formatProbability } from "../model/columns.js";
import { describeRivals, describeVerdict, isExcludedByFilter } from "../model/exclusion.js";
import { isSameQuery } from "../model/query.js";
import { createRow } from "../model/rows.js";
import { createElement, getElement, setText } from "./dom.js";

/** A drag or a held arrow key causes one request, after it ends. */
const DEBOUNCE_MS = 200;
const POLL_INTERVAL_MS = 1000;
const RIVAL_COLUMNS = [PRICE, RATING, HOURS, DISTANCE];

/** Explains the selected truck, again every second and whenever it enters or leaves the answer. */
export class ExplainPanel {
  #store;
  #gateway;
  #input = getElement("explain-id", HTMLInputElement);
  #verdict = getElement("verdict", HTMLElement);
  /** @type {Poller<ExplainResponse>} */
  #poller = new Poller(POLL_INTERVAL_MS, () => this.#render());
  /** @type {ExplainResponse | undefined} */
  #shownResponse;
  /** Whether the input holds an id that is not submitted yet. No truck is selected meanwhile. */
  #isEditing = false;

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#store = store;
    this.#gateway = gateway;
    store.observeState(["selectedId"], () => {
      this.#isEditing &&= store.state.selectedId === null;
      if (!this.#isEditing) {
        this.#input.value = store.state.selectedId ?? "";
      }
      if (store.state.selectedId !== null) {
        // On a small screen, the panel is below the table.
        getElement("explain", HTMLElement).scrollIntoView({ block: "nearest" });
      }
    });
    this.#input.addEventListener("input", () => {
      this.#isEditing = true;
      store.updateState({ selectedId: null });
    });
    store.observeState(["selectedId", "query", "formError"], () => this.#restartPolling());
    store.observeState(["rowsById"], () => this.#render());
    getElement("explain-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      store.updateState({ selectedId: this.#input.value || null });
      store.markChanged("selectedId");
    });
  }

  #restartPolling() {
    const { selectedId, formError } = this.#store.state;
    if (selectedId === null || formError) {
      this.#poller.stop();
    } else {
      this.#poller.start(() => this.#explainTruck(selectedId), DEBOUNCE_MS);
    }
    this.#render();
  }

  /**
   * An id may begin or end with a space, but a pasted one usually does so by accident.
   * @param {string} truckId
   */
  async #explainTruck(truckId) {
    const trimmedId = truckId.trim();
    const { client } = this.#gateway;
    if (trimmedId !== truckId && trimmedId !== "" && !(await client.getTruck(truckId).catch(() => undefined))) {
      if (this.#store.state.selectedId === truckId) {
        this.#store.updateState({ selectedId: trimmedId });
      }
      return client.explainTruck(trimmedId, this.#store.state.query);
    }
    return client.explainTruck(truckId, this.#store.state.query);
  }

  #render() {
    const { error, ageMs, isOverdue } = this.#poller;
    const { query, answeredQuery, rowsById, totalCount, connection } = this.#store.state;
    const response = error ? undefined : this.#poller.result;
    if (response !== this.#shownResponse) {
      this.#shownResponse = response;
      this.#showTrucks(response);
    }
    this.#verdict.className = error ? "error" : response ? "" : "hint";
    if (!response) {
      setText(this.#verdict, error?.message ?? this.#selectHint());
      return;
    }
    const contradictsAnswer =
      connection === "live" &&
      isSameQuery(query, answeredQuery) &&
      rowsById.has(response.truck.truck_id) !== response.in_answer &&
      // A member may be outside the window.
      (!response.in_answer || rowsById.size === totalCount);
    if (contradictsAnswer) {
      this.#poller.skipInterval();
    }
    setText(
      this.#verdict,
      contradictsAnswer ? "The truck or its rivals have changed. Evaluating…" : describeVerdict(response, query),
    );
    setText(
      getElement("explained-age", HTMLElement),
      `as of ${formatAge(ageMs)} ago${response.stale ? ", from stale data" : ""}`,
    );
    getElement("explanation", HTMLElement).classList.toggle("outdated", isOverdue || response.stale);
  }

  #selectHint() {
    const { selectedId, formError } = this.#store.state;
    if (selectedId === null) {
      return "Enter any truck's id, or select one, to see which trucks beat it.";
    }
    return formError ? "There is no explanation, because the query is invalid." : "Evaluating…";
  }

  /** @param {ExplainResponse | undefined} response */
  #showTrucks(response) {
    const heading = getElement("explained-id", HTMLElement);
    heading.hidden = getElement("explained", HTMLElement).hidden = !response;
    setText(heading, response?.truck.truck_id ?? "");
    if (!response) {
      getElement("explanation", HTMLElement).classList.remove("outdated");
      this.#store.updateState({ explained: null });
      this.#showRivals([], []);
      return;
    }
    const truck = createRow(response);
    // A rival's own probability is unknown. NaN keeps its marker off a probability axis.
    const rivals = (isExcludedByFilter(response.exclusions) ? [] : response.rivals).map((rival) =>
      createRow({ ...rival, probability: NaN }),
    );
    this.#store.updateState({ explained: { truck, rivals } });
    setText(getElement("explained-criteria", HTMLElement), formatCriteria(truck));
    const labels = [truck.carrierId && `carrier ${truck.carrierId}`, truck.tags].filter((label) => label !== "");
    setText(getElement("explained-labels", HTMLElement), labels.map((label) => ` · ${label}`).join(""));
    this.#showRivals(
      rivals,
      response.rivals.map((rival) => rival.dominance_probability),
    );
    setText(getElement("rival-note", HTMLElement), describeRivals(response, this.#store.state.query));
  }

  /**
   * Reuses the table's rows, so that a refresh keeps the focus and the scroll position.
   * @param {Row[]} rivals
   * @param {number[]} probabilities
   */
  #showRivals(rivals, probabilities) {
    const table = getElement("rivals", HTMLTableElement);
    const body = table.tBodies[0];
    table.hidden = rivals.length === 0;
    [...body.rows].slice(rivals.length).forEach((row) => row.remove());
    rivals.forEach((rival, index) => {
      const [idCell, ...cells] = (body.rows[index] ?? body.appendChild(this.#createRivalRow())).cells;
      setText(idCell.children[0], rival.id);
      idCell.title = rival.id;
      const texts = [
        formatProbability(probabilities[index]),
        ...RIVAL_COLUMNS.map((column) => column.formatCell(rival)),
      ];
      cells.forEach((cell, columnIndex) => setText(cell, texts[columnIndex]));
    });
  }

  #createRivalRow() {
    const button = createElement("button", { type: "button", class: "truck-id" });
    button.addEventListener("click", () => {
      this.#store.updateState({ selectedId: button.textContent });
      this.#input.focus();
    });
    const cells = Array.from({ length: 1 + RIVAL_COLUMNS.length }, () => createElement("td", {}));
    return createElement("tr", {}, createElement("td", {}, button), ...cells);
  }
}
