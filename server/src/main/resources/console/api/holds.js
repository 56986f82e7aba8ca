/** @import {ApiError, SkylineError, TruckResponse} from "../skyline-client/index.js" */
/** @import {Gateway} from "./gateway.js" */
/** @import {TruckState} from "../model/hold-status.js" */
/** @import {Store} from "../model/store.js" */
import { describeConflict } from "../model/hold-status.js";
import { StoredList } from "../model/stored-list.js";
import { createHoldId } from "../skyline-client/index.js";
import { Poller } from "./poller.js";

export const HOLD_SECONDS = 120;

const POLL_INTERVAL_MS = 2000;

/** A probe is a write and a line of the audit log, so a truck that is still held gets at most one in this time. */
const MIN_PROBE_INTERVAL_MS = 30_000;

/** A repeated hold with these terms extends nothing and begins nothing. It succeeds only if its id holds the truck. */
const PROBE_TERMS = { ttl_seconds: 0.001, max_price_per_mile: 0 };

/** After one of these, the hold's id does not hold the truck. */
const FINAL_REFUSALS = ["ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"];

/**
 * @typedef {object} Hold
 * @property {string} id The hold_id.
 * @property {string} truckId
 * @property {number} price The price that the user accepted. A higher one refuses the hold and its confirmation.
 * @property {number} [maxPrice] The form's maximum price at the time of the hold. No higher price can be accepted.
 * @property {string} loadName Empty if the form showed no load.
 * @property {"holding" | "held" | "confirming" | "booked" | "releasing" | "refused" | "ended"} state A request of the
 *   three states in "-ing" is in progress, or has an unknown outcome.
 * @property {number} endMs Unless it is confirmed, the hold lasts at least until this time of Date.now().
 * @property {ApiError} [error] Of the last request.
 */

/**
 * Makes the requests of the store's holds, and follows their trucks. Each hold is stored before it is sent, so that a
 * reload never loses a hold_id.
 */
export class Holds {
  /** @type {Set<string>} The holds with a request in progress in this tab. */
  pendingIds = new Set();
  /** @type {Map<string, TruckState>} */
  trucksByHoldId = new Map();

  #gateway;
  /** @type {StoredList<Hold>} */
  #list;
  /** @type {Map<string, {version: number | undefined, timeMs: number}>} The truck's version at the last probe. */
  #probesByHoldId = new Map();

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#gateway = gateway;
    this.#list = new StoredList("skyline.holds", (holds) => store.updateState({ holds }));
    new Poller(POLL_INTERVAL_MS, () => {}).start(() =>
      Promise.allSettled(store.state.holds.filter(mayHoldTruck).map((hold) => this.#refreshHold(hold))),
    );
  }

  /** @param {Pick<Hold, "truckId" | "price" | "maxPrice" | "loadName">} fields */
  async holdTruck(fields) {
    /** @type {Hold} */
    const hold = { ...fields, id: createHoldId(), state: "holding", endMs: 0 };
    this.#list.addItem(hold);
    await this.#beginHold(hold, false);
  }

  /** @param {Hold} hold Its first request has an unknown outcome. */
  retryHold(hold) {
    return this.#beginHold(hold, true);
  }

  /**
   * The cluster checks the price and the availability only when a hold begins, so this reads the truck first.
   * @param {Hold} hold
   */
  async confirmHold(hold) {
    const readError = await this.#awaitOutcome(hold, this.#readTruck(hold));
    this.#list.updateItem(hold.id, { error: readError });
    if (readError || describeConflict(hold, this.trucksByHoldId.get(hold.id))) {
      return;
    }
    this.#list.updateItem(hold.id, { state: "confirming" });
    const error = await this.#awaitOutcome(hold, this.#requestHold(hold, {}));
    const failedState = error?.code === "UNKNOWN" ? "confirming" : isFinalRefusal(error) ? "ended" : hold.state;
    this.#list.updateItem(hold.id, { state: error ? failedState : "booked", error });
  }

  /**
   * Accepts the price of the latest read, and books nothing.
   * @param {Hold} hold
   */
  acceptPrice(hold) {
    this.#list.updateItem(hold.id, { price: this.trucksByHoldId.get(hold.id)?.price_per_mile ?? hold.price });
  }

  /** @param {Hold} hold */
  async releaseHold(hold) {
    this.#list.updateItem(hold.id, { state: "releasing", error: undefined });
    const error = await this.#awaitOutcome(hold, this.#requestRelease(hold));
    if (error) {
      this.#list.updateItem(hold.id, { error });
    } else {
      this.dismissHold(hold);
    }
  }

  /** @param {Hold} hold */
  dismissHold(hold) {
    this.#list.removeItem(hold.id);
    this.trucksByHoldId.delete(hold.id);
    this.#probesByHoldId.delete(hold.id);
  }

  /**
   * @param {Hold} hold
   * @param {boolean} isRetry
   */
  async #beginHold(hold, isRetry) {
    const endMs = Date.now() + 1000 * HOLD_SECONDS;
    const request = this.#requestHold(hold, { ttl_seconds: HOLD_SECONDS }).catch(async (error) => {
      if (isRetry && isFinalRefusal(error)) {
        // After a reload, the client does not know that an earlier request can still arrive.
        await this.#requestRelease(hold);
      }
      if (error.code === "FAILED_PRECONDITION") {
        // The truck's state gives the cause. Without it, the board shows a general one.
        await Promise.allSettled([this.#readTruck(hold)]);
      }
      throw error;
    });
    const error = await this.#awaitOutcome(hold, request);
    const isUnknown = isRetry ? !isFinalRefusal(error) : error?.code === "UNKNOWN";
    this.#list.updateItem(hold.id, { state: !error ? "held" : isUnknown ? "holding" : "refused", endMs, error });
  }

