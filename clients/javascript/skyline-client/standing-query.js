/** @import {Answer, DetailedMember, Member, Query, SkylineRequest, WatchFrame} from "./messages.js" */
/** @import {Watcher} from "./watcher.js" */
import { SkylineError, computeBackoffMs, isRetryable } from "./errors.js";
import { mergeChanges, sortMembers } from "./window.js";

/** A move waits this long at most for the answer to the previous one. */
const MOVE_TIMEOUT_MS = 2000;

/**
 * In every state but "live", the answer is exact for an earlier state of the fleet, if there is one.
 * - "stale": the gateway has marked it so.
 * - "delayed": its latest frame is older than `maxAgeMs`.
 * @typedef {"connecting" | "live" | "stale" | "delayed" | "disconnected" | "ended"} QueryState
 */

/** @typedef {{reset: boolean, upserts: Member[], removals: string[]}} AnswerChange With `reset`, upserts are the whole answer. */

/**
 * @typedef {object} QueryListener
 * @property {(change: AnswerChange, query: StandingQuery) => void} [onChange] Called for each frame, at least once a second.
 * @property {(state: QueryState, query: StandingQuery) => void} [onState] Called when the state or the error changes.
 */

/**
 * @typedef {object} Subscription One subscribe command and its moves.
 * @property {string} id
 * @property {number} revision Of the latest command.
 * @property {Map<number, Query>} queriesByRevision
 * @property {number} nextMoveMs 0 once the latest command is answered.
 */

/** A query and its current answer. `SkylineClient.subscribe` creates it. */
export class StandingQuery {
  /** @type {Map<string, Member>} The answer, by truck id. It changes in place. A window iterates in its order. */
  members = new Map();
  /** The size of the whole answer, which exceeds that of a window. */
  totalCount = 0;
  /** @type {number[]} The answer's cut, or `min_cut` before the first answer. No entry ever decreases. */
  cut;
  /** @type {Query | undefined} The query that `members` answers. It trails a move. */
  answeredQuery;
  /** @type {SkylineError | undefined} Why the state is "disconnected" or "ended". */
  error;

  #watcher;
  #listener;
  #includesDetails;
  /** @type {Query} */
  #query;
  /** @type {Subscription | undefined} */
  #subscription;
  /** @type {QueryState} */
  #state = "connecting";
  /** @type {{state: QueryState, message?: string}} */
  #reported = { state: "connecting" };
  #sentAtMs = -Infinity;
  #freshAtMs = -Infinity;
  #resumeToken = "";
  #failureCount = 0;
  #retryAtMs = 0;
  /** @type {Set<() => void>} */
  #waiters = new Set();

  /**
   * @param {Watcher} watcher
   * @param {SkylineRequest} request
   * @param {QueryListener} listener
   */
  constructor(watcher, request, listener) {
    const { min_cut = [], include_details = false, ...query } = structuredClone(request);
    this.#watcher = watcher;
    this.#listener = listener;
    this.#query = query;
    this.#includesDetails = include_details;
    this.cut = min_cut;
  }

  /** An upper bound on the time since the gateway created the latest frame that was not stale. */
  get ageMs() {
    return this.#watcher.getTimeMs() - this.#freshAtMs;
  }

  /** @returns {QueryState} */
  get state() {
    const isReceiving = this.#state === "live" || this.#state === "stale";
    return isReceiving && this.#watcher.getTimeMs() - this.#sentAtMs > this.#watcher.maxAgeMs ? "delayed" : this.#state;
  }

  /** Whether the answer is live, and is for the latest move. */
  get isCurrent() {
    return this.state === "live" && this.answeredQuery === this.#query;
  }

