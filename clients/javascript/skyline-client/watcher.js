/** @import {Gateways} from "./gateways.js" */
/** @import {WatchFrame} from "./messages.js" */
/** @import {StandingQuery} from "./standing-query.js" */
import { SkylineError, computeBackoffMs } from "./errors.js";
import { FrameDecoder } from "./frames.js";
import { createClosedError } from "./gateways.js";
import { encodeMessage } from "./json.js";
import { SUSPICION_DELAY_MS, sleepFor } from "./slowness.js";

const TICK_INTERVAL_MS = 100;
const SYNC_INTERVAL_MS = 1000;
const CUT_OFF_CHECK_INTERVAL_MS = 500;
const MAX_SILENCE_DOUBLING_COUNT = 4;

/** A gateway lists each answered query at least once a second. */
const MAX_FRAME_INTERVAL_MS = 1200;
const ACCESS_ERROR_CODES = ["UNAUTHENTICATED", "PERMISSION_DENIED"];

/** The gateway closes the connection at a larger message. */
const MAX_MESSAGE_BYTES = 1 << 20;
const TEXT_ENCODER = new TextEncoder();

/** A smaller decrease of the system clock's offset is jitter, which must not accumulate. */
const MIN_BACKWARD_STEP_MS = 250;

/**
 * @typedef {object} Connection
 * @property {string} url
 * @property {Promise<string | undefined>} tokenRequest
 * @property {WebSocket} [socket] Set once there is a token.
 * @property {boolean} isOpen
 * @property {number} lastMessageMs
 * @property {number} lastIntervalMs The time between the last two messages.
 * @property {number} lastSuspicionMs
 * @property {number} lastSyncMs
 * @property {number} lastFreshMs When a fresh frame last arrived, or another gateway was last looked for.
 * @property {number} [lastCutOffCheckMs]
 */

