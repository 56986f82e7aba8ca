/** @import {SkylineError} from "./errors.js" */
/** @import {ClientOptions} from "./gateways.js" */
/** @import {ExplainResponse, Query, SkylineRequest, SkylineResponse, StatusResponse} from "./messages.js" */
/** @import {TruckResponse, Update, UpdateResult} from "./messages.js" */
/** @import {HoldRequest} from "./messages.js" */
/** @import {ChangePage} from "./messages.js" */
/** @import {QueryListener} from "./standing-query.js" */
import { readExport } from "./fleet-export.js";
import { Gateways, createClosedError } from "./gateways.js";
import { Holds } from "./holds.js";
import { StandingQuery } from "./standing-query.js";
import { UpdateWriter } from "./update-writer.js";
import { Watcher } from "./watcher.js";
import { NO_WINDOW } from "./window.js";

/** Bounds the memory and the pauses of `applyUpdates`. */
const CHUNK_UPDATE_COUNT = 5000;
const MAX_PENDING_CHUNK_COUNT = 8;

/** Below the idle timeouts of common proxies. */
const FOLLOW_WAIT_MS = 10_000;

/** A client of one cluster. A call that fails rejects with a SkylineError. */
export class SkylineClient {
  #gateways;
  #writer;
  #watcher;
  #holds;

  /** @param {ClientOptions} options */
  constructor(options) {
    this.#gateways = new Gateways(options);
    this.#writer = new UpdateWriter(this.#gateways);
    this.#watcher = new Watcher(this.#gateways);
    this.#holds = new Holds(this.#gateways);
  }

  /**
   * Sends `update` in a batch with those submitted at about the same time. A failure is the result's `error`.
   * @param {Update} update
   */
  submitUpdate(update) {
    return this.#writer.submitUpdate(update);
  }

  /**
   * Submits any number of updates, and returns their results in order.
   * @param {Iterable<Update>} updates
   * @returns {Promise<UpdateResult[]>}
   */
  async applyUpdates(updates) {
    const chunks = [];
    let chunk = [];
    for (const update of updates) {
      if (chunk.push(this.submitUpdate(update)) === CHUNK_UPDATE_COUNT) {
        chunks.push(Promise.all(chunk));
        chunk = [];
        await (chunks.at(-MAX_PENDING_CHUNK_COUNT) ?? new Promise((resolve) => setTimeout(resolve)));
      }
    }
    return (await Promise.all([...chunks, Promise.all(chunk)])).flat();
  }

  /**
   * @param {SkylineRequest} request
   * @returns {Promise<SkylineResponse>}
   */
  querySkyline(request) {
    return this.#gateways.callWithRetries("/v1/skyline", request);
  }

  /**
   * @param {string} truckId
   * @param {Query & {min_cut?: number[]}} query
   * @returns {Promise<ExplainResponse>}
   */
  explainTruck(truckId, query) {
    return this.#gateways.callWithRetries("/v1/explain", {
      ...query,
      ...NO_WINDOW,
      include_details: undefined,
      truck_id: truckId,
    });
  }

  /**
   * Returns undefined if there is no such truck.
   * @param {string} truckId
   * @returns {Promise<TruckResponse | undefined>}
   */
  getTruck(truckId) {
    return this.#gateways
      .callWithRetries("/v1/truck", { truck_id: truckId })
      .catch((error) => (isAbsentTruck(error) ? undefined : Promise.reject(error)));
  }

  /**
   * Books a truck, or extends or confirms its hold. After UNKNOWN, repeat the request with this client or release its
   * `hold_id`. Any other failure means that this call has changed nothing.
   * @param {HoldRequest} request
   */
  holdTruck(request) {
    return this.#holds.holdTruck(request);
  }

  /**
   * Ends only this `hold_id`, also if its hold has not arrived yet.
   * @param {Pick<HoldRequest, "truck_id" | "hold_id">} hold
   */
  releaseHold(hold) {
    return this.#holds.releaseHold(hold);
  }

  /**
   * Returns the next changes of the whole fleet. Without `after`, the feed starts now.
   * @param {{after?: number[], wait_ms?: number}} [request]
   * @returns {Promise<ChangePage>}
   */
  readChanges(request = {}) {
    const waitMs = Math.max(0, Number(request.wait_ms) || 0);
    return this.#gateways.callWithRetries("/v1/changes", request, undefined, { waitMs });
  }

  /**
   * Yields every page after the cut `after`, or from now on. A page without changes only advances the cut.
   * @param {number[]} [after]
   * @returns {AsyncGenerator<ChangePage, never>}
   */
  async *followChanges(after) {
    // A retry of a long poll without a cut would skip the changes since its first attempt.
    let page = await this.readChanges({ after });
    while (true) {
      const through = [...page.through];
      yield page;
      page = await this.readChanges({ after: through, wait_ms: FOLLOW_WAIT_MS });
    }
  }

  /** Yields the fleet at one cut, in at least one page. If the loop ends without an error, the export is complete. */
  exportFleet() {
    return readExport(this.#gateways);
  }

  /** @returns {Promise<StatusResponse>} */
  getStatus() {
    return this.#gateways.callWithRetries("/v1/status");
  }

  /**
   * Starts a standing query, which resumes on any gateway for as long as that takes.
   * @param {SkylineRequest} request
   * @param {QueryListener} [listener]
   */
  subscribe(request, listener = {}) {
    const query = new StandingQuery(this.#watcher, request, listener);
    this.#watcher.addQuery(query);
    return query;
  }

  /** Ends the standing queries. Calls and updates in progress fail with CANCELLED. */
  close() {
    this.#gateways.close();
    this.#watcher.endQueries(createClosedError());
  }
}

/**
 * An unknown route, as under a URL with a wrong path, has the same code.
 * @param {SkylineError} error
 */
function isAbsentTruck({ code, message }) {
  return code === "NOT_FOUND" && message.startsWith("truck_id ");
}
