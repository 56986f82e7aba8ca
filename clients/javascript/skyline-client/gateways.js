import { SkylineError, computeBackoffMs, isGatewayCode, isOutcomeUnknown, isRetryable } from "./errors.js";
import { encodeMessage } from "./json.js";
import { SUSPICION_DELAY_MS, SlownessCheck } from "./slowness.js";
import { TokenSource } from "./token-source.js";

/**
 * @typedef {object} ClientOptions
 * @property {string[]} urls One or more gateways, such as http://127.0.0.1:7400.
 * @property {string | (() => string | Promise<string>)} [token] A function provides tokens that expire. It is called before
 *   the first request, and after a gateway has refused the last token, at most once a second.
 * @property {number} [timeoutMs] For how long a call or an update is retried. Default: 30,000.
 * @property {number} [attemptTimeoutMs] For how long one gateway may be silent. It doubles after each timeout. Default: 5,000.
 * @property {number} [maxAgeMs] An answer whose latest frame left the gateway longer ago is stale. Default: 2,000.
 * @property {typeof WebSocket} [WebSocket] Replaces the global class, which Node.js 20 lacks by default.
 */

/** The statuses of a proxy that say that it has not forwarded the request. The writer halves a batch at INVALID_ARGUMENT. */
const CODES_BY_PROXY_STATUS = new Map([
  [400, "FAILED_PRECONDITION"],
  [401, "UNAUTHENTICATED"],
  [403, "PERMISSION_DENIED"],
  [413, "INVALID_ARGUMENT"],
  [414, "FAILED_PRECONDITION"],
  [431, "FAILED_PRECONDITION"],
]);

/**
 * @typedef {object} CallOptions
 * @property {number} [waitMs] For how long the gateway may hold the request on purpose. It extends the timeouts.
 * @property {boolean} [isStream] The result is the Response, whose body the caller reads.
 */

/** The options and the HTTP transport. All traffic goes to one gateway until that fails or is slow. */
export class Gateways {
  #urls;
  #index;
  #WebSocket;
  #slownessCheck;
  /** @type {Map<AbortController, string>} The gateway of each request in progress. */
  #requests = new Map();
  isClosed = false;
  /** @type {((url: string, error: SkylineError) => void) | undefined} */
  onSlowGateway;

