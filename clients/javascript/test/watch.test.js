// Drives the standing query with a scripted WebSocket, for the orders of events that a cluster produces only by chance.
/** @import {TestContext} from "node:test" */
/** @import {QueryListener} from "@dellwyn/skyline-client" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { SkylineClient } from "@dellwyn/skyline-client";

const QUERY = { pickup: { lat: 1, lon: 2 }, threshold: 0.3 };

/**
 * @param {TestContext} context
 * @param {QueryListener} [listener]
 */
function startQuery(context, listener) {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setInterval"] });
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Date, "now", () => performance.timeOrigin + nowMs);
  /** @type {FakeSocket[]} */
  const sockets = [];

  class FakeSocket {
    /** @type {any[]} Without sync_clock. */
    commands = [];
    onopen = () => {};
    onclose = () => {};
    /** @type {(event: {data: string}) => void} */
    onmessage = () => {};

    /** @param {string} url */
    constructor(url) {
      this.url = url;
      sockets.push(this);
    }

    /** @param {string} json */
    send(json) {
      this.commands.push(...[JSON.parse(json)].filter((command) => !command.sync_clock));
    }

    close() {}

    /** @param {object} frame */
    receiveFrame(frame) {
      this.onmessage({ data: JSON.stringify(frame) });
    }

    /** @param {{revision?: number, stale?: boolean, resume_token?: string}} [fields] */
    receiveAnswer({ stale = false, ...fields } = {}) {
      const { query_id } = this.commands.findLast((command) => command.subscribe).subscribe;
      const answer = { query_id, revision: 1, reset: true, upserts: [], removals: [], ...fields };
      this.receiveFrame({ cut: [7], stale, sent_at_ms: nowMs, answers: [answer] });
    }
  }

  const client = new SkylineClient({
    urls: ["http://127.0.0.1:1", "http://127.0.0.1:2"],
    WebSocket: /** @type {any} */ (FakeSocket),
  });
  context.after(() => client.close());
  const query = client.subscribe(QUERY, listener);
  sockets[0].onopen();

  /** @param {number} durationMs */
  function advanceTime(durationMs) {
    nowMs += durationMs;
    context.mock.timers.tick(100);
  }

  return { client, query, sockets, advanceTime };
}

test("sends only the latest move, once the previous command is answered or overdue", (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  const listThresholds = () => sockets[0].commands.slice(1).map(({ move }) => move.threshold);
  query.move({ threshold: 0.4 });
  query.move({ threshold: 0.5 });
  assert.deepEqual(listThresholds(), []);
  sockets[0].receiveAnswer();
  query.move({ threshold: 0.6 });
  assert.deepEqual([listThresholds(), query.answeredQuery, query.isCurrent], [[0.5], QUERY, false]);
  advanceTime(2001);
  assert.deepEqual(listThresholds(), [0.5, 0.6]);
  sockets[0].receiveAnswer({ revision: 3 });
  assert.ok(query.isCurrent);
});

test("is stale, then delayed, then resubscribes elsewhere with the latest query and the last cut", (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  sockets[0].receiveAnswer({ stale: true });
  assert.equal(query.state, "stale");
  advanceTime(2001);
  assert.equal(query.state, "delayed");
  advanceTime(3000);
  assert.equal(query.state, "disconnected");
  query.move({ min_rating: 4 });
  advanceTime(100);
  sockets[1].onopen();
  assert.notEqual(sockets[1].url, sockets[0].url);
  assert.deepEqual(sockets[1].commands, [
    { subscribe: { ...QUERY, min_rating: 4, min_cut: [7], query_id: "1", include_details: false } },
  ]);
});

test("resumes with the last token after an error that may pass", (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  sockets[0].receiveAnswer({ resume_token: "token" });
  sockets[0].receiveAnswer();
  sockets[0].receiveFrame({ error: { query_id: "0", code: "RESOURCE_EXHAUSTED", message: "overloaded" } });
  assert.deepEqual([query.state, query.error?.code], ["disconnected", "RESOURCE_EXHAUSTED"]);
  advanceTime(100);
  assert.deepEqual(sockets[0].commands.at(-1).subscribe.resume, { token: "token", cut: [7] });
});

test("leaves a gateway that stays stale, only if another is ready", async (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  for (const [status, expectedState] of [
    [503, "stale"],
    [200, "disconnected"],
  ]) {
    const probe = context.mock.method(
      globalThis,
      "fetch",
      async () => new Response("ok\n", { status: Number(status) }),
    );
    for (let second = 0; second < 6; second++) {
      advanceTime(1000);
      sockets[0].receiveAnswer({ stale: true });
    }
    advanceTime(0);
    await new Promise((resolve) => setTimeout(resolve, 50));
    const readinessProbes = probe.mock.calls.filter((call) => String(call.arguments[0]).endsWith("/readyz"));
    assert.deepEqual([readinessProbes.length, query.state], [1, expectedState]);
  }
});

