const TICK_INTERVAL_MS = 250;

/**
 * Repeats a call, and tracks the age of its result. The age counts from the start of the call, so it includes any
 * delay in the network.
 * @template T
 */
export class Poller {
  /** @type {T | undefined} The latest call's result. */
  result;
  /** @type {Error & {code?: string} | undefined} The latest call's failure. */
  error;

  #intervalMs;
  #onTick;
  /** @type {{call: () => Promise<T>, dueMs: number, isInProgress: boolean} | undefined} */
  #job;
  #resultStartMs = -Infinity;

  /**
   * @param {number} intervalMs From the end of one call to the start of the next.
   * @param {() => void} onTick Runs after each call, and four times a second while the poller is started.
   */
  constructor(intervalMs, onTick) {
    this.#intervalMs = intervalMs;
    this.#onTick = onTick;
    setInterval(() => this.#runTick(), TICK_INTERVAL_MS);
  }

  get ageMs() {
    return performance.now() - this.#resultStartMs;
  }

  /** Whether a call has taken about 2 seconds or more, or has failed. */
  get isOverdue() {
    return this.error !== undefined || this.ageMs > this.#intervalMs + 2000;
  }

  /**
   * Replaces the call, and discards the previous one's result.
   * @param {() => Promise<T>} call
   * @param {number} [delayMs]
   */
  start(call, delayMs = 0) {
    this.stop();
    this.#job = { call, dueMs: performance.now() + delayMs, isInProgress: false };
    setTimeout(() => this.#runTick(), delayMs + 1);
  }

  stop() {
    this.#job = this.result = this.error = undefined;
    this.#resultStartMs = -Infinity;
  }

  /** Makes the next call at the next tick. */
  skipInterval() {
    if (this.#job) {
      this.#job.dueMs = 0;
    }
  }

  #runTick() {
    const job = this.#job;
    if (job) {
      if (!job.isInProgress && performance.now() >= job.dueMs && !document.hidden) {
        void this.#makeCall(job);
      }
      this.#onTick();
    }
  }

  /** @param {{call: () => Promise<T>, dueMs: number, isInProgress: boolean}} job */
  async #makeCall(job) {
    const startMs = performance.now();
    job.isInProgress = true;
    const [outcome] = await Promise.allSettled([job.call()]);
    job.isInProgress = false;
    job.dueMs = performance.now() + this.#intervalMs;
    if (job !== this.#job) {
      return;
    }
    if (outcome.status === "fulfilled") {
      [this.result, this.error, this.#resultStartMs] = [outcome.value, undefined, startMs];
    } else {
      this.error = outcome.reason;
    }
    this.#onTick();
  }
}
