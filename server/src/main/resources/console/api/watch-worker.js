// Runs the standing queries in a worker, on one connection. The answer to a move resends every truck, which is megabytes of
// JSON for a large answer, and parsing that on the main thread would interrupt the drag that caused it.
/** @import {ApiError, ClientOptions, Query, QueryState, StandingQuery} from "../skyline-client/index.js" */
/** @import {RowChanges} from "../model/rows.js" */
import { NO_OPTIONS } from "../model/query.js";
import { convertAnswer } from "../model/rows.js";
import { SkylineClient } from "../skyline-client/index.js";

/**
 * @typedef {{options: ClientOptions} | {key: string, query: Query | null}} WatchRequest
 * `options`, which come first, end all queries and open a new connection. A null query ends the one with that key.
 */
/**
 * @typedef {{changes: RowChanges, query: Query, totalCount: number, ageMs: number, postedAtMs: number} | {connection: QueryState, error?: ApiError}} WatchEvent
 * `postedAtMs` is the time of `ageMs` in Date.now(), which both threads share.
 */

/** @type {SkylineClient | undefined} */
let client;
/** @type {Map<string, StandingQuery>} */
const queriesByKey = new Map();

/**
 * @param {string} key
 * @param {StandingQuery} source
 * @param {WatchEvent} event
 */
function postEvent(key, source, event) {
  if (source === queriesByKey.get(key)) {
    postMessage({ key, event });
  }
}

/**
 * @param {string} key
 * @param {Query} query
 */
function subscribeQuery(key, query) {
  const standingQuery = /** @type {SkylineClient} */ (client).subscribe(
    { ...query, include_details: true },
    {
      onChange: (change, source) =>
        postEvent(key, source, {
          changes: convertAnswer(change),
          query: /** @type {Query} */ (source.answeredQuery),
          totalCount: source.totalCount,
          ageMs: source.ageMs,
          postedAtMs: Date.now(),
        }),
      onState: (connection, source) =>
        postEvent(key, source, {
          connection,
          error: source.error && { code: source.error.code, message: source.error.message },
        }),
    },
  );
  queriesByKey.set(key, standingQuery);
  postEvent(key, standingQuery, { connection: "connecting" });
}

addEventListener("message", (/** @type {MessageEvent<WatchRequest>} */ { data: request }) => {
  if ("options" in request) {
    queriesByKey.clear();
    client?.close();
    client = new SkylineClient(request.options);
    return;
  }
  const { key, query } = request;
  const previous = queriesByKey.get(key);
  if (query && previous && previous.state !== "ended") {
    previous.move({ ...NO_OPTIONS, ...query });
    return;
  }
  queriesByKey.delete(key);
  previous?.unsubscribe();
  if (query) {
    subscribeQuery(key, query);
  }
});
