/** @import {Gateway} from "../api/gateway.js" */
/** @import {NodeStatus, StatusResponse} from "../skyline-client/index.js" */
import { Poller } from "../api/poller.js";
import { formatAge, formatInteger } from "../model/columns.js";
import { createElement, createTable, getElement, setText } from "./dom.js";

const POLL_INTERVAL_MS = 2000;
const UNKNOWN = "Unknown";

/** The cluster view. It polls /v1/status only while it is visible. */
export class ClusterHealth {
  #gateway;
  /** @type {Poller<StatusResponse>} */
  #poller = new Poller(POLL_INTERVAL_MS, () => this.#render());
  /** @type {StatusResponse | undefined} */
  #shownStatus;

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.#gateway = gateway;
  }

  /** @param {boolean} isVisible */
  setVisible(isVisible) {
    if (isVisible) {
      this.#poller.start(() => this.#gateway.client.getStatus());
      this.#render();
    } else {
      this.#poller.stop();
    }
  }

  #render() {
    const { result, error, ageMs, isOverdue } = this.#poller;
    if (result && result !== this.#shownStatus) {
      this.#shownStatus = result;
      renderStatus(result);
    }
    const banner = getElement("cluster-error", HTMLElement);
    banner.hidden = !error && !(result && isOverdue);
    banner.dataset.severity = "error";
    setText(banner, `The cluster's status is not updating: ${error?.message ?? "the gateway has not responded"}.`);
    setText(
      getElement("cluster-age", HTMLElement),
      result ? `Status as of ${formatAge(ageMs)} ago` : "Waiting for the status…",
    );
    getElement("cluster", HTMLElement).classList.toggle("outdated", isOverdue);
  }
}

/** @param {StatusResponse} status */
function renderStatus(status) {
  const aliveIds = new Set(status.nodes.filter((node) => node.alive).map((node) => node.id));
  const problemList = getElement("cluster-problems", HTMLElement);
  problemList.replaceChildren(...status.problems.map((problem) => createElement("li", {}, problem)));
  problemList.hidden = status.problems.length === 0;
  getElement("cluster-summary", HTMLElement).replaceChildren(...createSummary(status, aliveIds));
  getElement("node-table", HTMLElement).replaceChildren(createNodeTable(status));
  getElement("partition-table", HTMLElement).replaceChildren(createPartitionTable(status, aliveIds));
  getElement("zone-table", HTMLElement).replaceChildren(createZoneTable(status));
}

/**
 * @param {StatusResponse} status
 * @param {Set<number>} aliveIds
 */
function createSummary({ nodes, partitions, zones, control_leader }, aliveIds) {
  const leaderCount = partitions.filter(({ leader }) => leader !== undefined).length;
  const replicatedCount = partitions.filter(({ replicas }) => replicas.every((id) => aliveIds.has(id))).length;
  return [
    createRatioCard("Nodes up", aliveIds.size, nodes.length),
    createRatioCard("Partitions with a leader", leaderCount, partitions.length),
    createRatioCard("Fully replicated", replicatedCount, partitions.length),
    createCard(
      "Control leader",
      control_leader === undefined ? "None" : `Node ${control_leader}`,
      control_leader !== undefined,
    ),
    createSumCard(
      "Trucks",
      partitions.map((partition) => partition.truck_count),
    ),
    createSumCard(
      "Queries",
      zones.map((zone) => zone.query_count),
    ),
  ];
}

/** @param {StatusResponse} status */
function createNodeTable({ nodes, partitions, zones }) {
  return createTable(
    [
      "Node",
      "State",
      "URL",
      "Site",
      "Roles",
      "Replicas",
      "Leaders",
      "Zones",
      "Connections",
      "Memory (MB)",
      "Report age",
    ],
    nodes.map((node) => [
      String(node.id),
      createNodeBadge(node),
      node.url || "–",
      node.site || "–",
      node.roles.join(", "),
      formatInteger(partitions.filter(({ replicas }) => replicas.includes(node.id)).length),
      formatInteger(partitions.filter(({ leader }) => leader === node.id).length),
      formatInteger(zones.filter(({ coordinator }) => coordinator === node.id).length),
      formatMetric(node, "skyline_gateway_connections", 1),
      formatMetric(node, "skyline_process_rss_bytes", 1e6),
      node.report_age_ms === undefined ? "–" : formatAge(node.report_age_ms),
    ]),
  );
}

/**
 * @param {StatusResponse} status
 * @param {Set<number>} aliveIds
 */
function createPartitionTable({ partitions }, aliveIds) {
  return createTable(
    ["Partition", "Leader", "Replicas", "Sequence", "Trucks"],
    partitions.map(({ partition, leader, replicas, sequence, truck_count }) => [
      String(partition),
      leader === undefined ? createBadge("None", "error") : String(leader),
      replicas.map((id) => (aliveIds.has(id) ? id : `${id} (unreachable)`)).join(", "),
      ...[sequence, truck_count].map(formatCount),
    ]),
  );
}

/** @param {StatusResponse} status */
function createZoneTable({ zones }) {
  return createTable(
    ["Zone", "Coordinator", "Queries", "Candidates", "Filters"],
    zones.map(({ zone, coordinator, query_count, candidate_count, filter_count }) => [
      zone,
      String(coordinator),
      ...[query_count, candidate_count, filter_count].map(formatCount),
    ]),
  );
}

/** @param {NodeStatus} node */
function createNodeBadge({ alive, draining }) {
  if (!alive) {
    return createBadge("Unreachable", "error");
  }
  return draining ? createBadge("Draining", "warning") : createBadge("Up", "ok");
}

/**
 * @param {string} text
 * @param {string} severity
 */
function createBadge(text, severity) {
  return createElement("span", { class: "badge", "data-severity": severity }, text);
}

/**
 * @param {string} title
 * @param {number} count
 * @param {number} totalCount
 */
function createRatioCard(title, count, totalCount) {
  return createCard(title, `${count} of ${totalCount}`, count === totalCount);
}

/**
 * @param {string} title
 * @param {string} value
 * @param {boolean} isHealthy
 */
function createCard(title, value, isHealthy) {
  const attributes = { class: "panel", "data-severity": isHealthy ? "none" : "error" };
  return createElement("div", attributes, createElement("dt", {}, title), createElement("dd", {}, value));
}

/**
 * @param {string} title
 * @param {(number | undefined)[]} counts
 */
function createSumCard(title, counts) {
  const sum = counts.filter((count) => count !== undefined).reduce((total, count) => total + count, 0);
  return counts.includes(undefined)
    ? createCard(title, sum === 0 ? UNKNOWN : `At least ${formatInteger(sum)}`, false)
    : createCard(title, formatInteger(sum), true);
}

/** @param {number | undefined} count */
function formatCount(count) {
  return count === undefined ? UNKNOWN : formatInteger(count);
}

/**
 * @param {NodeStatus} node
 * @param {string} name
 * @param {number} divisor
 */
function formatMetric(node, name, divisor) {
  const value = node.alive ? node.metrics[name] : undefined;
  return value === undefined ? "–" : formatInteger(value / divisor);
}
