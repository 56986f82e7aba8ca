const UNKNOWN_OUTCOME_CODES = ["UNAVAILABLE", "DEADLINE_EXCEEDED", "INTERNAL", "CANCELLED", "UNKNOWN"];
const FINAL_CODES = [
  "INVALID_ARGUMENT",
  "OUT_OF_RANGE",
  "FAILED_PRECONDITION",
  "UNAUTHENTICATED",
  "PERMISSION_DENIED",
  "NOT_FOUND",
  "UNIMPLEMENTED",
  "ALREADY_EXISTS",
  "ABORTED",
  "DATA_LOSS",
];
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;

/** A failed call, or the reason why a standing query has ended or is interrupted. */
export class SkylineError extends Error {
  /**
   * @param {string} code The name of a gRPC status code, such as INVALID_ARGUMENT.
   * @param {string} message
   * @param {ErrorOptions} [options]
   */
  constructor(code, message, options) {
    super(message, options);
    this.name = "SkylineError";
    this.code = code;
  }
}

/**
 * Returns whether an update that failed with `code` may have been applied.
 * @param {string} code
 */
export function isOutcomeUnknown(code) {
  return UNKNOWN_OUTCOME_CODES.includes(code);
}

/** A browser sends a request again if its reused connection fails, and shows only the second response. */
export function mayHideAttempts() {
  return globalThis.navigator?.userAgent?.startsWith("Mozilla/") ?? false;
}

/** @param {string} code */
export function isRetryable(code) {
  return isOutcomeUnknown(code) || code === "RESOURCE_EXHAUSTED";
}

/** @param {string} code */
export function isGatewayCode(code) {
  return isRetryable(code) || FINAL_CODES.includes(code);
}

/**
 * Returns a jittered delay that doubles with `failureCount`, which starts at 1.
 * @param {number} failureCount
 */
export function computeBackoffMs(failureCount) {
  return Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** (failureCount - 1)) * (0.5 + Math.random() / 2);
}
