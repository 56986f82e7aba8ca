/**
 * JSON.stringify turns NaN into null, which the gateway reads as an absent field, and a Set into an empty object.
 * @param {object} message
 */
export function encodeMessage(message) {
  const json = JSON.stringify(message);
  return json.includes("null") || json.includes("{}") ? JSON.stringify(message, replaceLossyValue) : json;
}

/**
 * Returns an iterable as an array, and NaN or an invalid Date as a string, which the gateway refuses.
 * @this {Record<string, unknown>}
 * @param {string} key
 * @param {any} value The result of `toJSON`, if `this[key]` has that method.
 */
function replaceLossyValue(key, value) {
  if ((typeof value === "number" && !isFinite(value)) || (value === null && this[key] instanceof Date)) {
    return String(this[key]);
  }
  return typeof value === "object" && value?.[Symbol.iterator] ? [...value] : value;
}
