/** @import {Hold} from "../api/holds.js" */

/** @typedef {{text: string, severity: string, actions: ("Confirm" | "Release" | "Dismiss")[]}} HoldStatus */

const PENDING_TEXTS = { holding: "Holding…", confirming: "Confirming…", releasing: "Releasing…" };

/**
 * Returns what the board says about a hold, and what the user can do next.
 * @param {Hold} hold
 * @param {boolean} isPending Whether its request is in progress.
 * @param {number} nowMs
 * @returns {HoldStatus}
 */
export function describeHold({ state, endMs, error }, isPending, nowMs) {
  const cause = error ? ` ${error.message} (${error.code}).` : "";
  switch (state) {
    case "held": {
      const seconds = Math.floor((endMs - nowMs) / 1000);
      const timeLeft = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
      return seconds < 0
        ? { text: "The hold has expired.", severity: "error", actions: ["Dismiss"] }
        : { text: `Held for ${timeLeft}.${cause}`, severity: "warning", actions: ["Confirm", "Release"] };
    }
    case "booked":
      return { text: "Booked.", severity: "ok", actions: ["Release"] };
    case "refused": {
      const isLost = error?.code === "ALREADY_EXISTS";
      const text = isLost ? "Not held: someone else took this truck first. Choose another." : `Not held:${cause}`;
      return { text, severity: "error", actions: ["Dismiss"] };
    }
    default:
      return isPending
        ? { text: PENDING_TEXTS[state], severity: "none", actions: [] }
        : {
            text: `The truck may still be ${state === "confirming" ? "held or booked" : "held"}: the last request has no known outcome.${cause}`,
            severity: "error",
            actions: state === "confirming" ? ["Confirm", "Release"] : ["Release"],
          };
  }
}
