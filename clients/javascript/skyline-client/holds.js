/** @import {Gateways} from "./gateways.js" */
/** @import {HoldRequest, HoldResponse} from "./messages.js" */
import { SkylineError, isOutcomeUnknown, mayHideAttempts } from "./errors.js";
import { ExpiringMap } from "./expiring-map.js";

/** Far below the hour for which a truck remembers an ended `hold_id`. */
const MAX_RETRY_DURATION_MS = 600_000;

/** An id stays unsettled for as long as a release would fence it. */
const UNSETTLED_RETENTION_MS = 3_600_000;

/** After these refusals, an attempt that is still on its way could begin the hold. */
const REVERSIBLE_REFUSALS = ["ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"];

/** Returns a new random `hold_id`. Unlike `crypto.randomUUID`, this also works in a page without TLS. */
export function createHoldId() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** The holds of one client. */
export class Holds {
  #gateways;
  /** @type {ExpiringMap<true>} The holds that an attempt with an unknown outcome could still begin. */
  #unsettled = new ExpiringMap(UNSETTLED_RETENTION_MS);
  /**
   * @type {ExpiringMap<true>} Those that this client has begun to release after a refusal. That request could end a later
   *   hold of the id.
   */
  #releasing = new ExpiringMap(UNSETTLED_RETENTION_MS);

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * Rejects with a refusal only if no attempt of this or an earlier call can hold the truck any more.
   * @param {HoldRequest} request
   * @returns {Promise<HoldResponse>}
   */
  async holdTruck(request) {
    const { truck_id, hold_id } = request;
    const key = createKey(request);
    const startMs = performance.now();
    // The monotonic clock can stop in a suspension, after which the cluster may have forgotten the id.
    const systemStartMs = Date.now();
    let hasUnknownOutcome = false;
    try {
      if (this.#releasing.get(key)) {
        await this.releaseHold({ truck_id, hold_id });
      }
      const response = await this.#gateways.callWithRetries("/v1/holds", request, ({ code }) => {
        hasUnknownOutcome ||= isOutcomeUnknown(code);
        return Math.max(performance.now() - startMs, Date.now() - systemStartMs) < MAX_RETRY_DURATION_MS;
      });
      this.#unsettled.delete(key);
      return response;
    } catch (cause) {
      const { code, message } = /** @type {SkylineError} */ (cause);
      hasUnknownOutcome ||= mayHideAttempts() && [...REVERSIBLE_REFUSALS, "RESOURCE_EXHAUSTED"].includes(code);
      if (!this.#unsettled.get(key) && !hasUnknownOutcome && !isOutcomeUnknown(code)) {
        throw cause;
      }
      this.#unsettled.set(key, true);
      if (REVERSIBLE_REFUSALS.includes(code)) {
        this.#releasing.set(key, true);
        await Promise.allSettled([this.releaseHold({ truck_id, hold_id })]);
      }
      const advice = this.#releasing.get(key) ? "release it and draw a new one" : "repeat or release it";
      const description = `hold_id "${hold_id}" may hold the truck, so ${advice}: ${code}: ${message}`;
      throw this.#unsettled.get(key) ? new SkylineError("UNKNOWN", description, { cause }) : cause;
    }
  }

  /**
   * @param {Pick<HoldRequest, "truck_id" | "hold_id">} hold
   * @returns {Promise<HoldResponse>}
   */
  async releaseHold({ truck_id, hold_id }) {
    const response = await this.#gateways.callWithRetries("/v1/holds/release", { truck_id, hold_id });
    const key = createKey({ truck_id, hold_id });
    this.#unsettled.delete(key);
    this.#releasing.delete(key);
    return response;
  }
}

/** @param {Pick<HoldRequest, "truck_id" | "hold_id">} hold */
function createKey({ truck_id, hold_id }) {
  return JSON.stringify([truck_id, hold_id]);
}
