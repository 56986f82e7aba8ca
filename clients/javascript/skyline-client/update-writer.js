/** @import {Gateways} from "./gateways.js" */
/** @import {ApiError, Update, UpdateResult} from "./messages.js" */
import { isOutcomeUnknown } from "./errors.js";
import { encodeMessage } from "./json.js";

const MAX_BATCH_UPDATE_COUNT = 5000;
const MAX_BATCH_LENGTH = 1 << 20;
const MAX_CONCURRENT_BATCH_COUNT = 4;

/**
 * @typedef {object} PendingUpdate
 * @property {string} truckId
 * @property {string} json The same in every attempt, time included, which makes a retry safe.
 * @property {(result: UpdateResult) => void} resolve
 * @property {number} attemptCount
 * @property {number} deadlineMs Set at the first attempt.
 * @property {boolean} mayBeApplied
 */

/** Batches and retries updates. Batches may overtake each other, because the times decide which update wins. */
export class UpdateWriter {
  #gateways;
  /** @type {PendingUpdate[]} */
  #queue = [];
  #batchCount = 0;
  /** @type {Map<string, number>} The stamps that are not known to be below `#clockMs`. */
  #stampsByTruckId = new Map();
  #maxStampMs = 0;
  #clockMs = 0;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * @param {Update} update
   * @returns {Promise<UpdateResult>}
   */
  submitUpdate(update) {
    const truckId = update.truck_id;
    const json = encodeMessage({ ...update, observed_at_ms: update.observed_at_ms ?? this.#createStamp(truckId) });
    return new Promise((resolve) => {
      if (this.#queue.push({ truckId, json, resolve, attemptCount: 0, deadlineMs: 0, mayBeApplied: false }) === 1) {
        queueMicrotask(() => this.#sendBatches());
      }
    });
  }

  /**
   * Returns a time that rises strictly per truck, also when the system clock steps back.
   * @param {string} truckId
   */
  #createStamp(truckId) {
    this.#clockMs = Math.max(this.#clockMs, Date.now());
    if (this.#clockMs > this.#maxStampMs) {
      this.#stampsByTruckId.clear();
    }
    const stampMs = Math.max(this.#clockMs, (this.#stampsByTruckId.get(truckId) ?? 0) + 1);
    this.#stampsByTruckId.set(truckId, stampMs);
    this.#maxStampMs = Math.max(this.#maxStampMs, stampMs);
    return stampMs;
  }

  #sendBatches() {
    while (this.#queue.length > 0 && this.#batchCount < MAX_CONCURRENT_BATCH_COUNT) {
      let length = 0;
      const endIndex = this.#queue.findIndex(
        ({ json }, index) =>
          ((length += json.length) > MAX_BATCH_LENGTH && index > 0) || index === MAX_BATCH_UPDATE_COUNT,
      );
      void this.#sendBatch(this.#queue.splice(0, endIndex < 0 ? Infinity : endIndex));
    }
  }

  /** @param {PendingUpdate[]} batch */
  async #sendBatch(batch) {
    this.#batchCount++;
    const newDeadlineMs = performance.now() + this.#gateways.timeoutMs;
    let attemptCount = 0;
    let deadlineMs = 0;
    for (const pending of batch) {
      attemptCount = Math.max(attemptCount, ++pending.attemptCount);
      deadlineMs = Math.max(deadlineMs, (pending.deadlineMs ||= newDeadlineMs));
    }
    const url = this.#gateways.currentUrl;
    const body = `{"updates":[${batch.map(({ json }) => json).join(",")}]}`;
    /** @type {UpdateResult[]} */
    const results = await this.#gateways.callOnce("/v1/updates", body, attemptCount, deadlineMs).then(
      (response) => response.results,
      ({ code, message }) => batch.map(({ truckId }) => ({ truck_id: truckId, error: { code, message } })),
    );
    this.#batchCount--;
    if (results.some(({ error }) => error && isOutcomeUnknown(error.code))) {
      // The gateway may be cut off from the partitions.
      this.#gateways.recordFailure(url);
    }
    this.#completeBatch(batch, results);
    this.#sendBatches();
  }

  /**
   * @param {PendingUpdate[]} batch
   * @param {UpdateResult[]} results
   */
  #completeBatch(batch, results) {
    /** @type {PendingUpdate[]} */
    const retries = [];
    let retryDelayMs = 0;
    batch.forEach((pending, index) => {
      const { error } = results[index];
      const delayMs = error && this.#gateways.findRetryDelayMs(error.code, pending.attemptCount, pending.deadlineMs);
      if (!error) {
        pending.resolve(results[index]);
      } else if (delayMs === undefined) {
        pending.resolve({ truck_id: pending.truckId, error: describeFinalError(error, pending) });
      } else {
        pending.mayBeApplied ||= isOutcomeUnknown(error.code);
        retries.push(pending);
        retryDelayMs ||= delayMs;
      }
    });
    if (retries.length > 0) {
      setTimeout(() => {
        this.#queue = retries.concat(this.#queue);
        this.#sendBatches();
      }, retryDelayMs);
    }
  }
}

/**
 * @param {ApiError} error
 * @param {PendingUpdate} pending
 * @returns {ApiError}
 */
function describeFinalError(error, { mayBeApplied }) {
  return mayBeApplied && !isOutcomeUnknown(error.code)
    ? {
        code: "UNKNOWN",
        message: `an earlier attempt may have been applied; the last failed with ${error.code}: ${error.message}`,
      }
    : error;
}
