/** @import {SkylineError} from "../skyline-client/index.js" */
/** @import {Gateway} from "./gateway.js" */
/** @import {Store} from "../model/store.js" */
import { StoredList } from "../model/stored-list.js";
import { createHoldId } from "../skyline-client/index.js";

export const HOLD_SECONDS = 120;

/** After one of these, the hold's id does not hold the truck. */
const FINAL_REFUSALS = ["ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"];

/**
 * @typedef {object} Hold
 * @property {string} id The hold_id.
 * @property {string} truckId
 * @property {number} price The price that the user saw. A higher one refuses the hold.
 * @property {string} loadName Empty if no load was selected.
 * @property {"holding" | "held" | "confirming" | "booked" | "releasing" | "refused"} state A request of the three
 *   states in "-ing" is in progress, or has an unknown outcome.
 * @property {number} endMs Unless it is confirmed, the hold lasts at least until this time of Date.now().
 * @property {{code: string, message: string}} [error] Of the last request.
 */

/** Makes the requests of the store's holds. Each is stored before it is sent, so that a reload never loses a hold_id. */
export class Holds {
  /** @type {Set<string>} The holds with a request in progress in this tab. */
  pendingIds = new Set();

  #gateway;
  /** @type {StoredList<Hold>} */
  #list;

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#gateway = gateway;
    this.#list = new StoredList("skyline.holds", (holds) => store.updateState({ holds }));
  }

  /** @param {Pick<Hold, "truckId" | "price" | "loadName">} fields */
  async holdTruck(fields) {
    /** @type {Hold} */
    const hold = { ...fields, id: createHoldId(), state: "holding", endMs: Date.now() + 1000 * HOLD_SECONDS };
    this.#list.addItem(hold);
    const error = await this.#awaitOutcome(hold, this.#requestHold(hold, HOLD_SECONDS));
    this.#list.updateItem(hold.id, {
      state: !error ? "held" : error.code === "UNKNOWN" ? "holding" : "refused",
      error,
    });
  }

  /** @param {Hold} hold */
  async confirmHold(hold) {
    this.#list.updateItem(hold.id, { state: "confirming", error: undefined });
    const error = await this.#awaitOutcome(hold, this.#requestHold(hold, undefined));
    const failedState =
      error?.code === "UNKNOWN" ? "confirming" : FINAL_REFUSALS.includes(error?.code ?? "") ? "refused" : hold.state;
    this.#list.updateItem(hold.id, { state: error ? failedState : "booked", error });
  }

  /** @param {Hold} hold */
  async releaseHold(hold) {
    this.#list.updateItem(hold.id, { state: "releasing", error: undefined });
    const error = await this.#awaitOutcome(
      hold,
      this.#gateway.client.releaseHold({ truck_id: hold.truckId, hold_id: hold.id }),
    );
    if (error) {
      this.#list.updateItem(hold.id, { error });
    } else {
      this.dismissHold(hold);
    }
  }

  /** @param {Hold} hold */
  dismissHold(hold) {
    this.#list.removeItem(hold.id);
  }

  /**
   * @param {Hold} hold
   * @param {number | undefined} ttl_seconds
   */
  #requestHold({ id, truckId, price }, ttl_seconds) {
    return this.#gateway.client.holdTruck({ truck_id: truckId, hold_id: id, max_price_per_mile: price, ttl_seconds });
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