  /**
   * A truck does not name its hold_id. The start and the end of a hold change its version, after which a probe tells
   * whether it is still this hold's.
   * @param {Hold} hold
   */
  async #refreshHold(hold) {
    const response = await this.#readTruck(hold);
    const probe = this.#probesByHoldId.get(hold.id);
    const isDue = !probe || !response?.truck.held || performance.now() - probe.timeMs > MIN_PROBE_INTERVAL_MS;
    if (hold.state === "confirming" || !isDue || (probe && probe.version === response?.version)) {
      return;
    }
    try {
      await this.#requestHold(hold, PROBE_TERMS);
    } catch (cause) {
      const error = /** @type {SkylineError} */ (cause);
      if (isFinalRefusal(error)) {
        this.#list.updateItem(hold.id, { state: "ended" });
      } else if (error.code !== "PERMISSION_DENIED") {
        return;
      }
    }
    this.#probesByHoldId.set(hold.id, { version: response?.version, timeMs: performance.now() });
  }

  /**
   * @param {Hold} hold
   * @returns {Promise<TruckResponse | undefined>}
   */
  async #readTruck({ id, truckId }) {
    const response = await this.#gateway.client.getTruck(truckId);
    this.trucksByHoldId.set(id, response?.truck ?? null);
    return response;
  }

  /**
   * @param {Hold} hold
   * @param {Partial<typeof PROBE_TERMS>} terms
   */
  #requestHold({ id, truckId, price }, terms) {
    return this.#gateway.client.holdTruck({ truck_id: truckId, hold_id: id, max_price_per_mile: price, ...terms });
  }

  /** @param {Hold} hold */
  #requestRelease({ id, truckId }) {
    return this.#gateway.client.releaseHold({ truck_id: truckId, hold_id: id });
  }

  /**
   * Returns the failure of `request`, if any.
   * @param {Hold} hold
   * @param {Promise<unknown>} request
   */
  async #awaitOutcome(hold, request) {
    this.pendingIds.add(hold.id);
    const error = await request.then(
      () => undefined,
      (/** @type {SkylineError} */ { code, message }) => ({ code, message }),
    );
    this.pendingIds.delete(hold.id);
    return error;
  }
}

/** @param {Hold} hold */
function mayHoldTruck({ state, endMs }) {
  return state === "booked" || state === "confirming" || (state === "held" && Date.now() < endMs);
}

/** @param {ApiError | undefined} error */
function isFinalRefusal(error) {
  return FINAL_REFUSALS.includes(error?.code ?? "");
}
