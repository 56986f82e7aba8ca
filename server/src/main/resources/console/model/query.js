/** @import {Query, Window} from "../skyline-client/index.js" */
import { splitNames } from "./names.js";

// A Query is immutable: a change creates a new object.

/**
 * @typedef {object} Ranking
 * @property {NonNullable<Window["order_by"]>} order_by
 * @property {Window["score_weights"]} [score_weights] Only with the order "score".
 * @property {string} [sort] The key of a column by which the table is sorted instead, after "-" for the reverse order.
 */

/** @type {Query} */
export const DEFAULT_QUERY = { pickup: { lat: 41.88, lon: -87.63 }, threshold: 0.3 };

/** @type {Ranking} */
export const DEFAULT_RANKING = { order_by: "distance" };

/** The parameters that a link may omit, but that must not be empty. */
export const DEFAULT_VALUES = { ...DEFAULT_QUERY.pickup, threshold: DEFAULT_QUERY.threshold };

/** @typedef {{label: string, minimum: number, maximum: number, isInteger?: boolean, hint?: string}} NumericParameter */

/** @type {Record<string, NumericParameter>} */
const NUMERIC_PARAMETERS = {
  lat: { label: "Latitude", minimum: -90, maximum: 90, hint: "South is negative." },
  lon: { label: "Longitude", minimum: -180, maximum: 180, hint: "West is negative." },
  threshold: { label: "Threshold", minimum: 0.000001, maximum: 1 },
  max_distance_miles: { label: "Maximum distance", minimum: 0, maximum: 100_000 },
  max_price_per_mile: { label: "Maximum price", minimum: 0, maximum: 1000 },
  min_rating: { label: "Min. rating", minimum: 0, maximum: 5 },
  min_hours_left: { label: "Min. hours", minimum: 0, maximum: 100 },
  limit: { label: "The number of trucks to show", minimum: 1, maximum: 1000, isInteger: true },
  weight_price: { label: "The weight of price", minimum: 0, maximum: 1e12 },
  weight_distance: { label: "The weight of distance", minimum: 0, maximum: 1e12 },
  weight_rating: { label: "The weight of rating", minimum: 0, maximum: 1e12 },
  weight_hours: { label: "The weight of hours", minimum: 0, maximum: 1e12 },
};

/** The fields of score_weights by parameter. */
export const WEIGHT_FIELDS = {
  weight_price: "price_per_mile",
  weight_distance: "distance_miles",
  weight_rating: "rating",
  weight_hours: "hours_left",
};

export const ORDER_NAMES = ["distance", "price_per_mile", "rating", "hours_left", "probability", "score"];
const SORT_KEYS = [...ORDER_NAMES, "truck_id", "fix_age", "equipment", "carrier_id", "tags"];

/** @type {Record<string, string[]>} */
const CHOICES_BY_NAME = { order_by: ORDER_NAMES, sort: SORT_KEYS.flatMap((key) => [key, `-${key}`]) };

const LINK_ADVICE = "Correct it in the address bar.";
const MISSING_VALUE = "(missing)";
const BEGIN_MARKER = "begin";
const END_MARKER = "end";
const QUOTE_ADVICE = 'Write a name with a comma as "Acme, Inc.". Within the quotes, write \\" for " and \\\\ for \\.';
const COMMA_ADVICE = "Write no comma: 1000 is one thousand, and 2.5 is two and a half.";
const DECIMAL_PATTERN = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const COORDINATES_PATTERN = /^\(?\s*([+-]?[\d.]+)(\s*,\s*|\s+)([+-]?[\d.]+)\s*\)?$/;

/** The parameters whose text is a list of names. */
export const LIST_NAMES = ["require_tags", "only_carriers", "exclude_carriers"];

/** The parameters that select the trucks which a query compares. The gateway validates them. */
export const FILTER_NAMES = ["equipment", ...LIST_NAMES];

/** The names of the parameters, both in the URL fragment and as the ids of the form's inputs. */
export const PARAMETER_NAMES = [...Object.keys(NUMERIC_PARAMETERS), ...FILTER_NAMES, ...Object.keys(CHOICES_BY_NAME)];

const LIMIT_NAMES = ["max_distance_miles", "max_price_per_mile", "min_rating", "min_hours_left", ...FILTER_NAMES];

/** As part of a move, it removes every limit, the filters and the window. */
export const NO_OPTIONS = Object.fromEntries([...LIMIT_NAMES, "limit"].map((name) => [name, undefined]));

/** As the replacer of JSON.stringify, it puts the fields of equal queries in one order. */
const QUERY_FIELDS = ["pickup", "score_weights", ...PARAMETER_NAMES, ...Object.values(WEIGHT_FIELDS)];

/**
 * Returns `link` between the markers by which `parseLink` detects a truncation. A link that is already truncated stays so.
 * @param {string} link
 */
export function delimitLink(link) {
  return new URLSearchParams(link).has(BEGIN_MARKER) ? link : `${BEGIN_MARKER}=1&${link}&${END_MARKER}=1`;
}

/**
 * Returns the parameters of a link with their defaults. The default pickup applies only as a whole, so a link with one
 * coordinate is invalid. So is a truncated link: one with a name without "=", or with only the first of the markers.
 * @param {string} fragment
 */
export function parseLink(fragment) {
  const parameters = new URLSearchParams(fragment.replace(/(^|&)[^&=]+(?=&|$)/g, `$&=${MISSING_VALUE}`));
  if (parameters.has(BEGIN_MARKER) && parameters.has(END_MARKER)) {
    parameters.delete(BEGIN_MARKER);
    parameters.delete(END_MARKER);
  }
  const hasPickup = parameters.has("lat") || parameters.has("lon");
  for (const [name, value] of Object.entries(DEFAULT_VALUES)) {
    if (!parameters.has(name)) {
      parameters.set(name, hasPickup && name in DEFAULT_QUERY.pickup ? "" : String(value));
    }
  }
  return parameters;
}

