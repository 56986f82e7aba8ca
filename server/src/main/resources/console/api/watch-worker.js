// Runs the standing query in a worker. The answer to a move resends every truck, which is megabytes of JSON for a
// large answer, and parsing that on the main thread would interrupt the drag that caused it.
/** @import {ApiError, ClientOptions, Query, QueryListener, QueryState, StandingQuery} from "../skyline-client/index.js" */
/** @import {RowChanges} from "../model/rows.js" */
import { NO_LIMITS } from "../model/query.js";
import { convertAnswer } from "../model/rows.js";
import { SkylineClient } from "../skyline-client/index.js";

/** @typedef {{query: Query | null, options?: ClientOptions}} WatchRequest `options` opens a new connection. The first has them. */
/**
 * @typedef {{changes: RowChanges, query: Query, ageMs: number, postedAtMs: number} | {connection: QueryState, error?: ApiError}} WatchEvent
 * `postedAtMs` is the time of `ageMs` in Date.now(), which both threads share.
 */

/** @type {SkylineClient} */
let client;
/** @type {StandingQuery | undefined} */
let standingQuery;

/**
 * @param {StandingQuery} source
 * @param {WatchEvent} event
 */
function postEvent(source, event) {
  if (source === standingQuery) {
    postMessage(event);
  }
}

/** @type {Required<QueryListener>} */
const LISTENER = {
  onChange: (change, source) =>
    postEvent(source, {
      changes: convertAnswer(change),
      query: /** @type {Query} */ (source.answeredQuery),
      ageMs: source.ageMs,
      postedAtMs: Date.now(),
    }),
  onState: (connection, source) =>
    postEvent(source, {
      connection,
      error: source.error && { code: source.error.code, message: source.error.message },
    }),
};

addEventListener("message", (/** @type {MessageEvent<WatchRequest>} */ { data: { query, options } }) => {
  if (query && !options && standingQuery && standingQuery.state !== "ended") {
    standingQuery.move({ ...NO_LIMITS, ...query });
    return;
  }
  const previous = standingQuery;
  standingQuery = undefined;
  previous?.unsubscribe();
  if (options) {
    client = new SkylineClient(options);
  }
  if (query) {
    standingQuery = client.subscribe({ ...query, include_details: true }, LISTENER);
    LISTENER.onState("connecting", standingQuery);
  }
});
