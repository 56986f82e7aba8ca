import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { BROWSER_NAMES, TIMEOUT_MS, launchBrowser, waitForText, waitUntilEqual } from "../support/browser.js";
import { LAUNCHER, createTemporaryDirectory, runSkyline } from "../support/cluster.js";
import { findFreePortPair } from "../support/ports.js";

test("asks for a token when the gateway requires one, and says that the cluster is empty", async (context) => {
  const directory = createTemporaryDirectory();
  await runSkyline("credentials", "--dir", join(directory, "security"));
  const [public_address, peer_address] = (await findFreePortPair(7700)).map((port) => `127.0.0.1:${port}`);
  const config = { node_id: 1, data_dir: "data", security_dir: "security", partition_count: 1, heap_mb: 512 };
  writeFileSync(join(directory, "node.json"), JSON.stringify({ ...config, public_address, peer_address }));
  const node = spawn(LAUNCHER, ["node", "--config", join(directory, "node.json")], { stdio: "ignore" });
  const exit = once(node, "exit");
  context.after(async () => {
    node.kill("SIGKILL");
    await exit;
    rmSync(directory, { recursive: true });
  });

  await runSkyline("init", "--config", join(directory, "node.json"));

  const token = readFileSync(join(directory, "security", "read.token"), "utf8");
  const monitorToken = readFileSync(join(directory, "security", "monitor.token"), "utf8");
  for (const browserName of BROWSER_NAMES) {
    const browser = await launchBrowser(browserName);
    await context
      .test(browserName, () => logIn(browser, `https://${public_address}`, token, monitorToken))
      .finally(() => browser.close());
  }
});

/**
 * @param {import("playwright-core").Browser} browser
 * @param {string} url
 * @param {string} readToken
 * @param {string} monitorToken
 */
async function logIn(browser, url, readToken, monitorToken) {
  // The browser does not know the certificate authority that this test has just created.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(TIMEOUT_MS);
  await waitUntilEqual(() => page.request.get(`${url}/readyz`).then((response) => response.ok(), String), true);
  await page.goto(url);

  /** @param {string} token */
  async function enterToken(token) {
    await page.fill("#token", token);
    await page.keyboard.press("Enter");
  }

  await waitForText(page, "#banner", /^Token required: /);
  await page.press("#token", "Escape");
  await page.click("#enter-token");
  await enterToken("two words");
  await waitForText(page, "#token-error", /must have only ASCII letters/);
  // In Firefox, page.fill takes a minute for a value of this length.
  await page.locator("#token").evaluate((input) => void Object.assign(input, { value: "x".repeat(17_000) }));
  await page.keyboard.press("Enter");
  await waitForText(page, "#token-error", /has 17000 characters/);
  await enterToken("unknown");
  await waitForText(page, "#token-error", /the token is unknown/);
  await enterToken(monitorToken);
  await waitForText(page, "#token-error", /requires query/);
  await enterToken(readToken);
  await waitForText(page, "#connection", /^Live$/);
  await page.reload();
  await waitForText(page, "#connection", /^Live$/);
  await waitForText(page, "#empty-answer", /^The cluster has no trucks/);
  await page.click("#cluster-tab");
  await waitForText(page, "#cluster-summary", /Nodes up1 of 1/);
}
