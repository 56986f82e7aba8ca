/** @import {DetailedMember, Query, Truck, Window} from "./messages.js" */

/** As changes of a query, it removes the window. */
export const NO_WINDOW = { order_by: undefined, score_weights: undefined, limit: undefined, offset: undefined };

/**
 * Returns `query` with `changes`. Removing the limit removes the whole window, and leaving the order "score" its weights.
 * @param {Query} query
 * @param {Partial<Query>} changes
 * @returns {Query}
 */
export function mergeChanges(query, changes) {
  const removesWindow = "limit" in changes && (changes.limit ?? undefined) === undefined;
  const removesWeights = "order_by" in changes && changes.order_by !== "score";
  return { ...query, ...(removesWindow && NO_WINDOW), ...(removesWeights && { score_weights: undefined }), ...changes };
}

/**
 * Lower is better.
 * @param {{truck: Pick<Truck, "price_per_mile" | "rating" | "hours_left">, expected_distance_miles: number}} member
 * @param {Window["score_weights"]} weights
 */
export function computeScore({ truck, expected_distance_miles }, weights) {
  return (
    (weights?.price_per_mile ?? 0) * truck.price_per_mile +
    (weights?.distance_miles ?? 0) * expected_distance_miles -
    (weights?.rating ?? 0) * truck.rating -
    (weights?.hours_left ?? 0) * truck.hours_left
  );
}

/**
 * Returns `members` in the order of a window: best first, then the nearer truck, then the lower id in UTF-8 order.
 * @param {Iterable<DetailedMember>} members
 * @param {Window} window
 */
export function sortMembers(members, window) {
  return [...members].sort(
    (left, right) =>
      computeKey(left, window) - computeKey(right, window) ||
      left.expected_distance_miles - right.expected_distance_miles ||
      compareIds(left.truck_id, right.truck_id),
  );
}

/**
 * Rounds as the server does, so that values which differ only by a rounding error are ties.
 * @param {DetailedMember} member
 * @param {Window} window
 */
function computeKey(member, { order_by, score_weights }) {
  switch (order_by) {
    case "price_per_mile":
      return member.truck.price_per_mile;
    case "distance":
      return member.expected_distance_miles;
    case "rating":
    case "hours_left":
      return -member.truck[order_by];
    case "score":
      return Math.floor(computeScore(member, score_weights) * 1e9 + 0.5);
    default:
      return -Math.floor(member.probability * 1e12 + 0.5);
  }
}

/**
 * Compares code points, which is the order of UTF-8. The operator < compares UTF-16 units, which is not.
 * @param {string} left
 * @param {string} right
 */
function compareIds(left, right) {
  let index = 0;
  while (index < left.length && left[index] === right[index]) {
    index++;
  }
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}
