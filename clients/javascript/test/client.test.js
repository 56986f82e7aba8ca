// Run by bin/test-clients.
/** @import {TestContext} from "node:test" */
/** @import {ClientOptions, StandingQuery} from "@dellwyn/skyline-client" */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Proxy } from "./proxy.js";
import { NODES, PICKUP, createClient, createTruck, readToken } from "./support.js";

const client = createClient();
after(() => client.close());

/**
 * @param {TestContext} context
 * @param {number} proxyCount
 * @param {Partial<ClientOptions>} [options]
 */
async function connectThroughProxies(context, proxyCount, options) {
  const proxies = await Promise.all(NODES.slice(0, proxyCount).map(({ url }) => Proxy.start(url)));
  const proxiedClient = createClient({ urls: proxies.map(({ url }) => url), ...options });
  context.after(() => [proxiedClient, ...proxies].forEach((resource) => resource.close()));
  return { proxies, proxiedClient };
}

/** @param {string} equipment */
function createQuery(equipment) {
  return { pickup: PICKUP, threshold: 0.1, equipment };
}

/**
 * @param {StandingQuery} query
 * @param {string[]} expectedNames In alphabetical order.
 */
function waitForTrucks(query, ...expectedNames) {
  return query.waitForAnswer(
    ({ members }) => String([...members.keys()].map((id) => id.split("/")[1]).sort()) === String(expectedNames),
  );
}

/** @param {() => boolean} condition */
async function waitUntil(condition) {
  for (const deadlineMs = performance.now() + 90_000; !condition(); await sleep(10)) {
    assert.ok(performance.now() < deadlineMs, `timed out waiting for ${condition}`);
  }
}

test("batches any number of updates, and a bad one fails alone", async (context) => {
  // After an attempt that timed out, the bad update rightly ends with UNKNOWN.
  const batchClient = createClient({ attemptTimeoutMs: 90_000 });
  context.after(() => batchClient.close());
  const updates = Array.from({ length: 12_000 }, (_, index) =>
    createTruck("js-batch", String(index % 1000), {
      price_per_mile: index / 1000,
      fixes: [{ lat: 30 + (index % 1000) / 100, lon: -100 }],
    }),
  );
  updates[1].rating = 6;
  updates[7000].rating = NaN;
  const results = await batchClient.applyUpdates(updates);

  assert.deepEqual(
    results.map((result) => result.truck_id),
    updates.map((update) => update.truck_id),
  );
  assert.deepEqual(
    results.flatMap(({ error }, index) => (error ? [index, error.code] : [])),
    [1, "INVALID_ARGUMENT", 7000, "INVALID_ARGUMENT"],
  );
  assert.equal((await client.getTruck("js-batch/5"))?.truck.price_per_mile, 11.005);
  assert.equal(await client.getTruck("absent"), undefined);
});

test("updates of one truck within one millisecond apply in order", async () => {
  await Promise.all([3, 1, 2].map((rating) => client.submitUpdate(createTruck("js-order", "a", { rating }))));
  assert.equal((await client.getTruck("js-order/a"))?.truck.rating, 2);
});

test("a retry after a lost response does not apply again", async (context) => {
  const { proxies, proxiedClient } = await connectThroughProxies(context, 1, { attemptTimeoutMs: 60_000 });
  await proxiedClient.submitUpdate(createTruck("js-retry", "a"));
  const previous = await client.getTruck("js-retry/a");
  proxies[0].loseNextResponses();

  const result = await proxiedClient.submitUpdate({ truck_id: "js-retry/a", rating: 5 });

  assert.equal(result.applied, false);
  const current = await client.getTruck("js-retry/a");
  assert.deepEqual([current?.truck.rating, current?.version], [5, Number(previous?.version) + 1]);
});

test("calls and updates fail after the timeout if no gateway answers", async (context) => {
  const { proxies, proxiedClient } = await connectThroughProxies(context, 1, { timeoutMs: 300 });
  proxies[0].delayMs = 1000;
  await assert.rejects(proxiedClient.getStatus(), { code: "DEADLINE_EXCEEDED" });
  assert.equal((await proxiedClient.submitUpdate(createTruck("js-timeout", "a"))).error?.code, "DEADLINE_EXCEEDED");
});

