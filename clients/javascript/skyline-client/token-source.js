import { SkylineError, isRetryable } from "./errors.js";

/** The characters that a WebSocket subprotocol may hold. */
const TOKEN_PATTERN = /^[\w!#$%&'*+.^`|~-]+$/;

/** A gateway learns a new token or signing key within this time. */
const RENEWAL_TIMEOUT_MS = 10_000;
const MIN_PROVIDER_INTERVAL_MS = 1000;

/** A fixed token, or the latest one of a provider, which is asked again after a refusal. */
export class TokenSource {
  #provider;
  /** @type {{token: string | undefined} | undefined} Undefined with a provider. */
  fixed;
  /** @type {Promise<string | undefined> | undefined} */
  #request;
  #requestedAtMs = -Infinity;
  #needsRenewal = false;
  /** Whether a gateway has accepted a token since the last refusal. A first token that is refused is not retried. */
  #wasAccepted = false;
  /** Whether a gateway has accepted any token. From then on, standing queries wait for a valid one without a limit. */
  #wasEverAccepted = false;
  #providedAtMs = Infinity;
  #retryDeadlineMs = -Infinity;

  /** @param {string | (() => string | Promise<string>) | undefined} token */
  constructor(token) {
    if (typeof token === "function") {
      this.#provider = token;
    } else {
      this.fixed = { token: token === undefined ? undefined : requireWellFormedToken(token) };
      this.#request = Promise.resolve(token);
    }
  }

  /** Returns the same promise until the token is renewed. It rejects only with a SkylineError. */
  getToken() {
    const nowMs = performance.now();
    if (!this.#request || (this.#needsRenewal && nowMs - this.#requestedAtMs >= MIN_PROVIDER_INTERVAL_MS)) {
      this.#needsRenewal = false;
      this.#requestedAtMs = nowMs;
      this.#request = Promise.resolve()
        .then(this.#provider)
        .then(requireWellFormedToken)
        .finally(() => (this.#providedAtMs = performance.now()))
        .catch((cause) => {
          this.#needsRenewal = true;
          throw new SkylineError("UNAVAILABLE", `the token provider failed: ${cause}`, { cause });
        });
    }
    return this.#request;
  }

  recordAcceptance() {
    this.#wasAccepted = this.#wasEverAccepted = true;
  }

  /**
   * Returns `error`, or UNAVAILABLE while a new token may still help, so that calls retry and streams resume.
   * @param {SkylineError} error
   * @param {Promise<string | undefined>} request The result of `getToken` that the failed call has used.
   * @param {boolean} isWatch Whether that call is for the standing queries.
   */
  recordFailure(error, request, isWatch) {
    if (error.code !== "UNAUTHENTICATED" || !this.#provider) {
      // The other final errors, such as NOT_FOUND, follow the check of the token.
      if (!isRetryable(error.code)) {
        this.recordAcceptance();
      }
      return error;
    }
    const isFirstRefusal = request === this.#request && !this.#needsRenewal;
    this.#needsRenewal ||= isFirstRefusal;
    // A token can also expire unused, as during an outage.
    if (this.#wasAccepted || (isFirstRefusal && performance.now() - this.#providedAtMs > RENEWAL_TIMEOUT_MS)) {
      this.#wasAccepted = false;
      this.#retryDeadlineMs = performance.now() + RENEWAL_TIMEOUT_MS;
    }
    return (isWatch && this.#wasEverAccepted) || performance.now() < this.#retryDeadlineMs
      ? new SkylineError("UNAVAILABLE", `the token is being renewed: ${error.message}`)
      : error;
  }
}

/** @param {unknown} token */
function requireWellFormedToken(token) {
  if (typeof token !== "string" || !TOKEN_PATTERN.test(token)) {
    throw new TypeError("token must have only ASCII letters, digits and !#$%&'*+-.^_`|~");
  }
  return token;
}
