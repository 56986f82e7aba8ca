/** @import {ApiError, Query, QueryState} from "../skyline-client/index.js" */
/** @import {Row} from "./rows.js" */

/**
 * What the page holds of one standing query.
 * @typedef {object} Answer
 * @property {Query | null} answeredQuery What `rowsById` answers. It trails a move.
 * @property {Map<string, Row>} rowsById The answer or its window. It is mutated in place.
 * @property {number} totalCount The size of the whole answer.
 * @property {number} freshAtMs When the gateway sent the latest fresh frame, in the time of performance.now().
 * @property {QueryState} connection
 * @property {ApiError | undefined} error
 */

/** @returns {Answer} */
export function createEmptyAnswer() {
  return {
    answeredQuery: null,
    rowsById: new Map(),
    totalCount: 0,
    freshAtMs: -Infinity,
    connection: "connecting",
    error: undefined,
  };
}
