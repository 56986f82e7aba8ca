/** @import {Position} from "../skyline-client/index.js" */

/** @typedef {{x: number, y: number}} Point */

export const EARTH_RADIUS_MILES = 6371.0088 / 1.609344;
export const RADIANS_PER_DEGREE = Math.PI / 180;
const MAX_MERCATOR_LATITUDE = 85;

/**
 * @param {number} value
 * @param {number} minimum
 * @param {number} maximum
 */
export function clampValue(value, minimum, maximum) {
  return Math.max(minimum, Math.min(maximum, value));
}

/**
 * Returns the equivalent of a Mercator x offset in [-0.5, 0.5].
 * @param {number} offset
 */
export function wrapOffset(offset) {
  return offset - Math.round(offset);
}

/**
 * Returns Web Mercator coordinates: the world spans [-0.5, 0.5], and y grows southward.
 * @param {Position} position
 * @returns {Point}
 */
export function projectPosition({ lat, lon }) {
  const radians = clampValue(lat, -MAX_MERCATOR_LATITUDE, MAX_MERCATOR_LATITUDE) * RADIANS_PER_DEGREE;
  return { x: lon / 360, y: -Math.asinh(Math.tan(radians)) / (2 * Math.PI) };
}

/**
 * @param {Point} point
 * @returns {Position}
 */
export function unprojectPoint({ x, y }) {
  return { lat: Math.atan(Math.sinh(-2 * Math.PI * y)) / RADIANS_PER_DEGREE, lon: wrapOffset(x) * 360 };
}

/**
 * @param {Position} origin
 * @param {number} bearingRadians
 * @param {number} distanceMiles
 * @returns {Position}
 */
export function computeDestination(origin, bearingRadians, distanceMiles) {
  const angle = distanceMiles / EARTH_RADIUS_MILES;
  const sinLat = Math.sin(origin.lat * RADIANS_PER_DEGREE);
  const cosLat = Math.cos(origin.lat * RADIANS_PER_DEGREE);
  const sinResult = clampValue(sinLat * Math.cos(angle) + cosLat * Math.sin(angle) * Math.cos(bearingRadians), -1, 1);
  const lonOffset = Math.atan2(
    Math.sin(bearingRadians) * Math.sin(angle) * cosLat,
    Math.cos(angle) - sinLat * sinResult,
  );
  return { lat: Math.asin(sinResult) / RADIANS_PER_DEGREE, lon: origin.lon + lonOffset / RADIANS_PER_DEGREE };
}

/**
 * Returns the largest of 1, 2 and 5 times a power of ten that is at most `maximum`.
 * @param {number} maximum
 */
export function findRoundStep(maximum) {
  const power = 10 ** Math.floor(Math.log10(maximum));
  return power * ([5, 2].find((factor) => factor * power <= maximum) ?? 1);
}

/**
 * Returns round values within [minimum, maximum], at least `minIntervalCount` intervals to the range.
 * @param {number} minimum
 * @param {number} maximum
 * @param {number} minIntervalCount
 */
export function listTicks(minimum, maximum, minIntervalCount) {
  const step = findRoundStep((maximum - minimum) / minIntervalCount);
  const firstIndex = Math.ceil(minimum / step);
  const length = Math.floor(maximum / step) - firstIndex + 1;
  return Array.from({ length }, (_, index) => Number(((firstIndex + index) * step).toPrecision(12)));
}
