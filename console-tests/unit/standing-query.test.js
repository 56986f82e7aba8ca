/** @import {TestContext} from "node:test" */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  DELAY_TIMEOUT_MS,
  IDLE_TIMEOUT_MS,
  MAX_BACKOFF_MS,
  MOVE_INTERVAL_MS,
  MOVE_TIMEOUT_MS,
  StandingQuery,
} from "../../server/src/main/resources/console/api/standing-query.js";

/** Exceeds the integers that a double holds exactly. */
const CUT = ["9007199254740993", "7"];

class FakeSocket {
  /** @type {Record<string, Record<string, unknown>>[]} */
  commands = [];
  /** @type {((event?: object) => void) | null} */
  onopen = null;
  /** @type {((event: {data: string}) => void) | null} */
  onmessage = null;
  /** @type {(() => void) | null} */
  onclose = null;

  /** @param {string} json */
  send(json) {
    this.commands.push(JSON.parse(json));
  }

  close() {}

  /** @param {{query_id?: string, revision?: number, stale?: boolean}} fields */
  receiveAnswer({ query_id = "console-1", revision = 1, stale = false }) {
    const answers = [{ query_id, revision, reset: false, upserts: [], removals: [] }];
    this.onmessage?.({ data: JSON.stringify({ cut: CUT, stale, answers }) });
  }

  /** @param {string} code */
  receiveError(code) {
    this.onmessage?.({ data: JSON.stringify({ answers: [], error: { query_id: "console-1", code, message: "" } }) });
  }
}

/** @param {number} lat */
function createQuery(lat, limits = {}) {
  return { pickup: { lat, lon: 0 }, threshold: 0.3, limits };
}

/**
 * Returns a query that has received its first answer.
 * @param {TestContext} context
 */
function createFixture(context) {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  /** @type {FakeSocket[]} */
  const sockets = [];
  /** @type {number[]} */
  const answeredLatitudes = [];
  /** @type {string[]} */
  const connections = [];
  function openSocket() {
    sockets.push(new FakeSocket());
    return /** @type {WebSocket} */ (/** @type {unknown} */ (sockets.at(-1)));
  }
  const query = new StandingQuery(openSocket, createQuery(0), {
    onAnswer: (_, { pickup }) => answeredLatitudes.push(pickup.lat),
    onConnection: (connection) => connections.push(connection),
  });
  query.connect();
  const [socket] = sockets;
  socket.onopen?.();
  socket.receiveAnswer({});
  context.mock.timers.tick(MOVE_INTERVAL_MS);
  socket.commands.length = 0;
  return { query, socket, sockets, answeredLatitudes, connections, clock: context.mock.timers };
}

/** @param {FakeSocket} socket */
function listMovedPickups(socket) {
  return socket.commands.map(({ move }) => move.pickup);
}

test("sends the latest move after the previous one is answered and the interval has passed", (context) => {
  const { query, socket, answeredLatitudes, clock } = createFixture(context);
  [1, 2, 3].forEach((lat) => query.setQuery(createQuery(lat)));
  clock.tick(MOVE_INTERVAL_MS);
  socket.receiveAnswer({ revision: 1 });
  assert.deepEqual(listMovedPickups(socket), [createQuery(1).pickup]);
  socket.receiveAnswer({ revision: 2 });
  query.setQuery(createQuery(4));
  socket.receiveAnswer({ revision: 3 });
  assert.equal(socket.commands.length, 2);
  clock.tick(MOVE_INTERVAL_MS);
  assert.deepEqual(
    listMovedPickups(socket),
    [1, 3, 4].map((lat) => createQuery(lat).pickup),
  );
  assert.deepEqual(answeredLatitudes, [0, 0, 1, 3]);
});

test("sends the next move when the previous one stays unanswered", (context) => {
  const { query, socket, answeredLatitudes, clock } = createFixture(context);
  [1, 2].forEach((lat) => query.setQuery(createQuery(lat)));
  clock.tick(MOVE_TIMEOUT_MS);
  socket.receiveAnswer({ revision: 3 });
  assert.deepEqual(answeredLatitudes, [0, 2]);
  assert.equal(socket.commands.length, 2);
});

test("resubscribes for new limits, and ignores the old subscription's frames", (context) => {
  const { query, socket, answeredLatitudes } = createFixture(context);
  query.setQuery(createQuery(1, { min_rating: 4 }));
  const subscribe = { query_id: "console-2", pickup: { lat: 1, lon: 0 }, threshold: 0.3, min_rating: 4 };
  assert.deepEqual(socket.commands, [
    { unsubscribe: { query_id: "console-1" } },
    { subscribe: { ...subscribe, min_cut: CUT, include_details: true } },
  ]);
  socket.receiveAnswer({ query_id: "console-1" });
  socket.receiveError("NOT_FOUND");
  socket.receiveAnswer({ query_id: "console-2" });
  assert.deepEqual(answeredLatitudes, [0, 1]);
});

test("reconnects with the latest query and the last cut", (context) => {
  const { query, socket, sockets, connections, clock } = createFixture(context);
  socket.onclose?.();
  query.setQuery(createQuery(5));
  clock.tick(MAX_BACKOFF_MS);
  sockets[1].onopen?.();
  const [{ subscribe }] = sockets[1].commands;
  assert.deepEqual([subscribe.pickup, subscribe.min_cut], [createQuery(5).pickup, CUT]);
  assert.deepEqual(connections, ["live", "disconnected"]);
});

test("reports a stale frame, then a delay, then an idle connection", (context) => {
  const { socket, connections, clock } = createFixture(context);
  socket.receiveAnswer({ stale: true });
  clock.tick(DELAY_TIMEOUT_MS);
  clock.tick(IDLE_TIMEOUT_MS);
  assert.deepEqual(connections, ["live", "stale", "delayed", "disconnected"]);
});

test("retries after UNAVAILABLE", (context) => {
  const { socket, sockets, clock } = createFixture(context);
  socket.receiveError("UNAVAILABLE");
  clock.tick(MAX_BACKOFF_MS);
  assert.equal(sockets.length, 2);
});

test("does not retry a rejected query until it changes", (context) => {
  const { query, socket, connections, clock } = createFixture(context);
  socket.receiveError("INVALID_ARGUMENT");
  clock.tick(IDLE_TIMEOUT_MS);
  assert.deepEqual(connections, ["live", "rejected"]);
  query.setQuery(createQuery(1));
  assert.deepEqual(socket.commands.flatMap(Object.keys), ["unsubscribe", "subscribe"]);
});
