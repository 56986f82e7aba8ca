export { SkylineClient } from "./client.js";
export { SkylineError } from "./errors.js";
export { createHoldId } from "./holds.js";
export { StandingQuery } from "./standing-query.js";
export { computeScore } from "./window.js";
export * from "./messages.js";

/** @typedef {import("./gateways.js").ClientOptions} ClientOptions */
/** @typedef {import("./standing-query.js").AnswerChange} AnswerChange */
/** @typedef {import("./standing-query.js").QueryListener} QueryListener */
/** @typedef {import("./standing-query.js").QueryState} QueryState */
