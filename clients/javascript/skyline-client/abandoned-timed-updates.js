import { ExpiringMap } from "./expiring-map.js";

/** A valid time is at most this far ahead of the cluster's clock. */
const RETENTION_MS = 300_000;

/** Exceeds the difference between the clocks of two nodes. */
const CLOCK_TOLERANCE_MS = 10_000;

/**
 * The updates with a time that have failed, but may still apply. If that time is ahead of the cluster's clock, such an
 * update would undo a later one without a time. It cannot once it has applied, so the writer repeats it first.
 */
export class AbandonedTimedUpdates {
  /** @type {ExpiringMap<Map<string, {timeMs: number, json: string}>>} The newest update with each set of fields. */
  #updatesByTruckId = new ExpiringMap(RETENTION_MS);

  /**
   * @param {string} truckId
   * @param {string} json
   */
  addUpdate(truckId, json) {
    const update = JSON.parse(json);
    const timeMs = Number(update.observed_at_ms);
    const fields = String(Object.keys(update).filter((name) => update[name] !== null));
    const updates = this.#updatesByTruckId.get(truckId) ?? new Map();
    if (timeMs > (updates.get(fields)?.timeMs ?? -Infinity)) {
      updates.set(fields, { timeMs, json });
    }
    this.#updatesByTruckId.set(truckId, updates);
  }

  /** @param {string} truckId */
  hasTruck(truckId) {
    return this.#updatesByTruckId.get(truckId) !== undefined;
  }

  /**
   * Forgets the truck's updates, and returns the JSON of those whose time may be ahead of `clusterTimeMs`.
   * @param {string} truckId
   * @param {number} clusterTimeMs
   */
  takeFutureUpdates(truckId, clusterTimeMs) {
    const updates = [...(this.#updatesByTruckId.get(truckId)?.values() ?? [])];
    this.#updatesByTruckId.delete(truckId);
    return updates.filter(({ timeMs }) => timeMs >= clusterTimeMs - CLOCK_TOLERANCE_MS).map(({ json }) => json);
  }
}