  /**
   * Changes the given fields. `undefined` removes a limit, and keeps the pickup or the threshold. `limit: undefined`
   * removes the window. Moves that follow each other quickly are conflated.
   * @param {Partial<Query>} changes
   */
  move(changes) {
    const query = mergeChanges(this.#query, structuredClone(changes));
    const fixedField = ["min_cut", "include_details"].find((field) => field in query);
    if (fixedField) {
      throw new SkylineError("INVALID_ARGUMENT", `${fixedField} is a field of subscribe, and a move cannot change it`);
    }
    query.pickup ??= this.#query.pickup;
    query.threshold ??= this.#query.threshold;
    this.#query = query;
    this.sendCommands();
  }

  /** Ends the query. Its last answer stays readable. */
  unsubscribe() {
    this.endQuery(new SkylineError("CANCELLED", "the query is unsubscribed"));
  }

  /**
   * Resolves once the answer is current and satisfies `condition`. Rejects if the query ends first.
   * @param {(query: StandingQuery) => boolean} [condition]
   * @param {number} [timeoutMs]
   * @returns {Promise<StandingQuery>}
   */
  async waitForAnswer(condition = () => true, timeoutMs = this.#watcher.timeoutMs) {
    const deadlineMs = performance.now() + timeoutMs;
    while (!(this.isCurrent && condition(this))) {
      if (this.#state === "ended") {
        throw this.error;
      }
      if (performance.now() > deadlineMs) {
        const cause = this.error ? `: ${this.error.message}` : "";
        throw new SkylineError(
          "DEADLINE_EXCEEDED",
          `no expected answer within ${timeoutMs} ms; the state is ${this.state}${cause}`,
        );
      }
      // Each frame and each of the watcher's ticks resolves this.
      await new Promise((resolve) => this.#waiters.add(() => resolve(undefined)));
    }
    return this;
  }

  // The remaining methods are for the watcher.

  /** @internal */
  get hasUnansweredCommand() {
    return this.#subscription !== undefined && this.#subscription.nextMoveMs > 0;
  }

  /** @internal Subscribes or moves, if that is due. */
  sendCommands() {
    const subscription = this.#subscription;
    const nowMs = this.#watcher.getTimeMs();
    if (this.#state === "ended" || !this.#watcher.isConnected) {
      return;
    }
    if (!subscription && nowMs >= this.#retryAtMs) {
      const id = this.#watcher.registerQuery(this);
      this.#subscription = {
        id,
        revision: 1,
        queriesByRevision: new Map([[1, this.#query]]),
        nextMoveMs: nowMs + MOVE_TIMEOUT_MS,
      };
      const position = this.#resumeToken
        ? { resume: { token: this.#resumeToken, cut: this.cut } }
        : { min_cut: this.cut };
      this.#watcher.sendQueryCommand("subscribe", id, {
        ...this.#query,
        ...position,
        include_details: this.#includesDetails,
      });
    } else if (subscription && nowMs >= subscription.nextMoveMs && this.#hasUnsentMove(subscription)) {
      subscription.queriesByRevision.set(++subscription.revision, this.#query);
      subscription.nextMoveMs = nowMs + MOVE_TIMEOUT_MS;
      this.#watcher.sendQueryCommand("move", subscription.id, {
        ...this.#query,
        clear_limits: true,
        clear_window: true,
      });
    }
  }

  /**
   * @internal
   * @param {Answer} answer
   * @param {WatchFrame} frame
   */
  applyAnswer({ revision, reset, upserts, removals, resume_token, total_count }, frame) {
    const subscription = /** @type {Subscription} */ (this.#subscription);
    if (reset) {
      this.members.clear();
    }
    removals.forEach((truckId) => this.members.delete(truckId));
    upserts.forEach((member) => this.members.set(member.truck_id, member));
    this.cut = [...frame.cut];
    this.#resumeToken = resume_token || this.#resumeToken;
    const previousQuery = this.answeredQuery;
    this.answeredQuery = subscription.queriesByRevision.get(revision);
    this.totalCount = total_count ?? this.members.size;
    if (this.answeredQuery?.limit && (upserts.length > 0 || this.answeredQuery !== previousQuery)) {
      const sorted = sortMembers(/** @type {Iterable<DetailedMember>} */ (this.members.values()), this.answeredQuery);
      this.members.clear();
      sorted.forEach((member) => this.members.set(member.truck_id, member));
    }
    this.error = undefined;
    this.#state = frame.stale ? "stale" : "live";
    this.#sentAtMs = frame.sent_at_ms;
    this.#freshAtMs = frame.stale ? this.#freshAtMs : frame.sent_at_ms;
    this.#failureCount = 0;
    if (revision === subscription.revision) {
      subscription.queriesByRevision.forEach((_, older, queries) => older < revision && queries.delete(older));
      subscription.nextMoveMs = 0;
      this.sendCommands();
    }
    this.#callListener(() => this.#listener.onChange?.({ reset, upserts, removals }, this));
    this.reportState();
  }

  /**
   * @internal Handles an error frame. A refused move also ends the subscription, whose revisions no longer match.
   * @param {SkylineError} error
   */
  handleError(error) {
    const isSuperseded = this.#subscription !== undefined && this.#hasUnsentMove(this.#subscription);
    if (isRetryable(error.code) || isSuperseded) {
      this.#retryAtMs = this.#watcher.getTimeMs() + computeBackoffMs(++this.#failureCount);
      this.interruptQuery(error);
    } else {
      this.endQuery(error);
    }
  }

  /**
   * @internal
   * @param {SkylineError} error
   * @param {"disconnected" | "ended"} [state]
   */
  interruptQuery(error, state = "disconnected") {
    if (this.#state !== "ended") {
      if (this.#subscription) {
        this.#watcher.unregisterQuery(this.#subscription.id);
      }
      this.#subscription = undefined;
      this.#state = state;
      this.error = error;
      this.reportState();
    }
  }

  /**
   * @internal
   * @param {SkylineError} error
   */
  endQuery(error) {
    this.#watcher.removeQuery(this);
    this.interruptQuery(error, "ended");
  }

  /** @internal */
  reportState() {
    const { state } = this;
    const message = this.error?.message;
    if (state !== this.#reported.state || message !== this.#reported.message) {
      this.#reported = { state, message };
      this.#callListener(() => this.#listener.onState?.(state, this));
    }
    this.#waiters.forEach((waiter) => waiter());
    this.#waiters.clear();
  }

  /** @param {Subscription} subscription */
  #hasUnsentMove({ revision, queriesByRevision }) {
    return queriesByRevision.get(revision) !== this.#query;
  }

  /**
   * A listener that throws or rejects may have missed a change, so its query ends. The other queries continue.
   * @param {() => unknown} call
   */
  #callListener(call) {
    try {
      const result = call();
      if (result instanceof Promise) {
        result.catch((cause) => this.#handleListenerFailure(cause));
      }
    } catch (cause) {
      this.#handleListenerFailure(cause);
    }
  }

  /** @param {unknown} cause */
  #handleListenerFailure(cause) {
    let description;
    try {
      console.error("A listener threw an exception, so its query is unsubscribed:", cause);
      description = String(cause);
    } catch {
      description = "a value without a string form";
    }
    this.endQuery(new SkylineError("CANCELLED", `the listener threw ${description}`, { cause }));
  }
}
