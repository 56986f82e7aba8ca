/** @import {Answer} from "../model/answer.js" */
/** @import {Load} from "../model/loads.js" */
/** @import {Row} from "../model/rows.js" */
import { DISTANCE, PRICE, formatTruckCount } from "../model/columns.js";
import { BEST_TRUCK_COUNT, parseLoad } from "../model/loads.js";
import { getRankColumn, rankRows } from "../model/ranking.js";
import { describeAnswer } from "./connection-status.js";
import { createElement, setText } from "./dom.js";

/** One load on the board. Its elements are reused, so that an update keeps the focus. */
export class LoadCard {
  /** @type {string | null | undefined} The best truck of a live answer: null if that is empty, and undefined without one. */
  bestId;
  hasNewBest = false;

  #name = createElement("button", { type: "button", class: "load-name" });
  #badge = createElement("span", { class: "badge" });
  #removeButton = createElement("button", { type: "button", class: "remove-load" }, "×");
  #note = createElement("p", { class: "load-note" });
  #truckButtons = Array.from({ length: BEST_TRUCK_COUNT }, () =>
    createElement(
      "button",
      { type: "button" },
      createElement("span", { class: "truck-id" }),
      createElement("span", {}),
      createElement("span", {}),
    ),
  );
  #trucks = createElement("div", { class: "best-trucks" }, ...this.#truckButtons);
  element = createElement(
    "li",
    { class: "panel load" },
    createElement("div", { class: "load-title" }, this.#name, this.#badge, this.#removeButton),
    this.#trucks,
    this.#note,
  );

  /**
   * @param {(truckId: string | null) => void} onSelect Gets the truck that was clicked, if any.
   * @param {() => void} onRemove
   */
  constructor(onSelect, onRemove) {
    this.element.addEventListener("click", (event) => {
      const path = event.composedPath();
      if (path.includes(this.#removeButton)) {
        onRemove();
      } else {
        onSelect(this.#truckButtons.find((button) => path.includes(button))?.title ?? null);
      }
    });
  }

  /**
   * @param {Load} load
   * @param {Answer} answer
   * @param {boolean} isSelected
   */
  render(load, answer, isSelected) {
    const { query, ranking } = parseLoad(load);
    const { label, severity, isLive } = describeAnswer(query, answer);
    const rows = rankRows(answer.rowsById.values(), ranking);
    this.bestId = isLive ? (rows.at(0)?.id ?? null) : undefined;
    setText(this.#name, load.name);
    this.#name.title = load.name;
    this.#name.ariaCurrent = String(isSelected);
    this.#removeButton.ariaLabel = this.#removeButton.title = `Remove ${load.name}`;
    setText(this.#badge, label);
    this.#badge.dataset.severity = severity;
    this.#trucks.classList.toggle("outdated", !isLive);
    this.#truckButtons.forEach((button, index) => renderTruck(button, rows.at(index)));

    const { answeredQuery, totalCount, error } = answer;
    this.hasNewBest =
      answeredQuery !== null && load.seenBestId !== undefined && load.seenBestId !== (rows.at(0)?.id ?? null);
    const criterion = getRankColumn(ranking).title.replace(/ \(.*/, "").toLowerCase();
    const summary = answeredQuery ? `${formatTruckCount(totalCount)}, by ${criterion}` : (error?.message ?? "");
    const change = `Best truck changed${load.seenBestId === null ? "" : `, was ${load.seenBestId}`}`;
    this.element.classList.toggle("changed", this.hasNewBest);
    setText(this.#note, this.hasNewBest ? change : summary);
    this.#note.title = this.hasNewBest ? `${change}. Click to acknowledge.` : summary;
  }
}

/**
 * @param {HTMLButtonElement} button
 * @param {Row | undefined} row
 */
function renderTruck(button, row) {
  button.hidden = !row;
  if (row) {
    button.title = row.id;
    [row.id, `$${PRICE.formatCell(row)}`, `${DISTANCE.formatCell(row)} mi`].forEach((text, index) =>
      setText(button.children[index], text),
    );
  }
}
