/** @import {Limits, Position} from "../api/types.js" */

/** @typedef {{pickup: Position, threshold: number, limits: Limits}} Query Immutable: a change creates a new object. */

/** @type {Query} */
export const DEFAULT_QUERY = { pickup: { lat: 41.88, lon: -87.63 }, threshold: 0.3, limits: {} };

const NUMERIC_LIMITS = /** @type {const} */ ([
  "max_distance_miles",
  "max_price_per_mile",
  "min_rating",
  "min_hours_left",
]);

/** The names of a query's parameters, both in the URL fragment and as the ids of the form's inputs. */
export const PARAMETER_NAMES = ["lat", "lon", "threshold", ...NUMERIC_LIMITS, "equipment"];

/** @param {Query} query */
export function encodeQuery({ pickup, threshold, limits }) {
  const entries = Object.entries({ ...pickup, threshold, ...limits });
  return new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
}

/**
 * @param {Query} query
 * @param {Query | null | undefined} other
 */
export function isSameQuery(query, other) {
  return JSON.stringify(query) === JSON.stringify(other);
}

/** @param {URLSearchParams} parameters Validated values. A limit that is absent or empty does not apply. */
export function decodeQuery(parameters) {
  /** @type {Limits} */
  const limits = {};
  for (const name of NUMERIC_LIMITS.filter((candidate) => parameters.get(candidate))) {
    limits[name] = Number(parameters.get(name));
  }
  const equipment = parameters.get("equipment")?.trim();
  if (equipment) {
    limits.equipment = equipment;
  }
  const pickup = { lat: Number(parameters.get("lat")), lon: Number(parameters.get("lon")) };
  return { pickup, threshold: Number(parameters.get("threshold")), limits };
}
