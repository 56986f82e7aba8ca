// Runs the console and the JavaScript client behind the configurations of deploy/proxies.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { chmodSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { SkylineClient } from "../../clients/javascript/skyline-client/index.js";
import { TIMEOUT_MS, VIEWPORT, launchBrowser, waitForTrucks, waitUntilEqual } from "../support/browser.js";
import { Cluster, createTemporaryDirectory } from "../support/cluster.js";
import { findFreePortPair } from "../support/ports.js";

const cluster = new Cluster();
const directory = createTemporaryDirectory();

before(async () => {
  // nginx's workers drop their privileges, and write request bodies here.
  chmodSync(directory, 0o755);
  await cluster.startNodes();
});

after(async () => {
  await cluster.stopAndDelete();
  rmSync(directory, { recursive: true });
});

/** @param {"nginx.conf" | "haproxy.cfg"} fileName */
async function startProxy(fileName) {
  const ports = await findFreePortPair(7800);
  const text = readFileSync(new URL(`../../deploy/proxies/${fileName}`, import.meta.url), "utf8")
    .replace(/127\.0\.0\.1:808([01])/g, (_, index) => `127.0.0.1:${ports[index]}`)
    .replace(/127\.0\.0\.1:740([0-2])\b/g, (_, index) => new URL(cluster.nodes[index].url).host);
  const path = join(directory, fileName);
  const isNginx = fileName === "nginx.conf";
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  writeFileSync(
    path,
    isNginx ? `daemon off; pid nginx.pid; events {} http { access_log off; ${paths.join(" ")}\n${text} }` : text,
  );
  const [command, ...options] = isNginx ? ["nginx", "-e", "stderr", "-p", directory, "-c"] : ["haproxy", "-db", "-f"];
  return { proxy: spawn(command, [...options, path], { stdio: "ignore" }), url: `http://127.0.0.1:${ports[0]}` };
}

for (const [index, fileName] of /** @type {const} */ (["nginx.conf", "haproxy.cfg"]).entries()) {
  test(`the console follows a client's batches of over 1 MiB through ${fileName}`, async (context) => {
    const { proxy, url } = await startProxy(fileName);
    context.after(() => proxy.kill());
    await waitUntilEqual(async () => (await fetch(`${url}/readyz`).catch(() => undefined))?.status, 200);
    const client = new SkylineClient({ urls: [url], timeoutMs: TIMEOUT_MS });
    context.after(() => client.close());
    const browser = await launchBrowser();
    context.after(() => browser.close());
    const page = await browser.newPage({ viewport: VIEWPORT });
    await page.goto(url);
    const truck = { price_per_mile: 3, rating: 4, hours_left: 8, fixes: Array(8).fill({ lat: 41.98, lon: -87.63 }) };
    const updates = Array.from({ length: 6000 }, (_, truckIndex) => ({
      ...truck,
      truck_id: `T${truckIndex}`,
      price_per_mile: truckIndex === index ? 1 : 3,
    }));

    const results = await client.applyUpdates(updates);

    assert.deepEqual(
      results.filter(({ error }) => error),
      [],
    );
    await waitForTrucks(page, [`T${index}`]);
  });
}