test("leaves a cut-off gateway at a stale frame, only if another reaches every partition", async (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  const { host } = new URL(sockets[0].url);
  for (const [own, other, expectedState] of [
    ["complete", "complete", "stale"],
    ["incomplete", "incomplete", "stale"],
    ["incomplete", "unsettled", "stale"],
    ["incomplete", "complete", "disconnected"],
  ]) {
    const respond = async (/** @type {string} */ url) => new Response(`${new URL(url).host === host ? own : other}\n`);
    context.mock.method(globalThis, "fetch", respond);
    advanceTime(700);
    sockets[0].receiveAnswer({ stale: true });
    await new Promise((resolve) => setTimeout(resolve, 50));
    assert.equal(query.state, expectedState);
  }
  advanceTime(100);
  assert.notEqual(sockets[1].url, sockets[0].url);
});

for (const [name, onChange] of Object.entries({
  "throws a value without a string form": () => {
    throw Object.create(null);
  },
  rejects: () => Promise.reject(new Error("planted")),
})) {
  test(`a listener that ${name} ends only its query, and the others get the frame`, async (context) => {
    context.mock.method(console, "error", () => undefined);
    const { client, query, sockets } = startQuery(context, { onChange });
    const other = client.subscribe(QUERY);
    const answer = { revision: 1, reset: true, upserts: [{ truck_id: "T", probability: 1 }], removals: [] };
    const answers = ["0", "1"].map((query_id) => ({ ...answer, query_id }));
    sockets[0].receiveFrame({ cut: [7], stale: false, sent_at_ms: 0, answers });
    await Promise.resolve();
    assert.deepEqual([query.state, other.state, other.members.size], ["ended", "live", 1]);
  });
}

test("a caller that edits the cut of one query changes no other query's", (context) => {
  const { client, query, sockets } = startQuery(context);
  const other = client.subscribe(QUERY);
  const answers = ["0", "1"].map((query_id) => ({ query_id, revision: 1, reset: true, upserts: [], removals: [] }));
  sockets[0].receiveFrame({ cut: [7], stale: false, sent_at_ms: 0, answers });
  query.cut[0] = 9;
  assert.deepEqual(other.cut, [7]);
});

test("a suspension ages the answer, also after the system clock has stepped back", (context) => {
  const { query, sockets } = startQuery(context);
  sockets[0].receiveAnswer();
  let systemMs = Date.now() - 3_600_000;
  context.mock.method(Date, "now", () => systemMs);
  assert.equal(query.state, "live");
  systemMs += 60_000;
  assert.equal(query.state, "delayed");
});

test("a move keeps an undefined pickup and threshold through a reconnect, and refuses min_cut", (context) => {
  const { query, sockets, advanceTime } = startQuery(context);
  query.move({ pickup: undefined, threshold: undefined });
  sockets[0].onclose();
  advanceTime(100);
  sockets[1].onopen();
  const { pickup, threshold } = sockets[1].commands[0].subscribe;
  assert.deepEqual({ pickup, threshold }, QUERY);
  assert.throws(() => query.move(/** @type {any} */ ({ min_cut: [9] })), { code: "INVALID_ARGUMENT" });
});

test("an error without a query_id repeats only the unanswered commands", (context) => {
  const { client, query, sockets, advanceTime } = startQuery(context);
  sockets[0].receiveAnswer();
  const unanswered = client.subscribe(QUERY);
  sockets[0].receiveFrame({ error: { code: "INVALID_ARGUMENT", message: "too large" } });
  assert.deepEqual([query.state, unanswered.state], ["live", "disconnected"]);
  assert.match(String(unanswered.error), /too large/);
  advanceTime(100);
  sockets[0].receiveAnswer();
  assert.ok(unanswered.isCurrent);
});

test("a move that cannot be sent ends its query, and does not interrupt the frame", async (context) => {
  const { client, sockets } = startQuery(context);
  for (const changes of /** @type {object[]} */ ([{ equipment: "x".repeat(1 << 20) }, { min_rating: 4n }])) {
    const query = client.subscribe(QUERY);
    query.move(changes);
    sockets[0].receiveAnswer();
    await Promise.resolve();
    assert.deepEqual([query.state, query.error?.code], ["ended", "INVALID_ARGUMENT"]);
  }
  assert.ok(!sockets[0].commands.some((command) => command.move));
});
