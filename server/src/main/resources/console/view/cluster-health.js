/** @import {Gateway} from "../api/gateway.js" */
/** @import {Int64, NodeStatus, StatusResponse} from "../api/types.js" */
import { formatInteger } from "../model/columns.js";
import { createElement, createTable, getElement, getErrorMessage, setText } from "./dom.js";

const POLL_INTERVAL_MS = 2000;

/** The cluster view. It polls /v1/status only while it is visible. */
export class ClusterHealth {
  #gateway;
  #view = getElement("cluster", HTMLElement);
  #isPolling = false;

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.#gateway = gateway;
    setInterval(() => this.pollStatus(), POLL_INTERVAL_MS);
  }

  async pollStatus() {
    if (this.#isPolling || this.#view.hidden || document.hidden) {
      return;
    }
    this.#isPolling = true;
    let message = "";
    try {
      renderStatus(await this.#gateway.getStatus());
    } catch (error) {
      message = `The cluster's status is not updating: ${getErrorMessage(error)}`;
    }
    this.#isPolling = false;
    const banner = getElement("cluster-error", HTMLElement);
    banner.hidden = message === "";
    banner.dataset.severity = "error";
    setText(banner, message);
    this.#view.classList.toggle("outdated", message !== "");
  }
}

/** @param {StatusResponse} status */
function renderStatus(status) {
  const aliveIds = new Set(status.nodes.filter((node) => node.alive).map((node) => node.id));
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
    createCard("Trucks", formatSum(partitions.map((partition) => partition.truck_count)), true),
    createCard("Queries", formatSum(zones.map((zone) => zone.query_count)), true),
  ];
}

/** @param {StatusResponse} status */
function createNodeTable({ nodes, partitions, zones }) {
  return createTable(
    ["Node", "State", "URL", "Site", "Roles", "Replicas", "Leaders", "Zones", "Connections", "Memory (MB)"],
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
      replicas.map((id) => (aliveIds.has(id) ? id : `${id} (down)`)).join(", "),
      ...[sequence, truck_count].map(Number).map(formatInteger),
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
      ...[query_count, candidate_count, filter_count].map(Number).map(formatInteger),
    ]),
  );
}

/** @param {NodeStatus} node */
function createNodeBadge({ alive, draining }) {
  if (!alive) {
    return createBadge("Down", "error");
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

/** @param {Int64[]} values */
function formatSum(values) {
  return formatInteger(values.map(Number).reduce((sum, value) => sum + value, 0));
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
