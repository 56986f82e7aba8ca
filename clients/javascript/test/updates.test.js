// Run by bin/test-clients.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { PICKUP, createClient, createTruck, imitateUserAgent } from "./support.js";

const client = createClient({ attemptTimeoutMs: 60_000 });
const otherClient = createClient();
after(() => [client, otherClient].forEach((resource) => resource.close()));

/**
 * Submits `updates`, whose first request fails 40 ms before their deadline, and returns their results.
 * @param {import("node:test").TestContext} context
 * @param {import("@dellwyn/skyline-client").Update[]} updates
 * @param {number[]} [jitters] The random numbers of their backoffs. The default lets each one time out.
 */
function abandonUpdates(context, updates, jitters = []) {
  const startMs = performance.now();
  const clock = context.mock.method(performance, "now", () => startMs);
  const failingFetch = context.mock.method(globalThis, "fetch", async () => {
    failingFetch.mock.restore();
    clock.mock.mockImplementation(() => startMs + 90_000 - 40);
    const random = context.mock.method(Math, "random", () => jitters.shift() ?? 0.99);
    setImmediate(() => [clock, random].forEach(({ mock }) => mock.restore()));
    throw new Error("the request is lost");
  });
  return client.applyUpdates(updates);
}

test("an update without a time applies, whatever the clocks of the truck and the client say", async (context) => {
  const nowMs = Date.now();
  await client.submitUpdate(createTruck("js-ahead", "a", { observed_at_ms: nowMs + 240_000 }));
  for (const [rating, clockMs] of [nowMs, nowMs + 3_600_000, nowMs].entries()) {
    const clock = context.mock.method(Date, "now", () => clockMs);
    const result = client.submitUpdate({ truck_id: "js-ahead/a", rating });
    clock.mock.restore();
    await result;
    assert.equal((await client.getTruck("js-ahead/a"))?.truck.rating, rating);
  }
});

test("a retry undoes no later update, and precedes its truck's next one", async (context) => {
  await client.submitUpdate(createTruck("js-undo", "a"));
  const truck_id = "js-undo/a";
  let next;
  const lossyFetch = context.mock.method(globalThis, "fetch", async (/** @type {[string]} */ ...request) => {
    lossyFetch.mock.restore();
    while ((await (await fetch(...request)).text()).includes('"error"'));
    await otherClient.submitUpdate({ truck_id, rating: 2, hours_left: 2 });
    next = client.submitUpdate({ truck_id, hours_left: 3 });
    throw new Error("the response is lost");
  });

  assert.equal((await client.submitUpdate({ truck_id, rating: 1, hours_left: 1 })).applied, false);

  await next;
  const response = await client.getTruck(truck_id);
  assert.deepEqual([response?.truck.rating, response?.truck.hours_left], [2, 3]);
});

test("an update that timed out undoes no later update with a time", async (context) => {
  const truck_id = "js-abandoned/a";
  await client.submitUpdate(createTruck("js-abandoned", "a"));
  /** @type {Parameters<typeof fetch>[]} */
  const delayedRequests = [];
  const nowMs = performance.now();
  const delayingFetch = context.mock.method(globalThis, "fetch", async (/** @type {[string]} */ ...request) => {
    delayedRequests.push(request);
    clock.mock.mockImplementation(() => nowMs + 3_600_000);
    throw new Error("the request is delayed");
  });
  const clock = context.mock.method(performance, "now", () => nowMs);
  assert.ok((await client.submitUpdate({ truck_id, rating: 1 })).error);
  [delayingFetch, clock].forEach(({ mock }) => mock.restore());

  await client.submitUpdate({ truck_id, rating: 2, observed_at_ms: Date.now() + 1000 });
  const [url, options] = delayedRequests[0];
  const { results } = await (await fetch(url, { ...options, signal: null })).json();

  assert.equal((await client.getTruck(truck_id))?.truck.rating, 2);
  assert.match(results[0].error.message, /update_number is too old/);
});

test("an update with a future time that timed out undoes no later update without one", async (context) => {
  const truck_id = "js-abandoned-timed/a";
  await client.submitUpdate(createTruck("js-abandoned-timed", "a"));
  const update = { truck_id, rating: 1, observed_at_ms: Date.now() + 240_000 };
  await abandonUpdates(context, [update]);

  await client.submitUpdate({ truck_id, rating: 2 });
  await otherClient.submitUpdate(update);

  assert.equal((await client.getTruck(truck_id))?.truck.rating, 2);
});

