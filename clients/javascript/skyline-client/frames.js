/** @import {Answer, Member, WatchFrame} from "./messages.js" */

/** Decodes the frames of one WebSocket, which may be in the compact encoding. It must get all of them, in order. */
export class FrameDecoder {
  /** @type {number[]} */
  #cut = [];
  /** @type {any[]} The details of trucks and the prefixes of resume tokens, by slot. */
  #values = [];

  /**
   * @param {string} json
   * @returns {WatchFrame}
   */
  decodeFrame(json) {
    const frame = JSON.parse(json);
    if (!frame.cut_delta) {
      return frame;
    }
    if (frame.cut_delta.length > 0) {
      this.#cut = /** @type {number[]} */ (frame.cut_delta).map((delta, index) => (this.#cut[index] ?? 0) + delta);
    }
    /** @type {(Answer | any[])[]} */
    const answers = frame.answers;
    return {
      ...frame,
      cut: this.#cut,
      answers: answers.map((answer) => (Array.isArray(answer) ? this.#decodeAnswer(answer) : answer)),
    };
  }

  /**
   * @param {any[]} fields
   * @returns {Answer}
   */
  #decodeAnswer([query_id, revision, totalCount, reset = false, members = [], removals = [], suffix, slot, prefix]) {
    const upserts = /** @type {any[][]} */ (members).map((member) => this.#decodeMember(member));
    const resume_token = suffix === undefined ? undefined : this.#resolveSlot(slot, prefix) + suffix;
    return { query_id, revision, reset, upserts, removals, resume_token, total_count: totalCount ?? undefined };
  }

  /**
   * @param {any[]} fields
   * @returns {Member}
   */
  #decodeMember([truck_id, probability, expected_distance_miles, slot, details]) {
    if (slot === undefined) {
      return { truck_id, probability };
    }
    const [price_per_mile, rating, hours_left, numbers, fixes_observed_at_ms, labels] = this.#resolveSlot(
      slot,
      details,
    );
    const fixes = [];
    for (let index = 0, latE7 = 0, lonE7 = 0; index < numbers.length; index += 3) {
      latE7 += numbers[index];
      lonE7 += numbers[index + 1];
      fixes.push({ lat: latE7 / 1e7, lon: lonE7 / 1e7, weight: numbers[index + 2] });
    }
    const truck = { truck_id, price_per_mile, rating, hours_left, fixes, available: true, expired: false, ...labels };
    if (truck.tags) {
      truck.tags = [...truck.tags];
    }
    return { truck_id, probability, truck, expected_distance_miles, fixes_observed_at_ms };
  }

  /**
   * @param {number} slot
   * @param {any} newValue
   */
  #resolveSlot(slot, newValue) {
    return (this.#values[slot] = newValue ?? this.#values[slot]);
  }
}
