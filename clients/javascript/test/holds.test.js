// Run by bin/test-clients.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { createHoldId } from "@dellwyn/skyline-client";
import { Proxy } from "./proxy.js";
import { NODES, PICKUP, createClient, createTruck, imitateUserAgent } from "./support.js";

const client = createClient();
after(() => client.close());

test("exactly one of concurrent holds wins, and hides the truck until its release", async () => {
  await client.submitUpdate(createTruck("js-hold", "a"));
  const holds = Array.from({ length: 8 }, () => ({ truck_id: "js-hold/a", hold_id: createHoldId(), ttl_seconds: 600 }));
  const countMembers = async () =>
    (await client.querySkyline({ pickup: PICKUP, threshold: 0.1, equipment: "js-hold" })).trucks.length;

  const results = await Promise.allSettled(holds.map((hold) => client.holdTruck(hold)));

  const codes = results.map((result) => (result.status === "rejected" ? result.reason.code : "OK"));
  assert.deepEqual(codes.toSorted(), [...Array(7).fill("ALREADY_EXISTS"), "OK"]);
  assert.equal((await client.getTruck("js-hold/a"))?.truck.held, true);
  assert.equal(await countMembers(), 0);
  await client.releaseHold(holds[codes.indexOf("OK")]);
  assert.equal(await countMembers(), 1);
});

test("a refusal after a lost response ends the id, and a timeout is UNKNOWN", async (context) => {
  const proxy = await Proxy.start(NODES[0].url);
  const proxiedClient = createClient({ urls: [proxy.url] });
  const shortTimeoutClient = createClient({ urls: [proxy.url], timeoutMs: 300 });
  context.after(() => [proxiedClient, shortTimeoutClient, proxy].forEach((resource) => resource.close()));
  await proxiedClient.submitUpdate(createTruck("js-lost-hold", "a"));
  const hold = { truck_id: "js-lost-hold/a", hold_id: createHoldId() };
  // Meanwhile the connection returns to its pool, so the hold uses it.
  assert.ok(await client.getTruck(hold.truck_id));
  proxy.loseNextResponses();

  await assert.rejects(proxiedClient.holdTruck({ ...hold, max_price_per_mile: 1 }), { code: "FAILED_PRECONDITION" });

  await assert.rejects(client.holdTruck(hold), { message: /was released/ });
  proxy.close();
  await assert.rejects(shortTimeoutClient.holdTruck(hold), { code: "UNKNOWN", message: new RegExp(hold.hold_id) });
});

test("a refusal of a call that repeats one with an unknown outcome ends the id", async (context) => {
  await client.submitUpdate(createTruck("js-repeated-hold", "a"));
  const hold = { truck_id: "js-repeated-hold/a", hold_id: createHoldId() };
  const codes = ["UNAVAILABLE", "UNAUTHENTICATED"];
  const failingFetch = context.mock.method(globalThis, "fetch", async () =>
    Response.json({ error: { code: codes.shift() } }, { status: 503 }),
  );
  await assert.rejects(client.holdTruck(hold), { code: "UNKNOWN" });
  failingFetch.mock.restore();

  await assert.rejects(client.holdTruck({ ...hold, max_price_per_mile: 1 }), { code: "FAILED_PRECONDITION" });

  await assert.rejects(client.holdTruck(hold), { message: /was released/ });
});

test("a repetition does not begin a hold that a delayed release would end", async (context) => {
  await client.submitUpdate(createTruck("js-delayed-release", "a"));
  const hold = { truck_id: "js-delayed-release/a", hold_id: createHoldId() };
  const codes = ["UNAVAILABLE", "ALREADY_EXISTS", "UNAVAILABLE", "UNAUTHENTICATED", "UNAUTHENTICATED"];
  const failingFetch = context.mock.method(globalThis, "fetch", async () =>
    Response.json({ error: { code: codes.shift() } }, { status: 503 }),
  );
  await assert.rejects(client.holdTruck(hold), { code: "UNKNOWN" });
  await assert.rejects(client.holdTruck(hold), { code: "UNKNOWN" });
  failingFetch.mock.restore();

  await assert.rejects(client.holdTruck(hold), { code: "FAILED_PRECONDITION", message: /was released/ });
});

test("a proxy's own error code is no refusal", async (context) => {
  await client.submitUpdate(createTruck("js-proxy-code", "a"));
  const failingFetch = context.mock.method(globalThis, "fetch", async () => {
    failingFetch.mock.restore();
    return Response.json({ error: { code: 504, message: "upstream timed out" } }, { status: 504 });
  });

  const response = await client.holdTruck({ truck_id: "js-proxy-code/a", hold_id: createHoldId() });

  assert.equal(response.truck_id, "js-proxy-code/a");
});

test("a refusal in a browser ends the id, because the browser may have repeated the request", async (context) => {
  await client.submitUpdate(createTruck("js-browser-hold", "a"));
  const hold = { truck_id: "js-browser-hold/a", hold_id: createHoldId() };
  imitateUserAgent(context, "Mozilla/5.0");

  await assert.rejects(client.holdTruck({ ...hold, max_price_per_mile: 1 }), { code: "FAILED_PRECONDITION" });

  await assert.rejects(client.holdTruck(hold), { message: /was released/ });
});
