/** @import {Update} from "../../clients/javascript/skyline-client/index.js" */
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { SkylineClient } from "../../clients/javascript/skyline-client/index.js";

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
  /** @type {SkylineClient | undefined} */
  #client;

  /** The first node's gateway, which the tests open the console from. */
  get url() {
    return this.nodes[0].url;
  }

  /**
   * Starts the nodes that are not running.
   * @param {object} [settings] Node settings for a new cluster.
   * @param {number} [partitionCount]
   */
  async startNodes(settings = {}, partitionCount = 4) {
    const env = { ...process.env, SKYLINE_NODE_SETTINGS: JSON.stringify(settings) };
    await promisify(execFile)(
      LAUNCHER,
      ["cluster", "start", "--data-dir", this.#directory, "--partitions", String(partitionCount)],
      {
        env,
      },
    );
    this.nodes = JSON.parse(readFileSync(join(this.#directory, "cluster.json"), "utf8")).nodes;
  }

  async stopAndDelete() {
    await runSkyline("cluster", "stop", "--data-dir", this.#directory);
    rmSync(this.#directory, { recursive: true });
  }

  /** @param {Update[]} updates */
  async applyUpdates(updates) {
    this.#client ??= new SkylineClient({ urls: this.nodes.map(({ url }) => url), timeoutMs: 90_000 });
    const error = (await this.#client.applyUpdates(updates)).find((result) => result.error)?.error;
    if (error) {
      throw new Error(`an update failed with ${error.code}: ${error.message}`);
    }
  }
}
