// Drives the standing query with a scripted WebSocket, for the orders of events that a cluster produces only by chance.
/** @import {TestContext} from "node:test" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { SkylineClient } from "@dellwyn/skyline-client";

const QUERY = { pickup: { lat: 1, lon: 2 }, threshold: 0.3 };

/** @param {TestContext} context */
function startQuery(context) {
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
  const query = client.subscribe(QUERY);
  sockets[0].onopen();

  /** @param {number} durationMs */
  function advanceTime(durationMs) {
    nowMs += durationMs;
    context.mock.timers.tick(100);
  }

  return { query, sockets, advanceTime };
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
