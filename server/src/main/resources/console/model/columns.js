/** @import {Row} from "./rows.js" */

/**
 * @typedef {object} Column
 * @property {string} key Its name in a link.
 * @property {string} title
 * @property {(row: Row) => string} formatCell
 * @property {(left: Row, right: Row) => number} compareRows
 * @property {boolean} [isHigherBetter]
 */

/** @typedef {Column & {getValue: (row: Row) => number, formatValue: (value: number) => string}} NumericColumn */

const TEXT_COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @param {number} minimumFractionDigits
 * @param {number} [maximumFractionDigits]
 * @returns {(value: number) => string}
 */
export function createNumberFormat(minimumFractionDigits, maximumFractionDigits = minimumFractionDigits) {
  return new Intl.NumberFormat("en-US", { minimumFractionDigits, maximumFractionDigits }).format;
}

export const formatInteger = createNumberFormat(0);
const formatHundredths = createNumberFormat(2);

/**
 * A probability that is neither 0 nor 1 is never shown as one of them.
 * @param {number} probability
 */
export function formatProbability(probability) {
  if (probability > 0 && probability < 0.001) {
    return probability.toExponential(1);
  }
  return (probability < 1 - 1e-9 ? Math.min(probability, 0.999) : 1).toFixed(3);
}

/** @param {number} count */
export function formatTruckCount(count) {
  return `${formatInteger(count)} ${count === 1 ? "truck" : "trucks"}`;
}

/** @param {number} ageMs */
export function formatAge(ageMs) {
  const seconds = Math.max(0, Math.floor(ageMs / 1000));
  if (seconds < 60) {
    return `${seconds} s`;
  }
  if (seconds < 3600) {
    return `${Math.floor(seconds / 60)} min`;
  }
  return seconds < 86_400 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86_400)} d`;
}

/**
 * @param {string} key
 * @param {string} title
 * @param {(row: Row) => string} formatCell
 * @returns {Column}
 */
function createTextColumn(key, title, formatCell) {
  return {
    key,
    title,
    formatCell,
    compareRows: (left, right) => TEXT_COLLATOR.compare(formatCell(left), formatCell(right)),
  };
}

/**
 * @param {string} key
 * @param {string} title
 * @param {(row: Row) => number} getValue
 * @param {(value: number) => string} formatValue
 * @param {"higher" | "lower"} betterDirection
 * @returns {NumericColumn}
 */
export function createNumericColumn(key, title, getValue, formatValue, betterDirection) {
  return {
    key,
    title,
    getValue,
    formatValue,
    isHigherBetter: betterDirection === "higher",
    formatCell: (row) => formatValue(getValue(row)),
    compareRows: (left, right) => getValue(left) - getValue(right),
  };
}

export const PRICE = createNumericColumn(
  "price_per_mile",
  "Price ($/mi)",
  (row) => row.price,
  createNumberFormat(3),
  "lower",
);

/** @param {number} price */
export function formatPrice(price) {
  return `$${PRICE.formatValue(price)}/mi`;
}

export const RATING = createNumericColumn("rating", "Rating", (row) => row.rating, formatHundredths, "higher");
export const HOURS = createNumericColumn("hours_left", "Hours", (row) => row.hours, formatHundredths, "higher");
export const DISTANCE = createNumericColumn(
  "distance",
  "Distance (mi)",
  (row) => row.distance,
  createNumberFormat(1),
  "lower",
);
const PROBABILITY = {
  ...createNumericColumn("probability", "Probability", (row) => row.probability, formatProbability, "higher"),
  // Probabilities that differ only by the rounding of their sums are ties.
  /** @type {Column["compareRows"]} */
  compareRows: (left, right) => Math.round(left.probability * 1e12) - Math.round(right.probability * 1e12),
};

/** @type {Column} */
const FIX_AGE = {
  key: "fix_age",
  title: "Fix age",
  formatCell: (row) => formatAge(Date.now() - row.fixTimeMs),
  compareRows: (left, right) => right.fixTimeMs - left.fixTimeMs,
};

export const PLOT_COLUMNS = [PRICE, RATING, HOURS, DISTANCE, PROBABILITY];

/** @type {Column[]} */
export const TABLE_COLUMNS = [
  createTextColumn("truck_id", "Truck", (row) => row.id),
  ...PLOT_COLUMNS,
  FIX_AGE,
  createTextColumn("equipment", "Equipment", (row) => row.equipment),
  createTextColumn("carrier_id", "Carrier", (row) => row.carrierId),
  createTextColumn("tags", "Tags", (row) => row.tags),
];

/** @param {Row} row */
export function formatCriteria(row) {
  const [price, rating, hours, distance] = [PRICE, RATING, HOURS, DISTANCE].map((column) => column.formatCell(row));
  return `$${price}/mi · rating ${rating} · ${hours} h · ${distance} mi`;
}

/**
 * @param {Iterable<Row>} rows
 * @param {NumericColumn} column
 */
export function findRange(rows, { getValue }) {
  let minimum = Infinity;
  let maximum = -Infinity;
  for (const row of rows) {
    minimum = Math.min(minimum, getValue(row));
    maximum = Math.max(maximum, getValue(row));
  }
  return { minimum, maximum };
}

/**
 * Compares code points, which is the order of UTF-8 bytes. The operator < compares UTF-16 units, which is not.
 * @param {string} left
 * @param {string} right
 */
function compareIds(left, right) {
  let index = 0;
  while (index < left.length && left[index] === right[index]) {
    index++;
  }
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

/**
 * In both directions, ties go to the nearer truck and then to the lower id.
 * @param {Iterable<Row>} rows
 * @param {Column} column
 * @param {boolean} isDescending
 */
export function sortRows(rows, { compareRows }, isDescending) {
  const sign = isDescending ? -1 : 1;
  return [...rows].sort(
    (left, right) => sign * compareRows(left, right) || left.distance - right.distance || compareIds(left.id, right.id),
  );
}