  /** @param {ClientOptions} options */
  constructor({ urls, token, timeoutMs = 30_000, attemptTimeoutMs = 5000, maxAgeMs = 2000, WebSocket }) {
    if (
      !Array.isArray(urls) ||
      urls.length === 0 ||
      !urls.every((url) => /^https?:\/\//.test(url) && URL.canParse(url))
    ) {
      throw new TypeError(`urls is ${JSON.stringify(urls)}, but must be an array of one or more http or https URLs`);
    }
    for (const [name, value] of Object.entries({ timeoutMs, attemptTimeoutMs, maxAgeMs })) {
      if (!(value > 0 && value < 2 ** 31)) {
        throw new RangeError(`${name} is ${value}, but must be above 0 and below 2^31`);
      }
    }
    this.#urls = urls.map((url) => url.replace(/\/$/, ""));
    this.#index = Math.floor(Math.random() * urls.length);
    this.#slownessCheck = new SlownessCheck(this.#urls, (url) => this.probeGateway(url, attemptTimeoutMs));
    this.tokens = new TokenSource(token);
    this.#WebSocket = WebSocket;
    this.timeoutMs = timeoutMs;
    this.attemptTimeoutMs = attemptTimeoutMs;
    this.maxAgeMs = maxAgeMs;
  }

  get currentUrl() {
    return this.#urls[this.#index];
  }

  /**
   * Selects the next gateway, unless an earlier failure of `url` has done so.
   * @param {string} url
   */
  recordFailure(url) {
    if (url === this.currentUrl) {
      this.#index = (this.#index + 1) % this.#urls.length;
    }
  }

  /**
   * Rejects unless the gateway responds in time.
   * @param {string} url
   * @param {number} timeoutMs
   */
  probeGateway(url, timeoutMs) {
    return this.fetchText(url, "/reachz", undefined, timeoutMs);
  }

  /**
   * Selects another gateway, and fails the calls to `url`, if `url` proves much slower than that one.
   * @param {string} url
   */
  async leaveIfSlow(url) {
    const replacement = url === this.currentUrl ? await this.#slownessCheck.findReplacement(url) : undefined;
    if (replacement && url === this.currentUrl) {
      this.#index = this.#urls.indexOf(replacement);
      const error = new SkylineError("UNAVAILABLE", `${url} is silent or slow, and ${replacement} responds`);
      this.#requests.forEach((requestUrl, request) => requestUrl === url && request.abort(error));
      this.onSlowGateway?.(url, error);
    }
  }

  /**
   * Selects a ready gateway other than `url`, and returns whether there is one.
   * @param {string} url
   */
  selectReadyAlternative(url) {
    return this.#selectAlternative(url, (other) => this.#isProbeResponse(other, "/readyz", "ok"));
  }

  /**
   * Selects another gateway if it reaches a partition that `url` does not reach, and returns whether it did.
   * @param {string} url
   */
  async selectAlternativeIfCutOff(url) {
    return (
      this.#urls.length > 1 &&
      (await this.#isProbeResponse(url, "/reachz", "incomplete")) &&
      this.#selectAlternative(url, (other) => this.#isProbeResponse(other, "/reachz", "complete"))
    );
  }

  /**
   * @param {string} url
   * @param {(other: string) => Promise<boolean>} isSuitable
   */
  async #selectAlternative(url, isSuitable) {
    const probes = this.#urls
      .filter((other) => other !== url)
      .map(async (other) => ((await isSuitable(other)) ? other : Promise.reject()));
    const selectedUrl = await Promise.any(probes).catch(() => undefined);
    if (selectedUrl) {
      this.#index = this.#urls.indexOf(selectedUrl);
    }
    return selectedUrl !== undefined;
  }

  /**
   * @param {string} url
   * @param {string} path
   * @param {string} expected
   */
  async #isProbeResponse(url, path, expected) {
    const text = await this.fetchText(url, path, undefined, this.attemptTimeoutMs).catch(() => "");
    return text.trim() === expected;
  }

  /** @returns {typeof WebSocket} */
  getWebSocketClass() {
    const socketClass = this.#WebSocket ?? globalThis.WebSocket;
    if (!socketClass) {
      throw new TypeError("WebSocket is not defined: pass the option, or run Node.js 20 with --experimental-websocket");
    }
    return socketClass;
  }

  /**
   * @param {string} url
   * @param {string | undefined} token
   */
  openSocket(url, token) {
    const protocols = token === undefined ? [] : ["skyline", `bearer.${token}`];
    return new (this.getWebSocketClass())(`${url.replace(/^http/, "ws")}/v1/watch?encoding=compact`, protocols);
  }