test("a window stays in its order through updates, moves and a reconnect", async (context) => {
  const { proxies, proxiedClient } = await connectThroughProxies(context, 1);
  // The last two are equal. UTF-16 orders their ids the other way.
  const names = ["a", "b", "c", "\uff21", "\u{1f69a}"];
  await client.applyUpdates(
    names.map((name, index) => {
      const level = 1 + Math.min(index, 3);
      return createTruck("js-window", name, { price_per_mile: level, hours_left: level });
    }),
  );
  let resetCount = 0;
  const request = { ...createQuery("js-window"), order_by: /** @type {const} */ ("hours_left"), limit: 3 };
  const query = proxiedClient.subscribe(request, { onChange: ({ reset }) => (resetCount += Number(reset)) });
  /**
   * @param {number} totalCount
   * @param {string[]} expectedNames
   */
  const waitForWindow = (totalCount, ...expectedNames) =>
    query.waitForAnswer(
      ({ members }) =>
        query.totalCount === totalCount &&
        String([...members.keys()].map((id) => id.split("/")[1])) === String(expectedNames),
    );
  await waitForWindow(5, names[3], names[4], "c");
  assert.equal((await client.explainTruck("js-window/a", request)).in_answer, true);

  await client.submitUpdate({ truck_id: "js-window/a", price_per_mile: 9, hours_left: 9 });
  await waitForWindow(5, "a", names[3], names[4]);
  proxies[0].loseNextResponses();
  await client.submitUpdate({ truck_id: "js-window/a", remove: true });
  await waitForWindow(4, names[3], names[4], "c");
  assert.equal(resetCount, 1);

  query.move({ order_by: "score", score_weights: { price_per_mile: 2, hours_left: 1 } });
  await waitForWindow(4, "b", "c", names[3]);
  query.move({ order_by: "price_per_mile", offset: 1, limit: 2 });
  await waitForWindow(4, "c", names[3]);
  query.move({ limit: undefined });
  await query.waitForAnswer(({ members }) => members.size === 4);
});

test("a window's members equal those of a one-shot query, also when they return to it", async () => {
  const fixes = [
    { lat: 41.8812345, lon: -87.6312345, weight: 0.3 },
    { lat: -41.9000001, lon: 179.9999999, weight: 2 },
  ];
  await client.applyUpdates([
    createTruck("js-details", "a", { price_per_mile: 1, hours_left: 1, fixes, carrier_id: "A", tags: ["team"] }),
    createTruck("js-details", "b", { price_per_mile: 2, hours_left: 2 }),
  ]);
  const request = { ...createQuery("js-details"), order_by: /** @type {const} */ ("price_per_mile"), limit: 1 };
  const query = client.subscribe(request);
  for (const offset of [0, 1, 0]) {
    query.move({ offset });
    await waitForTrucks(query, "ab"[offset]);
    assert.deepEqual([...query.members.values()], (await client.querySkyline({ ...request, offset })).trucks);
  }
});

test("filters apply before dominance, and a move replaces or removes each", async () => {
  await client.applyUpdates([
    createTruck("js-filter", "a", { price_per_mile: 1, carrier_id: "A" }),
    createTruck("js-filter", "b", { price_per_mile: 2, carrier_id: "B" }),
    createTruck("js-filter", "c", { price_per_mile: 3, carrier_id: "C", tags: ["hazmat"] }),
  ]);
  const request = { ...createQuery("js-filter"), max_distance_miles: 100, exclude_carriers: ["A"] };
  const query = client.subscribe(request);
  await waitForTrucks(query, "b");
  assert.deepEqual((await client.explainTruck("js-filter/a", request)).exclusions, ["exclude_carriers"]);

  query.move({ require_tags: ["Hazmat"] });
  await waitForTrucks(query, "c");
  query.move({ only_carriers: [] });
  await waitForTrucks(query);
  query.move({ require_tags: undefined, only_carriers: undefined, exclude_carriers: undefined });
  await waitForTrucks(query, "a");
});

test("a standing query follows bookings and moves, and agrees with explain", async () => {
  const farFix = { lat: 43, lon: -87.63, weight: 4 };
  await client.applyUpdates([
    createTruck("js-watch", "near", { price_per_mile: 3, fixes: [{ ...PICKUP, accuracy_meters: 50 }] }),
    createTruck("js-watch", "split", { fixes: [{ lat: 41.9, lon: -87.63 }, farFix] }),
    createTruck("js-other", "other"),
  ]);
  const query = client.subscribe({ ...createQuery("js-watch"), include_details: true });
  await waitForTrucks(query, "near", "split");
  assert.equal(query.members.get("js-watch/near")?.truck?.fixes.length, 7);

  await client.submitUpdate({ truck_id: "js-watch/near", available: false });
  await waitForTrucks(query, "split");
  assert.deepEqual((await client.explainTruck("js-watch/near", createQuery("js-watch"))).exclusions, ["unavailable"]);

  query.move({ max_distance_miles: 10 });
  await query.waitForAnswer();
  const { probability, in_answer } = await client.explainTruck("js-watch/split", {
    ...createQuery("js-watch"),
    max_distance_miles: 10,
  });
  assert.deepEqual([probability, in_answer], [0.2, true]);
  assert.ok(Math.abs(Number(query.members.get("js-watch/split")?.probability) - 0.2) < 1e-9);

  query.move({ min_rating: 5 });
  query.move({ min_rating: undefined, equipment: "js-other" });
  await query.waitForAnswer();
  assert.deepEqual([...query.members.keys()], ["js-other/other"]);
  const { trucks } = await client.querySkyline({ ...createQuery("js-other"), min_cut: query.cut });
  assert.deepEqual(trucks, [{ truck_id: "js-other/other", probability: 1 }]);

  query.move({ min_rating: NaN });
  await assert.rejects(query.waitForAnswer(), { code: "INVALID_ARGUMENT", message: /min_rating/ });
  assert.equal(query.state, "ended");
});

