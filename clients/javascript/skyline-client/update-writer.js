/** @import {Gateways} from "./gateways.js" */
/** @import {ApiError, Update, UpdateResult} from "./messages.js" */
import { AbandonedTimedUpdates } from "./abandoned-timed-updates.js";
import { isOutcomeUnknown, mayHideAttempts } from "./errors.js";
import { encodeMessage } from "./json.js";

const MAX_BATCH_UPDATE_COUNT = 5000;
/** Below nginx's default limit of 1 MiB. */
const MAX_BATCH_BYTE_COUNT = 1_000_000;
/** An attempt adds at most this much to an update: its number, its send time and a comma. */
const ATTEMPT_BYTE_COUNT = 68;
const MAX_CONCURRENT_BATCH_COUNT = 4;

/**
 * @typedef {object} PendingUpdate
 * @property {string} truckId
 * @property {string} json With a time, or else it is sent with `number` and `firstSentAtMs`, which make a retry safe.
 * @property {boolean} needsNumber
 * @property {number} [number] Set at the first attempt of an update without a time.
 * @property {PendingUpdate} [abandoned] Of an update with a time: the earlier one that its last attempt cancelled.
 * @property {number} firstSentAtMs By the cluster's clock. Until that is known, it is 0, which a partition refuses.
 * @property {(result: UpdateResult) => void} resolve
 * @property {number} attemptCount
 * @property {number} timeoutCount
 * @property {number} deadlineMs Set at the first attempt.
 * @property {number} maxBatchSize
 * @property {boolean} mayBeApplied
 */

/**
 * Batches and retries updates. A truck is ready, in one batch in progress, or in backoff, so its updates apply in the
 * order of submission.
 */