test("no update is acknowledged that the retry of an earlier one has cancelled", async (context) => {
  const truck_id = "js-cancelled/a";
  await client.submitUpdate(createTruck("js-cancelled", "a"));

  // The backoffs are 25 to 50 ms, so only the last update's would end after the deadline.
  const [, priceResult] = await abandonUpdates(
    context,
    [
      { truck_id, rating: 1, observed_at_ms: Date.now() },
      { truck_id, price_per_mile: 7 },
      { truck_id, hours_left: 5 },
    ],
    [0, 0, 0.99],
  );

  assert.equal(priceResult.error, undefined);
  assert.equal((await client.getTruck(truck_id))?.truck.price_per_mile, 7);
});

test("an iterable is sent as a list, and an invalid Date is refused", async () => {
  const truck_id = "js-set/a";
  /** @type {any} */
  const names = new Set(["acme"]);
  await client.submitUpdate(createTruck("js-set", "a", { carrier_id: "acme", tags: names.values() }));

  const answer = await client.querySkyline({
    pickup: PICKUP,
    threshold: 0.1,
    equipment: "js-set",
    exclude_carriers: names,
  });
  const result = await client.submitUpdate({ truck_id, rating: 1, observed_at_ms: /** @type {any} */ (new Date(NaN)) });

  assert.deepEqual((await client.getTruck(truck_id))?.truck.tags, ["acme"]);
  assert.deepEqual(answer.trucks, []);
  assert.match(result.error?.message ?? "", /observed_at_ms is "Invalid Date"/);
});

test("the send time changes only while no earlier attempt can apply", async (context) => {
  const newClient = createClient({ attemptTimeoutMs: 60_000 });
  context.after(() => newClient.close());
  /** @type {number[]} */
  const sendTimesMs = [];
  context.mock.method(globalThis, "fetch", async (/** @type {string} */ _, /** @type {{body: string}} */ request) => {
    const attemptCount = sendTimesMs.push(JSON.parse(request.body).updates[0].first_sent_at_ms);
    if (attemptCount === 1 || attemptCount === 4) {
      throw new Error("the response is lost");
    }
    return Response.json({ results: [{ error: { code: "UNKNOWN" }, cluster_time_ms: attemptCount * 1000 }] });
  });

  assert.equal((await newClient.submitUpdate({ truck_id: "js-send-time", rating: 1 })).error?.code, "UNKNOWN");

  assert.deepEqual(sendTimesMs, [0, 0, 2000, 3000, 3000]);
});

test("an item that cannot be encoded or parsed fails alone", async () => {
  const valid = createTruck("js-bad-item", "a");
  const nested = { ...valid, raw: JSON.parse("[".repeat(40) + "]".repeat(40)) };
  /** @type {any[]} */
  const updates = [valid, { ...valid, observed_at_ms: 1n }, valid, nested, null, valid];

  assert.deepEqual(
    (await client.applyUpdates(updates)).map(({ error }) => error?.code),
    updates.map((update) => (update === valid ? undefined : "INVALID_ARGUMENT")),
  );
});

test("the attempt timeout doubles only after timeouts", async (context) => {
  const newClient = createClient({ attemptTimeoutMs: 60_000, timeoutMs: 3_600_000 });
  context.after(() => newClient.close());
  const codes = ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED", "UNAVAILABLE", "PERMISSION_DENIED"];
  const timers = context.mock.method(globalThis, "setTimeout");
  /** @type {unknown[]} */
  const timeoutsMs = [];
  context.mock.method(globalThis, "fetch", async () => {
    const code = codes[timeoutsMs.length % codes.length];
    timeoutsMs.push(timers.mock.calls.at(-1)?.arguments[1]);
    return Response.json({ error: { code, message: "injected" } }, { status: 503 });
  });

  await newClient.submitUpdate(createTruck("js-doubling", "a"));
  await assert.rejects(newClient.getTruck("js-doubling/a"), { code: "PERMISSION_DENIED" });

  const expectedMs = [60_000, 60_000, 60_000, 120_000, 120_000];
  assert.deepEqual(timeoutsMs, [...expectedMs, ...expectedMs]);
});

for (const [userAgent, expectedCode] of [
  ["Mozilla/5.0", "UNKNOWN"],
  ["Node.js/22", "RESOURCE_EXHAUSTED"],
]) {
  test(`an update that is refused until its timeout ends with ${expectedCode} in ${userAgent}`, async (context) => {
    imitateUserAgent(context, userAgent);
    const newClient = createClient({ timeoutMs: 1 });
    context.after(() => newClient.close());
    const error = { code: "RESOURCE_EXHAUSTED", message: "injected" };
    context.mock.method(globalThis, "fetch", async () => Response.json({ error }, { status: 429 }));

    const result = await newClient.submitUpdate(createTruck("js-resent", "a"));

    assert.equal(result.error?.code, expectedCode);
    assert.match(result.error.message, /injected/);
  });
}
