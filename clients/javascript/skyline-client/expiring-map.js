/**
 * A map that drops each entry a fixed time after it was last set.
 * @template V
 */
export class ExpiringMap {
  #retentionMs;
  /** @type {Map<string, {value: V, expiryMs: number}>} In ascending order of `expiryMs`. */
  #entries = new Map();

  /** @param {number} retentionMs */
  constructor(retentionMs) {
    this.#retentionMs = retentionMs;
  }

  /** @param {string} key */
  get(key) {
    this.#dropExpiredEntries();
    return this.#entries.get(key)?.value;
  }

  /**
   * @param {string} key
   * @param {V} value
   */
  set(key, value) {
    this.delete(key);
    this.#entries.set(key, { value, expiryMs: performance.now() + this.#retentionMs });
  }

  /** @param {string} key */
  delete(key) {
    this.#entries.delete(key);
  }

  #dropExpiredEntries() {
    for (const [key, { expiryMs }] of this.#entries) {
      if (expiryMs > performance.now()) {
        return;
      }
      this.#entries.delete(key);
    }
  }
}
