/** @import {ExplainResponse} from "../api/types.js" */
/** @import {Query} from "./query.js" */
import { formatProbability } from "./columns.js";
import { computeDistanceMiles } from "./geometry.js";

/** The gateway's probabilities are within this of the exact value. */
const PROBABILITY_TOLERANCE = 1e-9;

/**
 * Returns the verdict on a truck. An explanation ignores the limits, so they are compared here.
 * @param {ExplainResponse} explanation
 * @param {Query} query
 */
export function describeVerdict({ truck, probability }, { pickup, threshold, limits }) {
  const { max_distance_miles = Infinity, max_price_per_mile = Infinity, min_rating = 0, min_hours_left = 0 } = limits;
  const outsideCount = truck.fixes.filter((fix) => computeDistanceMiles(pickup, fix) > max_distance_miles).length;
  const probabilityText = `its probability ${formatProbability(probability)}`;
  const reasons = [
    probability < threshold - PROBABILITY_TOLERANCE && `${probabilityText} is below the threshold ${threshold}`,
    truck.price_per_mile > max_price_per_mile && `its price ${truck.price_per_mile} is above ${max_price_per_mile}`,
    truck.rating < min_rating && `its rating ${truck.rating} is below ${min_rating}`,
    truck.hours_left < min_hours_left && `its ${truck.hours_left} hours are below ${min_hours_left}`,
    outsideCount === truck.fixes.length && `it is farther than ${max_distance_miles} mi`,
  ].filter(Boolean);
  if (reasons.length > 0) {
    return `Excluded: ${reasons.join("; ")}.`;
  }
  if (outsideCount > 0) {
    return (
      `At the distance limit: ${probabilityText} counts all ${truck.fixes.length} fixes, ` +
      `but the answer omits the ${outsideCount} beyond ${max_distance_miles} mi.`
    );
  }
  return `Qualifies: ${probabilityText} meets the threshold ${threshold}.`;
}
