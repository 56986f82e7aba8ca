/** @import {Answer, ApiError, Int64, WatchFrame} from "./types.js" */
/** @import {Query} from "../model/query.js" */
import { isSameQuery } from "../model/query.js";

export const MOVE_INTERVAL_MS = 100;
/** A move waits this long at most for the answer to the previous one. */
export const MOVE_TIMEOUT_MS = 2000;
/** The gateway lists a query at least once a second, and a fresh answer is at most 2 seconds old. */
export const DELAY_TIMEOUT_MS = 2000;
export const IDLE_TIMEOUT_MS = 20_000;
export const MAX_BACKOFF_MS = 4000;
const MIN_BACKOFF_MS = 250;
const RETRYABLE_CODES = ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED", "ABORTED", "INTERNAL"];

/** @typedef {"connecting" | "live" | "stale" | "delayed" | "disconnected" | "rejected"} Connection */

/**
 * @typedef {object} Listener
 * @property {(answer: Answer, query: Query) => void} onAnswer Receives each change, and the query that it is for.
 * @property {(connection: Connection, error?: ApiError) => void} onConnection
 */

/**
 * Keeps one query subscribed over a WebSocket. Every subscription carries the last received cut as min_cut, so the
 * answer never goes back in time. Commands are conflated: the latest query is sent once the previous one is answered.
 */
export class StandingQuery {
  #openSocket;
  #listener;
  #query;
  /** @type {WebSocket | null} */
  #socket = null;
  #isOpen = false;
  #backoffMs = MIN_BACKOFF_MS;
  /** @type {Int64[]} */
  #cut = [];
  #subscriptionCount = 0;
  /** @type {{id: string, revision: number, sentQuery: Query, queriesByRevision: Map<number, Query>} | null} */
  #subscription = null;
  #isAwaitingAnswer = false;
  /** @type {Map<string, ReturnType<typeof setTimeout>>} */
  #timers = new Map();

  /**
   * @param {() => WebSocket} openSocket
   * @param {Query} query
   * @param {Listener} listener
   */
  constructor(openSocket, query, listener) {
    this.#openSocket = openSocket;
    this.#query = query;
    this.#listener = listener;
  }

  /** Opens a connection, and closes the current one if there is one. */
  connect() {
    this.#closeSocket();
    const socket = this.#openSocket();
    this.#socket = socket;
    socket.onopen = () => {
      this.#isOpen = true;
      this.#sendQuery();
    };
    socket.onmessage = (event) => this.#onFrame(JSON.parse(event.data));
    socket.onclose = () => this.#scheduleReconnect();
    this.#restartFrameTimers();
  }

  /** @param {Query} query */
  setQuery(query) {
    this.#query = query;
    this.#sendQuery();
  }

  #sendQuery() {
    const query = this.#query;
    const subscription = this.#subscription;
    if (
      !this.#isOpen ||
      this.#isAwaitingAnswer ||
      this.#timers.has("interval") ||
      isSameQuery(query, subscription?.sentQuery)
    ) {
      return;
    }
    if (subscription && JSON.stringify(subscription.sentQuery.limits) === JSON.stringify(query.limits)) {
      subscription.sentQuery = query;
      subscription.queriesByRevision.set(++subscription.revision, query);
      this.#sendCommand({ move: { query_id: subscription.id, pickup: query.pickup, threshold: query.threshold } });
    } else {
      this.#subscribe(query);
    }
    this.#isAwaitingAnswer = true;
    this.#startTimer("interval", MOVE_INTERVAL_MS, () => this.#sendQuery());
    this.#startTimer("move", MOVE_TIMEOUT_MS, () => this.#allowNextCommand());
  }

  /**
   * A move cannot change the limits. The new query_id separates the new subscription's frames from those in flight.
   * @param {Query} query
   */
  #subscribe(query) {
    this.#unsubscribe();
    const id = `console-${++this.#subscriptionCount}`;
    this.#subscription = { id, revision: 1, sentQuery: query, queriesByRevision: new Map([[1, query]]) };
    const { pickup, threshold, limits } = query;
    this.#sendCommand({
      subscribe: { query_id: id, pickup, threshold, ...limits, min_cut: this.#cut, include_details: true },
    });
    this.#restartFrameTimers();
  }

  #unsubscribe() {
    if (this.#subscription) {
      this.#sendCommand({ unsubscribe: { query_id: this.#subscription.id } });
      this.#subscription = null;
    }
  }

  /** @param {WatchFrame} frame */
  #onFrame(frame) {
    const subscription = this.#subscription;
    if (!subscription) {
      return;
    }
    if (frame.error?.query_id === subscription.id) {
      this.#onError(frame.error);
      return;
    }
    for (const answer of frame.answers ?? []) {
      const query = subscription.queriesByRevision.get(answer.revision);
      if (answer.query_id !== subscription.id || !query) {
        continue;
      }
      this.#cut = frame.cut;
      this.#backoffMs = MIN_BACKOFF_MS;
      this.#restartFrameTimers();
      this.#listener.onAnswer(answer, query);
      this.#listener.onConnection(frame.stale ? "stale" : "live");
      if (answer.revision === subscription.revision) {
        subscription.queriesByRevision = new Map([[answer.revision, query]]);
        this.#allowNextCommand();
      }
    }
  }

  /** @param {ApiError} error */
  #onError(error) {
    if (RETRYABLE_CODES.includes(error.code)) {
      this.#scheduleReconnect(error);
      return;
    }
    const isSuperseded = !isSameQuery(this.#query, this.#subscription?.sentQuery);
    this.#unsubscribe();
    this.#stopTimers();
    this.#isAwaitingAnswer = false;
    this.#listener.onConnection("rejected", error);
    if (isSuperseded) {
      this.#sendQuery();
    }
  }

  #allowNextCommand() {
    this.#isAwaitingAnswer = false;
    this.#sendQuery();
  }

  #restartFrameTimers() {
    if (this.#isOpen) {
      this.#startTimer("delay", DELAY_TIMEOUT_MS, () => this.#listener.onConnection("delayed"));
    }
    this.#startTimer("idle", IDLE_TIMEOUT_MS, () => this.#scheduleReconnect());
  }

  /** @param {ApiError} [error] */
  #scheduleReconnect(error) {
    this.#closeSocket();
    this.#startTimer("reconnect", this.#backoffMs * (0.5 + Math.random() / 2), () => this.connect());
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    this.#listener.onConnection("disconnected", error);
  }

  #closeSocket() {
    if (this.#socket) {
      this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    this.#socket = this.#subscription = null;
    this.#isOpen = this.#isAwaitingAnswer = false;
    this.#stopTimers();
  }

  /** @param {object} command */
  #sendCommand(command) {
    this.#socket?.send(JSON.stringify(command));
  }

  /**
   * @param {"interval" | "move" | "delay" | "idle" | "reconnect"} name A running timer of this name is replaced.
   * @param {number} delayMs
   * @param {() => void} callback
   */
  #startTimer(name, delayMs, callback) {
    clearTimeout(this.#timers.get(name));
    const timer = setTimeout(() => {
      this.#timers.delete(name);
      callback();
    }, delayMs);
    this.#timers.set(name, timer);
  }

  #stopTimers() {
    this.#timers.forEach((timer) => clearTimeout(timer));
    this.#timers.clear();
  }
}
