/** @import {Row} from "../model/rows.js" */
/** @import {Store} from "../model/store.js" */
import { findRange } from "../model/columns.js";
import { getElement, mountColumnSelect, setText } from "./dom.js";

/** The number of --scale-N colors in base.css. */
export const COLOR_COUNT = 5;

/**
 * Returns a function that gives a row's color index, from the answer's worst value (0) to its best.
 * @param {Store} store
 * @returns {(row: Row) => number}
 */
export function createColorScale(store) {
  const { worst, best } = findExtremes(store);
  const { getValue } = store.state.colorColumn;
  const lastIndex = COLOR_COUNT - 1;
  return (row) =>
    best === worst
      ? lastIndex
      : Math.min(lastIndex, Math.floor((COLOR_COUNT * (getValue(row) - worst)) / (best - worst)));
}

/** @param {Store} store */
export function mountLegend(store) {
  mountColumnSelect("color-column", store.state.colorColumn, (colorColumn) => store.updateState({ colorColumn }));
  store.observeState(["rowsById", "colorColumn"], () => {
    const { rowsById, colorColumn } = store.state;
    for (const [name, value] of Object.entries(findExtremes(store))) {
      setText(getElement(`legend-${name}`, HTMLElement), rowsById.size > 0 ? colorColumn.formatValue(value) : "");
    }
  });
}

/** @param {Store} store */
function findExtremes({ state: { rowsById, colorColumn } }) {
  const { minimum, maximum } = findRange(rowsById.values(), colorColumn);
  return colorColumn.isHigherBetter ? { worst: minimum, best: maximum } : { worst: maximum, best: minimum };
}