/** The WebSocket that carries all standing queries of a client. It exists while there are queries. */
export class Watcher {
  #gateways;
  /** @type {Set<StandingQuery>} */
  #queries = new Set();
  /** @type {Map<string, StandingQuery>} An id is never reused, so frames of an ended subscription are ignored. */
  #queriesById = new Map();
  #nextId = 0;
  /** @type {Connection | undefined} */
  #connection;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #ticker;
  #connectAtMs = 0;
  #failureCount = 0;
  #silenceCount = 0;
  #sleepMs = 0;
  #systemOffsetMs = Infinity;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
    gateways.onSlowGateway = (url, error) => {
      if (this.#connection?.url === url) {
        this.#reconnect(this.#connection, error);
      }
    };
    this.maxAgeMs = gateways.maxAgeMs;
    this.timeoutMs = gateways.timeoutMs;
  }

  get isConnected() {
    return this.#connection?.isOpen === true;
  }

  /** Returns a monotonic time. performance.now() may stop while the machine sleeps, which the system clock reveals. */
  getTimeMs() {
    const nowMs = performance.now();
    const offsetMs = Date.now() - nowMs;
    if (offsetMs > this.#systemOffsetMs || offsetMs < this.#systemOffsetMs - MIN_BACKWARD_STEP_MS) {
      this.#sleepMs += Math.max(0, offsetMs - this.#systemOffsetMs);
      this.#systemOffsetMs = offsetMs;
    }
    return Math.floor(nowMs + this.#sleepMs);
  }

  /** @param {StandingQuery} query */
  addQuery(query) {
    if (this.#gateways.isClosed) {
      throw createClosedError();
    }
    this.#gateways.getWebSocketClass();
    this.#connectIfDue();
    this.#queries.add(query);
    this.#ticker ??= setInterval(() => this.#onTick(), TICK_INTERVAL_MS);
    query.sendCommands();
  }

  /** @param {StandingQuery} query */
  removeQuery(query) {
    if (this.#queries.delete(query) && this.#queries.size === 0) {
      clearInterval(this.#ticker);
      this.#ticker = undefined;
      this.#closeConnection();
    }
  }

  /**
   * Returns a new query_id for `query`.
   * @param {StandingQuery} query
   */
  registerQuery(query) {
    const id = (this.#nextId++).toString(36);
    this.#queriesById.set(id, query);
    return id;
  }

  /** @param {string} id */
  unregisterQuery(id) {
    this.#queriesById.delete(id);
    this.sendCommand({ unsubscribe: { query_id: id } });
  }

  /** @param {object} command */
  sendCommand(command) {
    if (this.#connection?.isOpen) {
      this.#connection.socket?.send(encodeMessage(command));
    }
  }

  /**
   * A command that cannot be sent fails its query as an error frame does.
   * @param {"subscribe" | "move"} name
   * @param {string} id
   * @param {object} fields
   */
  sendQueryCommand(name, id, fields) {
    try {
      // With query_id first, the gateway can name the query even if it cannot parse the rest.
      const json = encodeMessage({ [name]: Object.assign({ query_id: id }, fields, { query_id: id }) });
      const byteCount = TEXT_ENCODER.encode(json).length;
      if (byteCount > MAX_MESSAGE_BYTES) {
        throw new RangeError(`it has ${byteCount} bytes, but a message must have at most ${MAX_MESSAGE_BYTES}`);
      }
      this.#connection?.socket?.send(json);
    } catch (cause) {
      const error = new SkylineError("INVALID_ARGUMENT", `the ${name} command cannot be sent: ${cause}`, { cause });
      queueMicrotask(() => this.#queriesById.get(id)?.handleError(error));
    }
  }

  /** @param {SkylineError} error */
  endQueries(error) {
    this.#closeConnection();
    [...this.#queries].forEach((query) => query.endQuery(error));
  }

  #onTick() {
    const connection = this.#connection;
    if (connection) {
      this.#checkConnection(connection);
    }
    this.#connectIfDue();
    for (const query of this.#queries) {
      query.sendCommands();
      query.reportState();
    }
  }

  /** @param {Connection} connection */
  #checkConnection(connection) {
    const { url } = connection;
    const nowMs = this.getTimeMs();
    // An idle fleet has long intervals between frames.
    const suspicionMs = Math.min(MAX_FRAME_INTERVAL_MS, SUSPICION_DELAY_MS + connection.lastIntervalMs);
    const isSuspect =
      nowMs - connection.lastMessageMs >= suspicionMs || connection.lastMessageMs > connection.lastFreshMs;
    if (isSuspect && nowMs - connection.lastSuspicionMs >= SUSPICION_DELAY_MS) {
      connection.lastSuspicionMs = nowMs;
      void this.#gateways.leaveIfSlow(url);
      void this.#reconnectIfOnlyStreamIsSilent(connection);
    }
    // A first answer can take longer than the timeout, so the timeout grows until one arrives.
    const timeoutMs = this.#gateways.attemptTimeoutMs * 2 ** Math.min(this.#silenceCount, MAX_SILENCE_DOUBLING_COUNT);
    if (nowMs - connection.lastMessageMs > timeoutMs) {
      this.#silenceCount++;
      this.#reconnect(connection, new SkylineError("DEADLINE_EXCEEDED", `${url} sent nothing for ${timeoutMs} ms`));
    } else if (connection.lastMessageMs - connection.lastFreshMs > this.#gateways.attemptTimeoutMs) {
      connection.lastFreshMs = nowMs;
      // During an outage of the whole cluster, a reconnect would only add the load of every first answer.
      void this.#gateways.selectReadyAlternative(url).then((isFound) => {
        if (isFound && connection.lastFreshMs === nowMs) {
          this.#reconnect(connection, new SkylineError("UNAVAILABLE", `${url} is stale, and another gateway is ready`));
        }
      });
    }
  }

  /**
   * Behind a load balancer, a probe can reach another gateway than the stream does.
   * @param {Connection} connection
   */
  async #reconnectIfOnlyStreamIsSilent(connection) {
    const { url, lastMessageMs } = connection;
    // A large message arrives only as a whole.
    if (
      this.getTimeMs() - lastMessageMs < MAX_FRAME_INTERVAL_MS * 2 ** this.#silenceCount ||
      [...this.#queries].some((query) => query.hasUnansweredCommand || query.state === "disconnected")
    ) {
      return;
    }
    const isServing = await this.#gateways.probeGateway(url, SUSPICION_DELAY_MS).then(Boolean, () => false);
    await sleepFor(TICK_INTERVAL_MS);
    if (isServing && connection === this.#connection && connection.lastMessageMs === lastMessageMs) {
      this.#silenceCount++;
      this.#reconnect(
        connection,
        new SkylineError("UNAVAILABLE", `the stream from ${url} is silent, but ${url} responds`),
      );
    }
  }

  #connectIfDue() {
    const nowMs = this.getTimeMs();
    if (this.#connection || nowMs < this.#connectAtMs) {
      return;
    }
    const url = this.#gateways.currentUrl;
    const { tokens } = this.#gateways;
    const tokenRequest = tokens.getToken();
    /** @type {Connection} */
    const connection = {
      url,
      tokenRequest,
      isOpen: false,
      lastMessageMs: nowMs,
      lastIntervalMs: 0,
      lastSuspicionMs: nowMs,
      lastSyncMs: nowMs,
      lastFreshMs: nowMs,
    };
    if (tokens.fixed) {
      this.#openSocket(connection, tokens.fixed.token);
      this.#connection = connection;
      return;
    }
    this.#connection = connection;
    tokenRequest
      .then(
        (token) => connection === this.#connection && this.#openSocket(connection, token),
        (error) => this.#reconnect(connection, error),
      )
      .catch((cause) =>
        this.endQueries(new SkylineError("INVALID_ARGUMENT", `cannot open ${url}: ${cause}`, { cause })),
      );
  }

  /**
   * @param {Connection} connection
   * @param {string | undefined} token
   */
  #openSocket(connection, token) {
    const { url } = connection;
    const socket = (connection.socket = this.#gateways.openSocket(url, token));
    socket.onopen = () => {
      this.#gateways.tokens.recordAcceptance();
      connection.isOpen = true;
      this.#syncClock(connection);
      this.#queries.forEach((query) => query.sendCommands());
    };
    const decoder = new FrameDecoder();
    socket.onmessage = (event) => this.#onFrame(connection, decoder.decodeFrame(event.data));
    socket.onerror = socket.onclose = () => {
      if (connection === this.#connection && !connection.isOpen) {
        void this.#checkAccess(url);
      }
      this.#reconnect(connection, new SkylineError("UNAVAILABLE", `the connection to ${url} failed`));
    };
  }

  /**
   * A WebSocket hides the status of a failed handshake, so a plain request finds out whether access was denied.
   * @param {string} url
   */
  async #checkAccess(url) {
    await this.#gateways.fetchText(url, "/v1/watch", undefined, this.#gateways.attemptTimeoutMs).catch((error) => {
      if (ACCESS_ERROR_CODES.includes(error.code)) {
        this.endQueries(error);
      }
    });
  }

  /**
   * @param {Connection} connection
   * @param {SkylineError} refusal
   */
  #handleLossOfAccess(connection, refusal) {
    const error = this.#gateways.tokens.recordFailure(refusal, connection.tokenRequest, true);
    if (error === refusal) {
      this.endQueries(error);
    } else {
      this.#reconnect(connection, error);
    }
  }

  /** @param {Connection} connection */
  #syncClock(connection) {
    connection.lastSyncMs = this.getTimeMs();
    this.sendCommand({ sync_clock: { client_time_ms: connection.lastSyncMs } });
  }

  /**
   * @param {Connection} connection
   * @param {WatchFrame} frame
   */
  #onFrame(connection, frame) {
    const nowMs = this.getTimeMs();
    connection.lastIntervalMs = nowMs - connection.lastMessageMs;
    connection.lastMessageMs = nowMs;
    if (frame.error) {
      const { code, message, query_id } = frame.error;
      if (query_id) {
        this.#queriesById.get(query_id)?.handleError(new SkylineError(code, message));
      } else if (ACCESS_ERROR_CODES.includes(code)) {
        this.#handleLossOfAccess(connection, new SkylineError(code, message));
      } else {
        // Any unanswered command may be the refused one, so all of them are repeated.
        const error = new SkylineError("UNKNOWN", `${connection.url} refused a command with ${code}: ${message}`);
        [...this.#queries].filter((query) => query.hasUnansweredCommand).forEach((query) => query.handleError(error));
      }
      return;
    }
    this.#failureCount = 0;
    if (nowMs - frame.sent_at_ms <= this.maxAgeMs / 8) {
      this.#silenceCount = 0;
    } else if (nowMs - connection.lastSyncMs >= SYNC_INTERVAL_MS) {
      // A stamp is early by the delay of the fastest sync_clock command, and by an allowance for drift.
      this.#syncClock(connection);
    }
    if (!frame.stale) {
      connection.lastFreshMs = nowMs;
    } else if (nowMs - (connection.lastCutOffCheckMs ?? -Infinity) >= CUT_OFF_CHECK_INTERVAL_MS) {
      connection.lastCutOffCheckMs = nowMs;
      void this.#reconnectIfCutOff(connection);
    }
    frame.answers.forEach((answer) => this.#queriesById.get(answer.query_id)?.applyAnswer(answer, frame));
  }

  /** @param {Connection} connection */
  async #reconnectIfCutOff(connection) {
    if (await this.#gateways.selectAlternativeIfCutOff(connection.url)) {
      const message = `${connection.url} does not reach a partition that another gateway reaches`;
      this.#reconnect(connection, new SkylineError("UNAVAILABLE", message));
    }
  }

  /**
   * @param {Connection} connection
   * @param {SkylineError} error
   */
  #reconnect(connection, error) {
    if (connection === this.#connection) {
      this.#closeConnection();
      this.#gateways.recordFailure(connection.url);
      this.#connectAtMs = this.getTimeMs() + computeBackoffMs(++this.#failureCount);
      [...this.#queries].forEach((query) => query.interruptQuery(error));
    }
  }

  #closeConnection() {
    const socket = this.#connection?.socket;
    this.#connection = undefined;
    if (socket) {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    }
  }
}
