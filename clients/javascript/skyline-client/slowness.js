/** A gateway is suspected when a call or an active stream has waited this long. */
export const SUSPICION_DELAY_MS = 300;

/** A probe may take this much longer than twice that of another gateway. The rest of its time is its excess. */
const TOLERANCE_MS = 50;
const INITIAL_EXCESS_LIMIT_MS = 300;
const PROBE_INTERVAL_MS = 100;
const MAX_ROUND_COUNT = 12;
const MAX_FAST_ROUND_COUNT = 2;
const MAX_WITNESS_COUNT = 3;

/** A verdict within this time of the last one doubles the limit. */
const VERDICT_MEMORY_MS = 10_000;

/** @param {number} delayMs */
export function sleepFor(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * Finds out whether a gateway is silent or slow, by comparing its probes with those of a second one, the witness. If both
 * are slow, the cluster or the client is overloaded, and a reconnect would only add load.
 */
export class SlownessCheck {
  #urls;
  #probeGateway;
  #excessLimitMs = INITIAL_EXCESS_LIMIT_MS;
  #lastVerdictMs = -Infinity;
  #isRunning = false;

  /**
   * @param {string[]} urls
   * @param {(url: string) => Promise<unknown>} probeGateway Rejects unless the gateway serves.
   */
  constructor(urls, probeGateway) {
    this.#urls = urls;
    this.#probeGateway = probeGateway;
  }

  /**
   * Returns a gateway that should replace `url`. Returns undefined at once while another check runs.
   * @param {string} url
   */
  async findReplacement(url) {
    if (this.#isRunning || this.#urls.every((other) => other === url)) {
      return undefined;
    }
    this.#isRunning = true;
    if (performance.now() - this.#lastVerdictMs > VERDICT_MEMORY_MS) {
      this.#excessLimitMs = INITIAL_EXCESS_LIMIT_MS;
    }
    const replacement = await this.#compareProbes(url).catch(() => undefined);
    if (replacement) {
      this.#lastVerdictMs = performance.now();
      this.#excessLimitMs *= 2;
    }
    this.#isRunning = false;
    return replacement;
  }

  /**
   * Rejects if no witness responds.
   * @param {string} url
   */
  async #compareProbes(url) {
    let excessMs = 0;
    let fastRoundCount = 0;
    for (let round = 0; round < MAX_ROUND_COUNT; round++) {
      const startMs = performance.now();
      let endMs = Infinity;
      const recordEnd = () => (endMs = performance.now());
      const probe = this.#probeGateway(url).then(recordEnd, recordEnd);
      await Promise.race([probe, sleepFor(TOLERANCE_MS)]);
      let allowedEndMs = startMs + TOLERANCE_MS;
      if (endMs === Infinity) {
        allowedEndMs += 2 * (await this.#findWitness(url)).durationMs;
        await Promise.race([probe, sleepFor(allowedEndMs + this.#excessLimitMs - excessMs - performance.now())]);
      }
      // A witness must respond after the deadline, so a pause of this process or of its network causes no verdict.
      if (endMs === Infinity) {
        const witness = await this.#findWitness(url);
        await Promise.race([probe, sleepFor(witness.durationMs + TOLERANCE_MS)]);
        if (endMs === Infinity) {
          return witness.url;
        }
      }
      excessMs += Math.max(0, endMs - allowedEndMs);
      fastRoundCount = endMs > allowedEndMs ? 0 : fastRoundCount + 1;
      if (excessMs === 0 || fastRoundCount > MAX_FAST_ROUND_COUNT) {
        break;
      }
      await sleepFor(PROBE_INTERVAL_MS);
    }
    return undefined;
  }

  /**
   * Returns the first of a few random other gateways to respond.
   * @param {string} url
   */
  #findWitness(url) {
    const startMs = performance.now();
    const others = this.#urls.filter((other) => other !== url);
    const offset = Math.floor(Math.random() * others.length);
    return Promise.any(
      [...others.slice(offset), ...others.slice(0, offset)]
        .slice(0, MAX_WITNESS_COUNT)
        .map((other) =>
          this.#probeGateway(other).then(() => ({ url: other, durationMs: performance.now() - startMs })),
        ),
    );
  }
}
