/** @import {ApiError, Truck} from "../skyline-client/index.js" */
/** @import {Hold} from "../api/holds.js" */
import { formatPrice } from "./columns.js";

export const HOLD_ACTIONS = /** @type {const} */ (["Accept price", "Confirm", "Retry", "Release", "Dismiss"]);

/** @typedef {(typeof HOLD_ACTIONS)[number]} HoldAction */
/** @typedef {{text: string, severity: string, actions: HoldAction[]}} HoldStatus */
/** @typedef {Pick<Truck, "price_per_mile" | "available" | "expired"> | null} TruckState Null for a removed truck. */

const PENDING_TEXTS = { holding: "Holding…", confirming: "Confirming…", releasing: "Releasing…" };

/** @type {Partial<Record<string, string>>} */
const CAUSES_BY_CODE = {
  ALREADY_EXISTS: "Someone else took this truck first. Choose another.",
  NOT_FOUND: "The truck has been removed.",
  FAILED_PRECONDITION: "The truck's price or availability has changed.",
  UNAUTHENTICATED: "The token is missing or has expired.",
  PERMISSION_DENIED: "The token does not allow this.",
  RESOURCE_EXHAUSTED: "The cluster takes no more of these requests now.",
};

/**
 * Returns why `truck` cannot be booked on the terms of `hold`, or the empty string.
 * @param {Pick<Hold, "price" | "maxPrice">} hold
 * @param {TruckState | undefined} truck
 */
export function describeConflict({ price, maxPrice }, truck) {
  if (truck === null) {
    return "The truck has been removed.";
  }
  if (truck && !truck.available) {
    return "The truck is not available.";
  }
  if (truck && maxPrice !== undefined && truck.price_per_mile > maxPrice) {
    return `The price is now ${formatPrice(truck.price_per_mile)}, above the maximum of $${maxPrice}/mi.`;
  }
  return truck && truck.price_per_mile > price ? `The price has risen to ${formatPrice(truck.price_per_mile)}.` : "";
}

/**
 * Returns what the board says about a hold, and what the user can do next.
 * @param {Hold} hold
 * @param {boolean} isPending Whether its request is in progress.
 * @param {number} nowMs
 * @param {TruckState} [truck] The result of the latest read.
 * @returns {HoldStatus}
 */
export function describeHold(hold, isPending, nowMs, truck) {
  const { state, endMs, error } = hold;
  const conflict = describeConflict(hold, truck);
  const warning = conflict || (truck?.expired ? "The truck's position has expired." : "");
  const isAcceptable = truck && !describeConflict({ ...hold, price: Infinity }, truck);
  /** @type {HoldAction[]} */
  const openActions = !conflict ? ["Confirm", "Release"] : isAcceptable ? ["Accept price", "Release"] : ["Release"];
  const cause = error ? describeError(error) : "";
  switch (state) {
    case "held": {
      const seconds = Math.floor((endMs - nowMs) / 1000);
      const timeLeft = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
      if (seconds < 0) {
        return createStatus("error", ["Dismiss"], "The hold has expired.");
      }
      return isPending
        ? createStatus("none", [], PENDING_TEXTS.confirming)
        : createStatus("warning", openActions, `Held for ${timeLeft}.`, warning, cause && `Not booked. ${cause}`);
    }
    case "booked":
      return createStatus(warning ? "warning" : "ok", ["Release"], "Booked.", warning);
    case "ended":
      return createStatus("error", ["Dismiss"], "No longer held: the hold has expired, or someone has released it.");
    case "refused":
      return createStatus(
        "error",
        ["Dismiss"],
        "Not held.",
        (error?.code === "FAILED_PRECONDITION" && warning) || cause,
      );
    default: {
      if (isPending) {
        return createStatus("none", [], PENDING_TEXTS[state]);
      }
      const text = `The truck may still be ${state === "confirming" ? "held or booked" : "held"}.`;
      return state === "confirming"
        ? createStatus("error", openActions, text, cause || "The outcome is unknown.", warning)
        : createStatus("error", state === "holding" ? ["Retry", "Release"] : ["Release"], text, cause);
    }
  }
}

/** @param {ApiError} error */
function describeError({ code, message }) {
  const hasNoResponse = ["UNKNOWN", "UNAVAILABLE", "DEADLINE_EXCEEDED"].includes(code);
  return hasNoResponse ? "The cluster did not respond." : (CAUSES_BY_CODE[code] ?? `${message}.`);
}

/**
 * @param {string} severity
 * @param {HoldAction[]} actions
 * @param {string[]} sentences Empty ones are left out.
 * @returns {HoldStatus}
 */
function createStatus(severity, actions, ...sentences) {
  return { text: sentences.filter(Boolean).join(" "), severity, actions };
}