  /**
   * Makes an idempotent call, with retries until the timeout.
   * @param {string} path
   * @param {object} [message] The body of a POST request.
   * @param {(error: SkylineError) => boolean} [allowsRetry] Is asked before each retry.
   * @param {CallOptions} [options]
   */
  async callWithRetries(path, message, allowsRetry = () => true, options = {}) {
    const body = message && encodeMessage(message);
    const deadlineMs = performance.now() + this.timeoutMs + (options.waitMs ?? 0);
    let timeoutCount = 0;
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await this.callOnce(path, body, timeoutCount, deadlineMs, options);
      } catch (error) {
        const { code } = /** @type {SkylineError} */ (error);
        timeoutCount += code === "DEADLINE_EXCEEDED" ? 1 : 0;
        const backoffMs = this.findRetryDelayMs(code, attemptCount, deadlineMs);
        if (backoffMs === undefined) {
          throw error;
        }
        await new Promise((resolve) => setTimeout(resolve, backoffMs));
        if (!allowsRetry(/** @type {SkylineError} */ (error))) {
          throw error;
        }
      }
    }
  }

  /**
   * Returns undefined if the failure is final.
   * @param {string} code
   * @param {number} attemptCount
   * @param {number} deadlineMs
   */
  findRetryDelayMs(code, attemptCount, deadlineMs) {
    const backoffMs = computeBackoffMs(attemptCount);
    return isRetryable(code) && !this.isClosed && performance.now() + backoffMs < deadlineMs ? backoffMs : undefined;
  }

  /**
   * Rejects only with a SkylineError.
   * @param {string} path
   * @param {string | undefined} body
   * @param {number} timeoutCount The earlier attempts that timed out.
   * @param {number} deadlineMs
   * @param {CallOptions} [options]
   */
  async callOnce(path, body, timeoutCount, deadlineMs, { waitMs = 0, isStream = false } = {}) {
    const url = this.currentUrl;
    const attemptMs = Math.min(this.attemptTimeoutMs * 2 ** timeoutCount + waitMs, deadlineMs - performance.now());
    const timeoutMs = Math.max(1, Math.ceil(attemptMs));
    const startMs = performance.now();
    const suspicionTimer = setInterval(() => {
      if (performance.now() - startMs >= waitMs) {
        void this.leaveIfSlow(url);
      }
    }, SUSPICION_DELAY_MS);
    try {
      return isStream
        ? await this.#fetchResponse(url, path, body, timeoutMs, async (response) => response)
        : JSON.parse(await this.fetchText(url, path, body, timeoutMs));
    } catch (cause) {
      const error =
        cause instanceof SkylineError ? cause : new SkylineError("UNKNOWN", `${url}${path} is not JSON`, { cause });
      if (isOutcomeUnknown(error.code)) {
        this.recordFailure(url);
      }
      throw error;
    } finally {
      clearInterval(suspicionTimer);
    }
  }

  /**
   * @param {string} url
   * @param {string} path
   * @param {string | undefined} body
   * @param {number} timeoutMs
   */
  fetchText(url, path, body, timeoutMs) {
    return this.#fetchResponse(url, path, body, timeoutMs, (response) => response.text());
  }

  /**
   * @template T
   * @param {string} url
   * @param {string} path
   * @param {string | undefined} body
   * @param {number} timeoutMs
   * @param {(response: Response) => Promise<T>} readResponse
   */
  async #fetchResponse(url, path, body, timeoutMs, readResponse) {
    if (this.isClosed) {
      throw createClosedError();
    }
    const request = new AbortController();
    const timer = setTimeout(() => {
      request.abort(new SkylineError("DEADLINE_EXCEEDED", `${url}${path} did not respond within ${timeoutMs} ms`));
    }, timeoutMs);
    this.#requests.set(request, url);
    // Probes need no token, and say nothing about one.
    const tokenRequest = path.startsWith("/v1/") ? this.tokens.getToken() : undefined;
    try {
      const token = await new Promise((resolve, reject) => {
        request.signal.onabort = () => reject(request.signal.reason);
        Promise.resolve(tokenRequest).then(resolve, reject);
      });
      /** @type {Record<string, string>} */
      const headers = token === undefined ? {} : { authorization: `Bearer ${token}` };
      const method = body === undefined ? "GET" : "POST";
      const response = await fetch(url + path, { method, headers, body, signal: request.signal });
      if (!response.ok) {
        const error = parseError(response, await response.text());
        throw tokenRequest ? this.tokens.recordFailure(error, tokenRequest, path === "/v1/watch") : error;
      }
      if (tokenRequest) {
        this.tokens.recordAcceptance();
      }
      return await readResponse(response);
    } catch (cause) {
      throw cause instanceof SkylineError
        ? cause
        : (request.signal.reason ?? new SkylineError("UNAVAILABLE", `the connection to ${url} failed`, { cause }));
    } finally {
      clearTimeout(timer);
      this.#requests.delete(request);
    }
  }

  close() {
    this.isClosed = true;
    this.#requests.forEach((_, request) => request.abort(createClosedError()));
  }
}

export function createClosedError() {
  return new SkylineError("CANCELLED", "the client is closed");
}

/**
 * @param {Response} response
 * @param {string} text
 */
function parseError(response, text) {
  try {
    const { code, message } = JSON.parse(text).error;
    // A proxy's error can have the same form, with a code of its own.
    if (isGatewayCode(code)) {
      return new SkylineError(code, message ?? text);
    }
  } catch {
    // The body is not a gateway's.
  }
  const title = /<title>(.{1,200}?)<\/title>/.exec(text)?.[1];
  return new SkylineError(
    CODES_BY_PROXY_STATUS.get(response.status) ?? "UNKNOWN",
    `${response.url} failed with HTTP status ${response.status}${title ? ` from a proxy: ${title}` : ""}`,
  );
}
