/**
 * JSON.stringify turns NaN into null, which the gateway reads as an absent field. As a string, it is refused.
 * @param {object} message
 */
export function encodeMessage(message) {
  const json = JSON.stringify(message);
  return json.includes("null")
    ? JSON.stringify(message, (_, value) => (typeof value === "number" && !isFinite(value) ? String(value) : value))
    : json;
}