/**
 * Returns the two numbers of a text such as "41.88, -87.63", or undefined. "41,88" could be one number.
 * @param {string} text
 */
export function splitCoordinates(text) {
  const [, lat, separator, lon] = COORDINATES_PATTERN.exec(text.trim()) ?? [];
  const isAmbiguous = separator === "," && /^\d+$/.test(lon) && !lat.includes(".");
  return lat === undefined || isAmbiguous ? undefined : { lat, lon };
}

/**
 * @param {Query} query
 * @param {Query | null} other
 */
export function isSameQuery(query, other) {
  return JSON.stringify(query, QUERY_FIELDS) === JSON.stringify(other, QUERY_FIELDS);
}

/** @param {Query} query */
export function hasLimits(query) {
  return Object.entries(query).some(([name, value]) => LIMIT_NAMES.includes(name) && value !== undefined);
}

/**
 * Returns the window of `query` that has its `limit` best trucks.
 * @param {Query} query
 * @param {Ranking} ranking
 * @param {number} limit
 * @returns {Query}
 */
export function selectWindow(query, { order_by, score_weights }, limit) {
  return { ...query, order_by, score_weights, limit };
}

/**
 * Returns the query and its ranking, which lack the parameters that have errors. A limit that is absent or empty does not
 * apply. With the parameter "limit", the query is a window.
 * @param {URLSearchParams} parameters
 */
export function parseQuery(parameters) {
  /** @type {Map<string, string>} */
  const errorsByName = new Map();
  /** @type {Record<string, number | string | string[]>} */
  const values = {};
  /** @type {Record<string, number>} */
  const weights = {};
  for (const name of new Set([...PARAMETER_NAMES, ...parameters.keys()])) {
    const text = parameters.get(name)?.trim() ?? "";
    const error =
      parameters.getAll(name).length > 1
        ? `The link has "${name}" more than once. ${LINK_ADVICE}`
        : validateParameter(name, text);
    if (error) {
      errorsByName.set(name, error);
    } else if (text && name in WEIGHT_FIELDS) {
      weights[WEIGHT_FIELDS[/** @type {keyof typeof WEIGHT_FIELDS} */ (name)]] = Number(text);
    } else if (text && LIST_NAMES.includes(name)) {
      values[name] = splitNames(text) ?? [];
    } else if (text) {
      values[name] = name in NUMERIC_PARAMETERS ? Number(text) : text;
    }
  }
  const { lat, lon, limit, order_by = DEFAULT_RANKING.order_by, sort, ...fields } = values;
  const hasWeights = Object.keys(WEIGHT_FIELDS).some((name) => parameters.get(name)?.trim());
  if (hasWeights !== (order_by === "score") && !errorsByName.has("order_by")) {
    const error = hasWeights
      ? "The link has weights, which require order_by=score."
      : "A score needs at least one weight.";
    errorsByName.set("order_by", error);
  }
  const ranking = /** @type {Ranking} */ ({
    order_by,
    sort,
    score_weights: order_by === "score" ? weights : undefined,
  });
  const query = /** @type {Query} */ ({ pickup: { lat, lon }, ...fields });
  return { query: limit ? selectWindow(query, ranking, Number(limit)) : query, ranking, errorsByName };
}

/**
 * Returns an error message, or the empty string. Nothing is guessed: "2,50" could be 2.5 or 250.
 * @param {string} name
 * @param {string} text
 */
function validateParameter(name, text) {
  if (name === BEGIN_MARKER) {
    return `The link is truncated: it has "${BEGIN_MARKER}=1", but no "${END_MARKER}=1". Open the whole link.`;
  }
  if (!PARAMETER_NAMES.includes(name)) {
    return `The link has "${name}", but the parameters are ${PARAMETER_NAMES.join(", ")}. ${LINK_ADVICE}`;
  }
  if (text === MISSING_VALUE) {
    return `The link has "${name}" without a value, so it may be truncated.`;
  }
  if (text !== "" && LIST_NAMES.includes(name)) {
    const names = splitNames(text);
    if (!names) {
      return `The list ${name} is ${text}, which has a malformed name in quotes. ${QUOTE_ADVICE}`;
    }
    return names.length > 0 ? "" : `The list ${name} is "${text}", but must have a name or be empty.`;
  }
  if (FILTER_NAMES.includes(name) || (text === "" && !(name in DEFAULT_VALUES))) {
    return "";
  }
  if (name in CHOICES_BY_NAME) {
    const choices = CHOICES_BY_NAME[name];
    return choices.includes(text) ? "" : `The link's ${name} is "${text}", but must be one of ${choices.join(", ")}.`;
  }
  const { label, minimum, maximum, isInteger, hint = "" } = NUMERIC_PARAMETERS[name];
  const isDecimal = DECIMAL_PATTERN.test(text);
  const value = Number(text);
  if (isDecimal && value >= minimum && value <= maximum && (!isInteger || Number.isInteger(value))) {
    return "";
  }
  const advice = isDecimal || text === "" ? "" : text.includes(",") ? COMMA_ADVICE : hint;
  const range = `${isInteger ? "an integer" : "a number"} from ${minimum} to ${maximum}`;
  return `${label} is ${text ? `"${text}"` : "empty"}, but must be ${range}. ${advice}`.trim();
}
