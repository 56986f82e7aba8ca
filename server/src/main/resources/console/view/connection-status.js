/** @import {Query} from "../skyline-client/index.js" */
/** @import {Answer} from "../model/answer.js" */
/** @import {Gateway} from "../api/gateway.js" */
/** @import {State, Store} from "../model/store.js" */
import { Poller } from "../api/poller.js";
import { formatAge, formatInteger, formatTruckCount } from "../model/columns.js";
import { isSameQuery } from "../model/query.js";
import { getElement, setText } from "./dom.js";

const AGE_REFRESH_INTERVAL_MS = 250;
const MAX_LIVE_AGE_MS = 2000;
/** A browser may run these and animation frames ahead of timers and of the worker's messages. */
const REPEATED_INPUT_EVENTS = ["keydown", "pointermove", "wheel"];
const CUT_OFF_POLL_INTERVAL_MS = 2000;

const DESCRIPTIONS = {
  connecting: { label: "Connecting", severity: "none", message: "" },
  live: { label: "Live", severity: "ok", message: "" },
  moving: { label: "Updating", severity: "none", message: "" },
  editing: { label: "Not applied", severity: "warning", message: "" },
  invalid: { label: "Invalid query", severity: "error", message: "" },
  stale: {
    label: "Stale",
    severity: "warning",
    message: "Part of the cluster is unreachable or behind, so this answer may miss recent updates.",
  },
  delayed: {
    label: "Stale",
    severity: "warning",
    message:
      "The latest answer left the gateway over 2 seconds ago. The network or this browser is slow, or the gateway is silent.",
  },
  disconnected: { label: "Disconnected", severity: "error", message: "This answer is not updating. Reconnecting…" },
  unavailable: {
    label: "Cluster unavailable",
    severity: "error",
    message: "The gateway responds, but too many other nodes are down or unreachable. The Cluster view names them.",
  },
  unauthenticated: {
    label: "Token required",
    severity: "error",
    message: "This gateway shows nothing without a valid token.",
  },
  ended: { label: "Query rejected", severity: "error", message: "" },
};

/**
 * Shows whether the answer is current: the badge, its age, the banner and the summary above the table.
 * @param {Store} store
 * @param {Gateway} gateway
 */
export function mountConnectionStatus(store, gateway) {
  const badge = getElement("connection", HTMLElement);
  const banner = getElement("banner", HTMLElement);
  const summary = getElement("answer-summary", HTMLElement);
  /** @type {Poller<boolean>} */
  const cutOffPoller = new Poller(CUT_OFF_POLL_INTERVAL_MS, showStatus);
  let isPolling = false;

  function showStatus() {
    const { error, formError } = store.state;
    const status = cutOffPoller.result && !cutOffPoller.isOverdue ? "unavailable" : selectStatus(store.state);
    const { label, severity, message } = DESCRIPTIONS[status];
    badge.dataset.severity = banner.dataset.severity = severity;
    setText(badge, label);
    // The cluster at this address was replaced by one with another history or another number of partitions.
    const isReplaced = error?.code === "OUT_OF_RANGE" || /^(resume\.|min_cut )/.test(error?.message ?? "");
    const advice = isReplaced ? "Another cluster has this address now. Reload the page to start from its state." : "";
    const cause =
      error && status !== "unauthenticated" && status !== "unavailable" && `${error.message} (${error.code}).`;
    const details = [formError, message, cause, advice].filter(Boolean).join(" ");
    banner.hidden = details === "";
    setText(banner, `${label}: ${details}`);
    setText(getElement("query-error", HTMLElement), formError && `Not applied. ${formError}`);
    getElement("dispatch", HTMLElement).classList.toggle("outdated", status !== "live");
  }

  store.observeState(["connection", "error", "formError", "isEditing", "query", "answeredQuery"], () => {
    // A gateway that cannot open the query sends nothing, like one that has stopped.
    const isSilent = selectStatus(store.state) === "connecting" || store.state.error?.code === "DEADLINE_EXCEEDED";
    if (!isSilent) {
      cutOffPoller.stop();
    } else if (!isPolling) {
      cutOffPoller.start(() => gateway.isCutOff(), CUT_OFF_POLL_INTERVAL_MS);
    }
    isPolling = isSilent;
    showStatus();
  });
  store.observeState(["query", "answeredQuery", "rowsById", "totalCount", "isEditing"], () =>
    setText(summary, summarizeAnswer(store.state)),
  );

  function showAge() {
    const ageMs = performance.now() - store.state.freshAtMs;
    setText(getElement("answer-age", HTMLElement), isFinite(ageMs) ? `Answer as of ${formatAge(ageMs)} ago` : "");
    showStatus();
  }

  store.observeState(["freshAtMs"], showAge);
  setInterval(showAge, AGE_REFRESH_INTERVAL_MS);
  for (const type of REPEATED_INPUT_EVENTS) {
    addEventListener(type, showAge, { capture: true, passive: true });
  }
}

/**
 * Returns the badge of a load's answer.
 * @param {Query} query
 * @param {Answer} answer
 */
export function describeAnswer(query, answer) {
  const status = selectStatus({ ...answer, query, formError: "", isEditing: false });
  return { ...DESCRIPTIONS[status], isLive: status === "live" };
}

/**
 * @param {Answer & Pick<State, "query" | "formError" | "isEditing">} state
 * @returns {keyof typeof DESCRIPTIONS}
 */
function selectStatus({ connection, error, formError, isEditing, query, answeredQuery, freshAtMs }) {
  if (formError) {
    return "invalid";
  }
  if (connection !== "live") {
    return error?.code === "UNAUTHENTICATED" ? "unauthenticated" : connection;
  }
  if (answeredQuery && performance.now() - freshAtMs > MAX_LIVE_AGE_MS) {
    return "delayed";
  }
  if (isEditing) {
    return "editing";
  }
  return isSameQuery(query, answeredQuery) ? "live" : "moving";
}

/** @param {State} state */
function summarizeAnswer({ query, answeredQuery, rowsById, totalCount, isEditing }) {
  if (isEditing) {
    return "Press Enter to apply the form";
  }
  if (!answeredQuery) {
    return "No answer";
  }
  const { pickup, threshold } = answeredQuery;
  const count = `${rowsById.size < totalCount ? `Best ${formatInteger(rowsById.size)} of ` : ""}${formatTruckCount(totalCount)}`;
  const prefix = isSameQuery(query, answeredQuery) ? "" : "Updating… ";
  return `${prefix}${count} for ${pickup.lat}, ${pickup.lon} at threshold ${threshold}`;
}
