/** @import {Connection} from "../api/standing-query.js" */
/** @import {State, Store} from "../model/store.js" */
import { formatInteger } from "../model/columns.js";
import { isSameQuery } from "../model/query.js";
import { getElement, setText } from "./dom.js";

/** @type {Record<Connection, {label: string, severity: string, message: string}>} */
const DESCRIPTIONS = {
  connecting: { label: "Connecting", severity: "none", message: "" },
  live: { label: "Live", severity: "ok", message: "" },
  stale: {
    label: "Stale",
    severity: "warning",
    message: "Part of the cluster is unreachable or behind, so this answer may miss recent updates.",
  },
  delayed: {
    label: "Stale",
    severity: "warning",
    message: "The gateway has sent no answer for over 2 seconds, so this answer may miss recent updates.",
  },
  disconnected: { label: "Disconnected", severity: "error", message: "This answer is not updating. Reconnecting…" },
  rejected: { label: "Query rejected", severity: "error", message: "" },
};

/**
 * Shows whether the answer is current: the badge, the banner and the summary above the table.
 * @param {Store} store
 */
export function mountConnectionStatus(store) {
  const badge = getElement("connection", HTMLElement);
  const banner = getElement("banner", HTMLElement);
  const summary = getElement("answer-summary", HTMLElement);

  store.observeState(["connection", "error"], () => {
    const { connection, error } = store.state;
    const { label, severity, message } = DESCRIPTIONS[connection];
    badge.dataset.severity = banner.dataset.severity = severity;
    setText(badge, label);
    // A min_cut error means that the cluster at this address was replaced by one with another history.
    const advice = error?.message.includes("min_cut") ? "Reload the page to start from this cluster's state." : "";
    const details = [message, error && `${error.message} (${error.code}).`, advice].filter(Boolean).join(" ");
    banner.hidden = details === "";
    setText(banner, `${label}: ${details}`);
    getElement("dispatch", HTMLElement).classList.toggle("outdated", connection !== "live");
  });
  store.observeState(["query", "answeredQuery", "rowsById"], () => setText(summary, summarizeAnswer(store.state)));
}

/** @param {State} state */
function summarizeAnswer({ query, answeredQuery, rowsById }) {
  if (!answeredQuery) {
    return "No answer";
  }
  const { pickup, threshold } = answeredQuery;
  const count = `${formatInteger(rowsById.size)} ${rowsById.size === 1 ? "truck" : "trucks"}`;
  const prefix = isSameQuery(query, answeredQuery) ? "" : "Updating… ";
  return `${prefix}${count} for ${pickup.lat}, ${pickup.lon} at threshold ${threshold}`;
}
