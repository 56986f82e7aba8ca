// Run by bin/test-clients, which copies the tutorial here.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";
import { NODES, readToken } from "./support.js";

/** @param {string} language */
function joinBlocks(language) {
  const blocks = readFileSync("tutorial.md", "utf8").matchAll(new RegExp(`^\`{3}${language}\n([^]*?)^\`{3}$`, "gm"));
  return [...blocks].map(([, text]) => text).join("");
}

test("the tutorial's program prints what the tutorial shows", async () => {
  writeFileSync("dispatcher.mjs", joinBlocks("js"));

  const { stdout } = await promisify(execFile)(process.execPath, ["--experimental-websocket", "dispatcher.mjs"], {
    env: { ...process.env, SKYLINE_URL: NODES[0].url, SKYLINE_TOKEN: readToken("write") },
    timeout: 180_000,
  });

  assert.match(stdout, /^Stored/);
  assert.equal(stdout, joinBlocks("text"));
});
