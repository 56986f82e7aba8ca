/** @import {Query} from "../skyline-client/index.js" */

// A Query is immutable: a change creates a new object.

/** @type {Query} */
export const DEFAULT_QUERY = { pickup: { lat: 41.88, lon: -87.63 }, threshold: 0.3 };

/** @type {Record<string, {label: string, minimum: number, maximum: number, isRequired?: boolean, hint?: string}>} */
const NUMERIC_PARAMETERS = {
  lat: { label: "Latitude", minimum: -90, maximum: 90, isRequired: true, hint: "South is negative." },
  lon: { label: "Longitude", minimum: -180, maximum: 180, isRequired: true, hint: "West is negative." },
  threshold: { label: "Threshold", minimum: 0.000001, maximum: 1, isRequired: true },
  max_distance_miles: { label: "Maximum distance", minimum: 0, maximum: 100_000 },
  max_price_per_mile: { label: "Maximum price", minimum: 0, maximum: 1000 },
  min_rating: { label: "Min. rating", minimum: 0, maximum: 5 },
  min_hours_left: { label: "Min. hours", minimum: 0, maximum: 100 },
};
const LINK_ADVICE = "Correct it in the address bar.";
const MISSING_VALUE = "(missing)";
const COMMA_ADVICE = "Write no comma: 1000 is one thousand, and 2.5 is two and a half.";
const DECIMAL_PATTERN = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;

/** The names of a query's parameters, both in the URL fragment and as the ids of the form's inputs. */
export const PARAMETER_NAMES = [...Object.keys(NUMERIC_PARAMETERS), "equipment"];

const LIMIT_NAMES = PARAMETER_NAMES.filter((name) => !NUMERIC_PARAMETERS[name]?.isRequired);

/** As part of a move, it removes every limit and the equipment. */
export const NO_LIMITS = Object.fromEntries(LIMIT_NAMES.map((name) => [name, undefined]));

/** @param {Query} query */
export function encodeQuery({ pickup, ...fields }) {
  /** @type {Record<string, unknown>} */
  const values = { ...pickup, ...fields };
  return new URLSearchParams(
    PARAMETER_NAMES.filter((name) => values[name] !== undefined).map((name) => [name, String(values[name])]),
  );
}

/**
 * Returns the parameters of a link with their defaults. The default pickup applies only as a whole, so a link with one
 * coordinate is invalid. So is a name without "=", which is how a truncated link ends.
 * @param {string} fragment
 */
export function parseLink(fragment) {
  const parameters = new URLSearchParams(fragment.replace(/(^|&)[^&=]+(?=&|$)/g, `$&=${MISSING_VALUE}`));
  const hasPickup = parameters.has("lat") || parameters.has("lon");
  for (const [name, value] of encodeQuery(DEFAULT_QUERY)) {
    if (!parameters.has(name)) {
      parameters.set(name, hasPickup && name in DEFAULT_QUERY.pickup ? "" : value);
    }
  }
  return parameters;
}

/**
 * @param {Query} query
 * @param {Query | null} other
 */
export function isSameQuery(query, other) {
  return other !== null && String(encodeQuery(query)) === String(encodeQuery(other));
}

/** @param {Query} query */
export function hasLimits(query) {
  return LIMIT_NAMES.some((name) => encodeQuery(query).has(name));
}

/**
 * Returns the query, which lacks the parameters that have errors. A limit that is absent or empty does not apply.
 * @param {URLSearchParams} parameters
 */
export function parseQuery(parameters) {
  /** @type {Map<string, string>} */
  const errorsByName = new Map();
  /** @type {Record<string, number | string>} */
  const values = {};
  for (const name of new Set([...PARAMETER_NAMES, ...parameters.keys()])) {
    const text = parameters.get(name)?.trim() ?? "";
    const error =
      parameters.getAll(name).length > 1
        ? `The link has "${name}" more than once. ${LINK_ADVICE}`
        : validateParameter(name, text);
    if (error) {
      errorsByName.set(name, error);
    } else if (text) {
      values[name] = name === "equipment" ? text : Number(text);
    }
  }
  const { lat, lon, ...fields } = values;
  return { query: /** @type {Query} */ ({ pickup: { lat, lon }, ...fields }), errorsByName };
}

/**
 * Returns an error message, or the empty string. Nothing is guessed: "2,50" could be 2.5 or 250.
 * @param {string} name
 * @param {string} text
 */
function validateParameter(name, text) {
  if (!PARAMETER_NAMES.includes(name)) {
    return `The link has "${name}", but the parameters are ${PARAMETER_NAMES.join(", ")}. ${LINK_ADVICE}`;
  }
  if (text === MISSING_VALUE) {
    return `The link has "${name}" without a value, so it may be truncated.`;
  }
  if (name === "equipment") {
    return "";
  }
  const { label, minimum, maximum, isRequired, hint = "" } = NUMERIC_PARAMETERS[name];
  const isDecimal = DECIMAL_PATTERN.test(text);
  if (text === "" ? !isRequired : isDecimal && Number(text) >= minimum && Number(text) <= maximum) {
    return "";
  }
  const advice = isDecimal || text === "" ? "" : text.includes(",") ? COMMA_ADVICE : hint;
  return `${label} is ${text ? `"${text}"` : "empty"}, but must be a number from ${minimum} to ${maximum}. ${advice}`.trim();
}
