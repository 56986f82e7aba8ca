/** @import {Column} from "../model/columns.js" */
/** @import {Row} from "../model/rows.js" */
/** @import {Store} from "../model/store.js" */
/** @import {QueryForm} from "./query-form.js" */
import { DISTANCE, sortRows } from "../model/columns.js";
import { clampValue } from "../model/geometry.js";
import { ORDER_NAMES } from "../model/query.js";
import { getTableOrder, listTableColumns } from "../model/ranking.js";
import { createElement, getElement, setText } from "./dom.js";

const ROW_HEIGHT = 28;
const OVERSCAN_ROW_COUNT = 4;
const MIN_ID_WIDTH = 64;
/** A longer id is cut, so that the other columns stay in view. */
const MAX_ID_WIDTH_SHARE = 0.35;
/** The indent and the padding of the first cell in dispatch.css. */
const ID_PADDING = 22;
/** The right padding of a cell in dispatch.css. */
const CELL_PADDING = 8;
const AGE_REFRESH_INTERVAL_MS = 1000;

/** The sortable table. Only the rows near the viewport have elements, and those are reused. */
export class AnswerTable {
  #store;
  #grid = getElement("table", HTMLElement);
  #header = getElement("table-header", HTMLElement);
  #body = getElement("table-body", HTMLElement);
  #form;
  /** @type {Column[]} */
  #columns = [];
  /** @type {Row[]} */
  #rows = [];
  /** @type {HTMLElement[]} */
  #rowElements = [];
  #idWidth = MIN_ID_WIDTH;
  #textMeter = /** @type {CanvasRenderingContext2D} */ (createElement("canvas", {}).getContext("2d"));