test("explain lists the 100 likeliest and nearest rivals, and counts all", async () => {
  const rivals = Array.from({ length: 150 }, (_, index) => {
    const fixes = [{ lat: 42 + index / 1000, lon: -87.63 }, ...(index % 5 === 0 ? [{ lat: 45, lon: -87.63 }] : [])];
    return createTruck("js-rivals", String(index), { price_per_mile: (1000 - index) / 1000, fixes });
  });
  await client.applyUpdates([...rivals, createTruck("js-rivals", "weak", { fixes: [{ lat: 44, lon: -87.63 }] })]);

  const explanation = await client.explainTruck("js-rivals/weak", createQuery("js-rivals"));

  assert.deepEqual([explanation.probability, explanation.rival_count, explanation.exclusions], [0, 150, ["threshold"]]);
  assert.deepEqual(
    explanation.rivals.map(({ truck }) => truck.truck_id),
    rivals
      .filter((_, index) => index % 5 !== 0)
      .slice(0, 100)
      .map((rival) => rival.truck_id),
  );
});

test("a standing query resumes on another gateway with the changes that it missed", async (context) => {
  const { proxies, proxiedClient } = await connectThroughProxies(context, 2, { attemptTimeoutMs: 60_000 });
  const [usedProxy, otherProxy] = proxies;
  otherProxy.refusesConnections = true;
  await client.applyUpdates([createTruck("js-resume", "kept"), createTruck("js-resume", "removed")]);
  /** @type {number[][]} */
  const cuts = [];
  /** @type {string[]} */
  const states = [];
  const query = proxiedClient.subscribe(createQuery("js-resume"), {
    onChange: (_, { cut }) => cuts.push(cut),
    onState: (state) => states.push(state),
  });
  await waitForTrucks(query, "kept", "removed");

  states.length = 0;
  usedProxy.delayMs = 1000;
  await client.applyUpdates([{ truck_id: "js-resume/removed", remove: true }, createTruck("js-resume", "added")]);
  otherProxy.refusesConnections = false;
  usedProxy.close();

  await waitUntil(() => states.includes("disconnected"));
  await waitForTrucks(query, "added", "kept");
  assert.ok(
    cuts.slice(1).every((cut, index) => cut.every((sequence, partition) => sequence >= cuts[index][partition])),
  );
});

test("frames that a proxy delays are not live, although they keep arriving", async (context) => {
  const { proxies, proxiedClient } = await connectThroughProxies(context, 1, { attemptTimeoutMs: 60_000 });
  /** @type {string[]} */
  const frameStates = [];
  const query = proxiedClient.subscribe(createQuery("js-delay"), {
    onChange: (_, { state }) => frameStates.push(state),
  });
  await query.waitForAnswer();

  proxies[0].delayMs = 2500;
  await waitUntil(() => frameStates.slice(-2).join() === "delayed,delayed");
  assert.ok(query.ageMs > 2000 && !query.isCurrent);

  proxies[0].delayMs = 0;
  await query.waitForAnswer();
});

test("a listener that throws ends only its own query", async (context) => {
  context.mock.method(console, "error", () => undefined);
  const failing = client.subscribe(createQuery("js-delay"), { onChange: () => assert.fail("planted") });
  const other = client.subscribe(createQuery("js-delay"));
  await assert.rejects(failing.waitForAnswer(), { code: "CANCELLED", message: /planted/ });
  await other.waitForAnswer();
  other.unsubscribe();
});

test("a token that is unknown or too weak is a final error", async (context) => {
  const stranger = createClient({ token: "unknown" });
  const reader = createClient({ token: readToken("read") });
  context.after(() => [stranger, reader].forEach((resource) => resource.close()));
  await assert.rejects(stranger.subscribe(createQuery("")).waitForAnswer(), { code: "UNAUTHENTICATED" });
  assert.equal((await reader.submitUpdate(createTruck("js-token", "a"))).error?.code, "PERMISSION_DENIED");
});

test("a URL with a wrong path is an error, and not an absent truck", async (context) => {
  const misconfigured = createClient({ urls: [`${NODES[0].url}/v1`] });
  context.after(() => misconfigured.close());
  await assert.rejects(misconfigured.getTruck("any"), { code: "NOT_FOUND", message: /matches no route/ });
});

test("a command that the gateway cannot parse ends its query", async () => {
  for (const equipment of ["x".repeat(500_000), JSON.parse("[".repeat(40) + "]".repeat(40))]) {
    await assert.rejects(client.subscribe(createQuery(equipment)).waitForAnswer(), { code: "INVALID_ARGUMENT" });
  }
});
