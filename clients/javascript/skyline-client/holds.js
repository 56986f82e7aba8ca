/** @import {Gateways} from "./gateways.js" */
/** @import {HoldRequest, HoldResponse} from "./messages.js" */
import { SkylineError, isOutcomeUnknown } from "./errors.js";

/** Far below the hour for which a truck remembers an ended `hold_id`. */
const MAX_RETRY_DURATION_MS = 600_000;

/** After these refusals, an attempt that is still on its way could begin the hold. */
const REVERSIBLE_REFUSALS = ["ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"];

/** Returns a new random `hold_id`. Unlike `crypto.randomUUID`, this also works in a page without TLS. */
export function createHoldId() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Rejects with a refusal only if no attempt can hold the truck any more.
 * @param {Gateways} gateways
 * @param {HoldRequest} request
 * @returns {Promise<HoldResponse>}
 */
export async function holdTruck(gateways, request) {
  const startMs = performance.now();
  // The monotonic clock can stop in a suspension, after which the cluster may have forgotten the id.
  const systemStartMs = Date.now();
  let hasUnknownOutcome = false;
  try {
    return await gateways.callWithRetries("/v1/holds", request, ({ code }) => {
      hasUnknownOutcome ||= isOutcomeUnknown(code);
      return Math.max(performance.now() - startMs, Date.now() - systemStartMs) < MAX_RETRY_DURATION_MS;
    });
  } catch (cause) {
    const { code, message } = /** @type {SkylineError} */ (cause);
    if (!hasUnknownOutcome && !isOutcomeUnknown(code)) {
      throw cause;
    }
    const isReleased =
      REVERSIBLE_REFUSALS.includes(code) &&
      (await releaseHold(gateways, request).then(
        () => true,
        () => false,
      ));
    const description = `hold_id "${request.hold_id}" may hold the truck, so repeat or release it: ${code}: ${message}`;
    throw isReleased ? cause : new SkylineError("UNKNOWN", description, { cause });
  }
}

/**
 * @param {Gateways} gateways
 * @param {Pick<HoldRequest, "truck_id" | "hold_id">} hold
 * @returns {Promise<HoldResponse>}
 */
export function releaseHold(gateways, { truck_id, hold_id }) {
  return gateways.callWithRetries("/v1/holds/release", { truck_id, hold_id });
}
