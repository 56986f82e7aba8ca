/** @import {NumericColumn} from "../model/columns.js" */
import { PLOT_COLUMNS } from "../model/columns.js";

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`#${id} is missing or is not an ${type.name}`);
  }
  return element;
}

/**
 * Strings in `children` become text nodes. The console never parses markup.
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tagName
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tagName, attributes, ...children) {
  const element = document.createElement(tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/**
 * Leaves equal text untouched, which avoids a layout and a repeated announcement by screen readers.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * @param {string[]} titles
 * @param {(Node | string)[][]} rows
 */
export function createTable(titles, rows) {
  const header = createElement("tr", {}, ...titles.map((title) => createElement("th", { scope: "col" }, title)));
  const bodyRows = rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))));
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, ...bodyRows));
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} id
 * @param {NumericColumn} initialColumn
 * @param {(column: NumericColumn) => void} onChange
 */
export function mountColumnSelect(id, initialColumn, onChange) {
  const select = getElement(id, HTMLSelectElement);
  select.append(...PLOT_COLUMNS.map(({ title }) => new Option(title)));
  select.selectedIndex = PLOT_COLUMNS.indexOf(initialColumn);
  select.addEventListener("change", () => onChange(PLOT_COLUMNS[select.selectedIndex]));
}
