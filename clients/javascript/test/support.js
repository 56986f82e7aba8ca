// Describes the cluster that bin/test-clients has started.
/** @import {ClientOptions, Update} from "@dellwyn/skyline-client" */
import { readFileSync } from "node:fs";
import { SkylineClient } from "@dellwyn/skyline-client";

/** @param {string} path */
export function readTestFile(path) {
  return readFileSync(`${process.env.SKYLINE_TEST_DIRECTORY}/${path}`, "utf8");
}

/** @type {{pid: number, url: string}[]} */
export const NODES = JSON.parse(readTestFile("cluster/cluster.json")).nodes;
export const PICKUP = { lat: 41.88, lon: -87.63 };

/** @param {"dispatcher" | "read" | "write"} role */
export function readToken(role) {
  return readTestFile(`security/${role}.token`).trim();
}

/** @param {Partial<ClientOptions>} [options] */
export function createClient(options) {
  return new SkylineClient({
    // A client that leaves a slow gateway repeats its calls, which changes their results.
    urls: [NODES[0].url],
    token: readToken("write"),
    timeoutMs: 90_000,
    ...options,
  });
}

/**
 * Each test has its own equipment, and so its own fleet.
 * @param {string} equipment
 * @param {string} name
 * @param {Partial<Update>} [fields]
 * @returns {Update}
 */
export function createTruck(equipment, name, fields) {
  return {
    truck_id: `${equipment}/${name}`,
    equipment,
    price_per_mile: 2,
    rating: 4,
    hours_left: 8,
    fixes: [PICKUP],
    ...fields,
  };
}

/**
 * @param {import("node:test").TestContext} context
 * @param {string} userAgent
 */
export function imitateUserAgent(context, userAgent) {
  const descriptor = Object.getOwnPropertyDescriptor(globalThis, "navigator") ?? { value: undefined };
  Object.defineProperty(globalThis, "navigator", { value: { userAgent }, configurable: true });
  context.after(() => Object.defineProperty(globalThis, "navigator", descriptor));
}