export class UpdateWriter {
  #gateways;
  /** @type {Map<string, PendingUpdate[]>} The unsent updates of each truck that has an update without a result. */
  #queuesByTruckId = new Map();
  /** @type {Set<string>} */
  #readyTruckIds = new Set();
  #batchCount = 0;
  #writerId = crypto.getRandomValues(new BigInt64Array(1))[0];
  #nextNumber = 0;
  /** @type {Set<number | undefined>} In ascending order. */
  #pendingNumbers = new Set();
  /** @type {Map<string, PendingUpdate>} Each truck's last numbered update that failed, but may still apply. */
  #abandonedByTruckId = new Map();
  #abandonedTimedUpdates = new AbandonedTimedUpdates();
  /** @type {number | undefined} The cluster's clock minus the local monotonic one. */
  #clockOffsetMs;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * @param {Update} update
   * @returns {Promise<UpdateResult>}
   */
  submitUpdate(update) {
    return new Promise((resolve) => {
      try {
        this.#enqueueUpdate({
          truckId: String(update.truck_id ?? ""),
          json: encodeMessage({
            ...update,
            truck_id: update.truck_id ?? "",
            update_number: undefined,
            first_sent_at_ms: undefined,
          }),
          needsNumber: update.observed_at_ms === undefined || update.observed_at_ms === null,
          firstSentAtMs: 0,
          resolve,
          attemptCount: 0,
          timeoutCount: 0,
          deadlineMs: 0,
          maxBatchSize: MAX_BATCH_UPDATE_COUNT,
          mayBeApplied: false,
        });
      } catch (cause) {
        const error = { code: "INVALID_ARGUMENT", message: `the update has no JSON form: ${cause}` };
        resolve({ truck_id: update?.truck_id ?? "", error });
      }
    });
  }

  /** @param {PendingUpdate} pending */
  #enqueueUpdate(pending) {
    const queue = this.#queuesByTruckId.get(pending.truckId);
    if (queue) {
      queue.push(pending);
      return;
    }
    this.#queuesByTruckId.set(pending.truckId, [pending]);
    if (this.#readyTruckIds.add(pending.truckId).size === 1) {
      queueMicrotask(() => this.#sendBatches());
    }
  }

  #sendBatches() {
    while (this.#readyTruckIds.size > 0 && this.#batchCount < MAX_CONCURRENT_BATCH_COUNT) {
      void this.#sendBatch(this.#takeBatch());
    }
  }

  #takeBatch() {
    /** @type {PendingUpdate[]} */
    const batch = [];
    let byteCount = 0;
    let maxSize = MAX_BATCH_UPDATE_COUNT;
    for (const truckId of this.#readyTruckIds) {
      const queue = this.#queuesByTruckId.get(truckId) ?? [];
      this.#repeatAbandonedUpdates(truckId, queue);
      const endIndex = queue.findIndex((pending, index) => {
        byteCount += countMaxBytes(pending.json) + ATTEMPT_BYTE_COUNT;
        maxSize = Math.min(maxSize, pending.maxBatchSize);
        return batch.length + index >= (byteCount > MAX_BATCH_BYTE_COUNT ? 1 : maxSize);
      });
      if (endIndex === 0) {
        break;
      }
      this.#readyTruckIds.delete(truckId);
      batch.push(...queue.splice(0, endIndex < 0 ? Infinity : endIndex));
    }
    for (const pending of batch) {
      if (!pending.needsNumber) {
        pending.abandoned = this.#abandonedByTruckId.get(pending.truckId);
        continue;
      }
      if (pending.number === undefined) {
        this.#pendingNumbers.add((pending.number = this.#nextNumber++));
      }
      if (pending.firstSentAtMs === 0 && this.#clockOffsetMs !== undefined) {
        setSendTime(pending, Math.round(performance.now() + this.#clockOffsetMs));
      }
    }
    return batch;
  }

  /**
   * See AbandonedTimedUpdates. A repetition has the deadline of the truck's next update, and reports no result.
   * @param {string} truckId
   * @param {PendingUpdate[]} queue
   */
  #repeatAbandonedUpdates(truckId, queue) {
    if (this.#abandonedTimedUpdates.hasTruck(truckId) && queue.some(({ needsNumber }) => needsNumber)) {
      const clusterTimeMs = performance.now() + (this.#clockOffsetMs ?? -Infinity);
      for (const json of this.#abandonedTimedUpdates.takeFutureUpdates(truckId, clusterTimeMs)) {
        const unnumbered = { needsNumber: false, number: undefined, firstSentAtMs: 0 };
        queue.unshift({ ...queue[0], ...unnumbered, json, mayBeApplied: true, resolve: () => {} });
      }
    }
  }

  /** @param {PendingUpdate[]} batch */
  async #sendBatch(batch) {
    this.#batchCount++;
    const newDeadlineMs = performance.now() + this.#gateways.timeoutMs;
    let timeoutCount = 0;
    let deadlineMs = 0;
    for (const pending of batch) {
      pending.attemptCount++;
      timeoutCount = Math.max(timeoutCount, pending.timeoutCount);
      deadlineMs = Math.max(deadlineMs, (pending.deadlineMs ||= newDeadlineMs));
    }
    const url = this.#gateways.currentUrl;
    const [firstPendingNumber = this.#nextNumber] = this.#pendingNumbers;
    const header = `"writer_id":"${this.#writerId}","first_pending_number":${firstPendingNumber}`;
    const body = `{${header},"updates":[${batch.map(encodeAttempt).join(",")}]}`;
    /** @type {{results?: UpdateResult[], error?: ApiError} | null} */
    const response = await this.#gateways
      .callOnce("/v1/updates", body, timeoutCount, deadlineMs)
      .catch(({ code, message }) => ({ error: { code, message } }));
    this.#batchCount--;
    if (response?.error?.code === "INVALID_ARGUMENT" && batch.length > 1) {
      // An update can exceed a limit of the gateway's JSON parser, and a batch that of a proxy. Bisection finds what fits.
      for (const pending of batch) {
        pending.maxBatchSize = Math.ceil(batch.length / 2);
        pending.deadlineMs = --pending.attemptCount === 0 ? 0 : pending.deadlineMs;
      }
      this.#releaseTrucks(batch, batch);
      return;
    }
    const error = response?.error ?? { code: "UNKNOWN", message: `${url} did not return ${batch.length} results` };
    /** @type {UpdateResult[]} */
    const results =
      response?.results?.length === batch.length
        ? response.results
        : batch.map(({ truckId }) => ({ truck_id: truckId, error }));
    if (results.some((result) => result.error && !result.cluster_time_ms && isOutcomeUnknown(result.error.code))) {
      // The gateway may be cut off from the partitions.
      this.#gateways.recordFailure(url);
    }
    this.#completeBatch(batch, results);
  }

  /**
   * Completes each truck's updates up to the first that is retried, and repeats the later ones with it. If one of those
   * were abandoned first, its number would cancel the earlier ones, whose retries would then succeed without applying.
   * @param {PendingUpdate[]} batch
   * @param {UpdateResult[]} results
   */
  #completeBatch(batch, results) {
    /** @type {PendingUpdate[]} */
    const retries = [];
    const retriedIds = new Set();
    let retryDelayMs = 0;
    batch.forEach((pending, index) => {
      const { error, cluster_time_ms: clusterTimeMs } = results[index];
      if (clusterTimeMs) {
        this.#clockOffsetMs = clusterTimeMs - performance.now();
      }
      pending.mayBeApplied ||= error?.code === "RESOURCE_EXHAUSTED" && mayHideAttempts();
      // Attempts with different send times could both apply.
      const isFinal = clusterTimeMs && pending.mayBeApplied && pending.firstSentAtMs !== 0;
      const delayMs = error && this.#gateways.findRetryDelayMs(error.code, pending.attemptCount, pending.deadlineMs);
      if ((delayMs === undefined || isFinal) && !retriedIds.has(pending.truckId)) {
        this.#completeUpdate(pending, results[index]);
        return;
      }
      if (!clusterTimeMs) {
        pending.mayBeApplied ||= !error || isOutcomeUnknown(error.code);
      } else if (pending.needsNumber && !isFinal) {
        setSendTime(pending, clusterTimeMs);
      }
      pending.timeoutCount += error?.code === "DEADLINE_EXCEEDED" ? 1 : 0;
      retries.push(pending);
      retriedIds.add(pending.truckId);
      retryDelayMs ||= delayMs ?? 0;
    });
    if (retries.length > 0) {
      setTimeout(() => this.#releaseTrucks(retries, retries), retryDelayMs);
    }
    const finished = batch.filter(({ truckId }) => !retriedIds.has(truckId));
    this.#releaseTrucks(finished, []);
  }

  /**
   * @param {PendingUpdate} pending
   * @param {UpdateResult} result
   */
  #completeUpdate(pending, result) {
    const { truckId } = pending;
    const { error } = result;
    this.#pendingNumbers.delete(pending.number);
    if (!error) {
      const { number = -1 } = pending.abandoned ?? pending;
      if (number >= (this.#abandonedByTruckId.get(truckId)?.number ?? Infinity)) {
        this.#abandonedByTruckId.delete(truckId);
      }
    } else if (pending.mayBeApplied || isOutcomeUnknown(error.code)) {
      if (pending.firstSentAtMs !== 0) {
        this.#abandonedByTruckId.set(truckId, pending);
      } else if (!pending.needsNumber && error.code !== "INVALID_ARGUMENT") {
        this.#abandonedTimedUpdates.addUpdate(truckId, pending.json);
      }
    }
    pending.resolve(error ? { truck_id: truckId, error: describeFinalError(error, pending) } : result);
  }

  /**
   * Lets the trucks of `sent` join a batch again.
   * @param {PendingUpdate[]} sent
   * @param {PendingUpdate[]} retries Those of `sent` that precede their trucks' other updates.
   */
  #releaseTrucks(sent, retries) {
    /** @type {Map<string, PendingUpdate[]>} */
    const retriesByTruckId = new Map(sent.map(({ truckId }) => [truckId, []]));
    retries.forEach((pending) => retriesByTruckId.get(pending.truckId)?.push(pending));
    for (const [truckId, truckRetries] of retriesByTruckId) {
      const queue = truckRetries.concat(this.#queuesByTruckId.get(truckId) ?? []);
      if (queue.length === 0) {
        this.#queuesByTruckId.delete(truckId);
      } else {
        this.#queuesByTruckId.set(truckId, queue);
        this.#readyTruckIds.add(truckId);
      }
    }
    this.#sendBatches();
  }
}

/**
 * Returns an upper bound of the length of `text` in UTF-8.
 * @param {string} text
 */
function countMaxBytes(text) {
  return text.length + 2 * (text.match(/[\u0080-\uffff]/g)?.length ?? 0);
}

/**
 * No earlier attempt may be able to apply.
 * @param {PendingUpdate} pending
 * @param {number} timeMs
 */
function setSendTime(pending, timeMs) {
  pending.firstSentAtMs = timeMs;
  pending.mayBeApplied = false;
}

/** @param {PendingUpdate} pending */
function encodeAttempt(pending) {
  const { json } = pending;
  const { needsNumber, number, firstSentAtMs } = pending.abandoned ?? pending;
  return needsNumber ? `{"update_number":${number},"first_sent_at_ms":${firstSentAtMs},${json.slice(1)}` : json;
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
