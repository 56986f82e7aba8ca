// Runs the standing query in a worker. The answer to a move resends every truck, which is megabytes of JSON for a
// large answer, and parsing that on the main thread would interrupt the drag that caused it.
/** @import {Connection} from "./standing-query.js" */
/** @import {ApiError} from "./types.js" */
/** @import {Query} from "../model/query.js" */
/** @import {RowChanges} from "../model/rows.js" */
import { convertAnswer } from "../model/rows.js";
import { StandingQuery } from "./standing-query.js";

/** @typedef {{url: string, protocols: string[]}} Endpoint */
/** @typedef {{query: Query, endpoint?: Endpoint}} WatchRequest An `endpoint` opens a new connection. The first has one. */
/** @typedef {{changes: RowChanges, query: Query} | {connection: Connection, error?: ApiError}} WatchEvent */

/** @type {Endpoint} */
let endpoint;
/** @type {StandingQuery | undefined} */
let standingQuery;

/** @param {WatchEvent} event */
function postEvent(event) {
  postMessage(event);
}

addEventListener("message", (/** @type {MessageEvent<WatchRequest>} */ { data: request }) => {
  standingQuery ??= new StandingQuery(() => new WebSocket(endpoint.url, endpoint.protocols), request.query, {
    onAnswer: (answer, query) => postEvent({ changes: convertAnswer(answer), query }),
    onConnection: (connection, error) => postEvent({ connection, error }),
  });
  standingQuery.setQuery(request.query);
  if (request.endpoint) {
    endpoint = request.endpoint;
    standingQuery.connect();
  }
});
