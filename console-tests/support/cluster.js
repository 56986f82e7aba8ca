import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const LAUNCHER = fileURLToPath(new URL("../../bin/skyline", import.meta.url));

/** @param {string[]} commandArguments */
export function runSkyline(...commandArguments) {
  return promisify(execFile)(LAUNCHER, commandArguments);
}

export function createTemporaryDirectory() {
  return mkdtempSync(join(tmpdir(), "skyline-console-"));
}

/** A real cluster of three node processes on loopback. */
export class Cluster {
  #directory = createTemporaryDirectory();
  /** @type {{id: number, pid: number, url: string}[]} */
  nodes = [];

  /** The first node's gateway, which the tests open the console from. */
  get url() {
    return this.nodes[0].url;
  }

  /** Starts the nodes that are not running. */
  async startNodes() {
    await runSkyline("cluster", "start", "--data-dir", this.#directory, "--partitions", "4");
    this.nodes = JSON.parse(readFileSync(join(this.#directory, "cluster.json"), "utf8")).nodes;
  }

  async stopAndDelete() {
    await runSkyline("cluster", "stop", "--data-dir", this.#directory);
    rmSync(this.#directory, { recursive: true });
  }

  /**
   * @param {object[]} updates
   * @param {string} [url]
   * @returns {Promise<{partition: number, sequence: string}[]>}
   */
  async applyUpdates(updates, url = this.url) {
    const observed_at_ms = Date.now();
    const body = JSON.stringify({ updates: updates.map((update) => ({ observed_at_ms, ...update })) });
    for (let attempt = 1; ; attempt++) {
      const response = await (await fetch(`${url}/v1/updates`, { method: "POST", body })).json();
      /** @type {{code: string, message: string} | undefined} */
      const error = response.error ?? response.results.find((/** @type {object} */ result) => "error" in result)?.error;
      if (!error) {
        return response.results;
      }
      if (attempt === 10 || !["UNAVAILABLE", "DEADLINE_EXCEEDED"].includes(error.code)) {
        throw new Error(`POST /v1/updates failed with ${error.code}: ${error.message}`);
      }
    }
  }
}