  /**
   * @param {Store} store
   * @param {QueryForm} form
   */
  constructor(store, form) {
    this.#store = store;
    this.#form = form;
    const { fontSize, fontFamily } = getComputedStyle(this.#grid);
    this.#textMeter.font = `${fontSize} ${fontFamily}`;
    store.observeState(["ranking"], () => this.#renderHeader());
    store.observeState(["answeredQuery", "ranking"], () => {
      this.#grid.scrollTop = 0;
      this.#idWidth = MIN_ID_WIDTH;
    });
    store.observeState(["rowsById", "answeredQuery", "ranking"], () => this.#sortRows());
    store.observeState(["selectedId"], () => this.#revealSelection());
    this.#grid.addEventListener("scroll", () => this.#renderRows());
    this.#grid.addEventListener("keydown", (event) => this.#onKeyDown(event));
    new ResizeObserver(() => this.#renderRows()).observe(this.#grid);
    setInterval(() => this.#renderRows(), AGE_REFRESH_INTERVAL_MS);
  }

  /**
   * A criterion becomes the ranking. Any other column, and the reverse order, only sort the rows that are shown.
   * @param {string} key
   */
  #selectSortColumn(key) {
    const { column, isReversed } = getTableOrder(this.#store.state.ranking);
    if (key === column.key && !isReversed) {
      this.#form.setValues({ sort: `-${key}` });
    } else {
      this.#form.setValues(ORDER_NAMES.includes(key) ? { order_by: key, sort: "" } : { sort: key });
    }
  }

  #renderHeader() {
    const { ranking } = this.#store.state;
    const columns = listTableColumns(ranking);
    if (columns.length !== this.#columns.length) {
      this.#rowElements.splice(0).forEach((element) => element.remove());
      this.#header.replaceChildren(...columns.map((column) => this.#createHeaderCell(column)));
    }
    this.#columns = columns;
    this.#grid.classList.toggle("scored", ranking.order_by === "score");
    const { column, isDescending } = getTableOrder(ranking);
    columns.forEach(({ key }, index) => {
      this.#header.children[index].ariaSort = key === column.key ? (isDescending ? "descending" : "ascending") : null;
    });
  }

  /** @param {Column} column */
  #createHeaderCell({ key, title }) {
    const button = createElement("button", { type: "button" }, title);
    button.addEventListener("click", () => this.#selectSortColumn(key));
    return createElement("div", { role: "columnheader" }, button);
  }

  #sortRows() {
    // Starting from the previous order makes the sort nearly linear when few rows have changed.
    const { rowsById } = this.#store.state;
    const rows = new Set(this.#rows.map((row) => rowsById.get(row.id)).filter((row) => row !== undefined));
    if (rows.size < rowsById.size) {
      rowsById.forEach((row) => rows.add(row));
    }
    const { column, isDescending } = getTableOrder(this.#store.state.ranking);
    this.#rows = sortRows(rows, column, isDescending);
    getElement("radius-note", HTMLElement).hidden = !this.#rows.some((row) => this.#isBeyondRadius(row));
    this.#body.style.height = `${this.#rows.length * ROW_HEIGHT}px`;
    this.#grid.ariaRowCount = String(this.#rows.length + 1);
    this.#renderRows();
  }

  #renderRows() {
    const elementCount = Math.min(this.#rows.length, this.#countPageRows() + 2 * OVERSCAN_ROW_COUNT);
    const topIndex = Math.floor(this.#grid.scrollTop / ROW_HEIGHT) - OVERSCAN_ROW_COUNT;
    const firstIndex = clampValue(topIndex, 0, this.#rows.length - elementCount);
    this.#rowElements.splice(elementCount).forEach((element) => element.remove());
    while (this.#rowElements.length < elementCount) {
      this.#rowElements.push(this.#body.appendChild(this.#createRowElement()));
    }
    this.#grid.removeAttribute("aria-activedescendant");
    this.#rowElements.forEach((element, offset) => this.#renderRow(element, firstIndex + offset));
    // The column only grows until the next query, so that it does not jump while the table scrolls.
    const widths = this.#rows
      .slice(firstIndex, firstIndex + elementCount)
      .map(({ id }) => this.#textMeter.measureText(id).width);
    const idWidth = Math.max(this.#idWidth, Math.ceil(Math.max(0, ...widths)) + ID_PADDING);
    this.#idWidth = Math.min(idWidth, Math.max(MIN_ID_WIDTH, MAX_ID_WIDTH_SHARE * this.#grid.clientWidth));
    this.#grid.style.setProperty("--id-width", `${this.#idWidth}px`);
    this.#markClippedCells();
  }

  /** A number that the table's edge cuts would read as another number. The first and the last column are text. */
  #markClippedCells() {
    const gridLeft = this.#grid.getBoundingClientRect().left;
    const gridRight = gridLeft + this.#grid.clientWidth;
    const columnBounds = [...this.#header.children].map((cell) => cell.getBoundingClientRect());
    for (let index = 1; index < columnBounds.length - 1; index++) {
      const isClipped = columnBounds[index].left < gridLeft || columnBounds[index].right - CELL_PADDING > gridRight;
      this.#rowElements.forEach((element) => element.children[index].classList.toggle("clipped", isClipped));
    }
  }

  #createRowElement() {
    const cells = this.#columns.map(() => createElement("div", { role: "gridcell" }));
    cells[0].className = "truck-id";
    const element = createElement("div", { role: "row", class: "table-row" }, ...cells);
    // The row under the pointer can change before the button is released.
    element.addEventListener("mousedown", () => this.#store.updateState({ selectedId: cells[0].title }));
    return element;
  }

  /**
   * @param {HTMLElement} element
   * @param {number} index
   */
  #renderRow(element, index) {
    const row = this.#rows[index];
    const isSelected = row.id === this.#store.state.selectedId;
    element.id = `row-${index}`;
    element.style.top = `${index * ROW_HEIGHT}px`;
    element.ariaRowIndex = String(index + 2);
    element.ariaSelected = String(isSelected);
    element.children[0].setAttribute("title", row.id);
    this.#columns.forEach((column, columnIndex) => {
      const mark = column === DISTANCE && this.#isBeyondRadius(row) ? "* " : "";
      setText(element.children[columnIndex], mark + column.formatCell(row));
    });
    if (isSelected) {
      this.#grid.setAttribute("aria-activedescendant", element.id);
    }
  }

  /**
   * Such a truck is a member because some of its fixes are within the radius.
   * @param {Row} row
   */
  #isBeyondRadius({ distance }) {
    return distance > (this.#store.state.answeredQuery?.max_distance_miles ?? Infinity);
  }

  #revealSelection() {
    const index = this.#findSelectedIndex();
    if (index >= 0) {
      const top = index * ROW_HEIGHT;
      // The sticky header covers one row of the viewport.
      this.#grid.scrollTop = clampValue(this.#grid.scrollTop, top + 2 * ROW_HEIGHT - this.#grid.clientHeight, top);
    }
    this.#renderRows();
  }

  /** @param {KeyboardEvent} event */
  #onKeyDown(event) {
    const index = this.#findSelectedIndex();
    const pageRowCount = Math.max(1, this.#countPageRows() - 1);
    const targetIndex = {
      ArrowUp: index - 1,
      ArrowDown: index + 1,
      PageUp: index - pageRowCount,
      PageDown: index + pageRowCount,
      Home: 0,
      End: this.#rows.length - 1,
    }[event.key];
    if (event.key === "Escape") {
      this.#store.updateState({ selectedId: null });
    } else if (targetIndex !== undefined && this.#rows.length > 0) {
      event.preventDefault();
      this.#store.updateState({ selectedId: this.#rows[clampValue(targetIndex, 0, this.#rows.length - 1)].id });
    }
  }

  #findSelectedIndex() {
    return this.#rows.findIndex((row) => row.id === this.#store.state.selectedId);
  }

  #countPageRows() {
    return Math.floor(this.#grid.clientHeight / ROW_HEIGHT);
  }
}
