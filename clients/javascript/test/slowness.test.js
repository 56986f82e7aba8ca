// Runs the client against scripted gateways on loopback. Its timeouts are an hour, so only a comparison makes it leave one.
/** @import {AddressInfo} from "node:net" */
/** @import {TestContext} from "node:test" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";
import { SkylineClient } from "@dellwyn/skyline-client";

const QUERY = { pickup: { lat: 1, lon: 2 }, threshold: 0.3 };
const HOUR_MS = 3_600_000;

/**
 * The first gateway that the client uses responds after `getFirstDelayMs`, and the others after `otherDelayMs`.
 * @param {TestContext} context
 * @param {number} gatewayCount
 * @param {() => number} getFirstDelayMs
 */
async function startGateways(context, gatewayCount, getFirstDelayMs, otherDelayMs = 0) {
  /** @type {string[]} The gateway of each request and socket, without probes. */
  const usedHosts = [];
  const urls = [];
  for (let index = 0; index < gatewayCount; index++) {
    const server = createServer(async (request, response) => {
      const host = String(request.headers.host);
      const isProbe = request.url === "/reachz";
      usedHosts.push(...(isProbe ? [] : [host]));
      const delayMs = host === usedHosts[0] ? getFirstDelayMs() : otherDelayMs;
      // A slow gateway needs several of its short runs for a request.
      await sleepFor(isProbe ? delayMs : 6 * delayMs, undefined, { ref: false });
      response.end(isProbe ? "complete\n" : '{"results": [{"truck_id": "T", "applied": true}]}');
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    urls.push(`http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`);
  }

  /** Answers a subscribe, and then falls silent. */
  class SilentSocket {
    onopen = () => {};
    /** @type {(event: {data: string}) => void} */
    onmessage = () => {};

    /** @param {string} url */
    constructor(url) {
      usedHosts.push(new URL(url).host);
      setTimeout(() => this.onopen?.());
    }

    /** @param {string} json */
    send(json) {
      const { subscribe } = JSON.parse(json);
      const answers = [{ query_id: subscribe?.query_id, revision: 1, reset: true, upserts: [], removals: [] }];
      const data = JSON.stringify({ cut: [7], stale: false, sent_at_ms: performance.now(), answers });
      setTimeout(() => subscribe && this.onmessage?.({ data }));
    }

    close() {}
  }

  const WebSocket = /** @type {any} */ (SilentSocket);
  const client = new SkylineClient({ urls, timeoutMs: HOUR_MS, attemptTimeoutMs: HOUR_MS, WebSocket });
  context.after(() => client.close());
  return { client, usedHosts };
}

/** @param {string[]} usedHosts */
async function waitForSecondUse(usedHosts) {
  while (usedHosts.length < 2) {
    await sleepFor(20);
  }
}

for (const [name, delayMs] of Object.entries({ silent: HOUR_MS, slow: 400 })) {
  test(`an update leaves a ${name} gateway`, { timeout: 60_000 }, async (context) => {
    const { client, usedHosts } = await startGateways(context, 3, () => delayMs);
    while (new Set(usedHosts).size < 2) {
      assert.equal((await client.submitUpdate({ truck_id: "T", rating: 4, observed_at_ms: 1 })).applied, true);
    }
  });

  test(`a query leaves a ${name} gateway`, { timeout: 60_000 }, async (context) => {
    const { client, usedHosts } = await startGateways(context, 3, () => delayMs);
    client.subscribe(QUERY);
    await waitForSecondUse(usedHosts);
    assert.notEqual(usedHosts[1], usedHosts[0]);
  });
}

test("an update stays while all gateways are slow", async (context) => {
  const { client, usedHosts } = await startGateways(context, 3, () => 500, 500);
  assert.equal((await client.submitUpdate({ truck_id: "T", rating: 4, observed_at_ms: 1 })).applied, true);
  assert.equal(usedHosts.length, 1);
});

test("a silent stream reconnects to its only address while that responds", { timeout: 60_000 }, async (context) => {
  let delayMs = HOUR_MS;
  const { client, usedHosts } = await startGateways(context, 1, () => delayMs);
  client.subscribe(QUERY);
  await sleepFor(2000);
  assert.equal(usedHosts.length, 1);
  delayMs = 0;
  await waitForSecondUse(usedHosts);
});
