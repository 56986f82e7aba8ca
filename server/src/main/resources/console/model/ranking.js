/** @import {Column, NumericColumn} from "./columns.js" */
/** @import {Ranking} from "./query.js" */
/** @import {Row} from "./rows.js" */
import { computeScore } from "../skyline-client/index.js";
import { PLOT_COLUMNS, TABLE_COLUMNS, createNumberFormat, createNumericColumn, sortRows } from "./columns.js";

const formatScore = createNumberFormat(3);

/**
 * Returns the column by which the best truck comes first.
 * @param {Ranking} ranking
 * @returns {NumericColumn}
 */
export function getRankColumn({ order_by, score_weights }) {
  /** @param {Row} row Rounded as in a window, so that rounding errors are ties. */
  const getScore = ({ price, rating, hours, distance }) => {
    const truck = { price_per_mile: price, rating, hours_left: hours };
    return Math.round(computeScore({ truck, expected_distance_miles: distance }, score_weights) * 1e9) / 1e9;
  };
  return (
    PLOT_COLUMNS.find(({ key }) => key === order_by) ??
    createNumericColumn("score", "Score", getScore, formatScore, "lower")
  );
}

/**
 * @param {Ranking} ranking
 * @returns {Column[]}
 */
export function listTableColumns(ranking) {
  return ranking.order_by === "score" ? TABLE_COLUMNS.toSpliced(1, 0, getRankColumn(ranking)) : TABLE_COLUMNS;
}

/**
 * Returns the table's order, which is the ranking unless that names another column or direction.
 * @param {Ranking} ranking
 */
export function getTableOrder(ranking) {
  const sortKey = ranking.sort?.replace("-", "");
  const column = listTableColumns(ranking).find(({ key }) => key === sortKey) ?? getRankColumn(ranking);
  const isReversed = ranking.sort === `-${column.key}`;
  return { column, isReversed, isDescending: isReversed !== (column.isHigherBetter === true) };
}

/**
 * @param {Iterable<Row>} rows
 * @param {Ranking} ranking
 */
export function rankRows(rows, ranking) {
  const column = getRankColumn(ranking);
  return sortRows(rows, column, column.isHigherBetter === true);
}
