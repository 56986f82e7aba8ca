/** @import {ExplainResponse, Query} from "../skyline-client/index.js" */
import { formatProbability } from "./columns.js";

/**
 * Puts the gateway's verdict on a truck into words.
 * @param {Pick<ExplainResponse, "truck" | "probability" | "in_answer" | "exclusions">} explanation
 * @param {Query} query
 */
export function describeVerdict({ truck, probability, in_answer, exclusions }, query) {
  const radius = query.max_distance_miles === undefined ? "" : ` within ${query.max_distance_miles} mi`;
  const probabilityText = `its probability ${formatProbability(probability)}${radius}`;
  if (in_answer) {
    return `Qualifies: ${probabilityText} meets the threshold ${query.threshold}.`;
  }
  /** @type {Partial<Record<string, string>>} */
  const reasonsByExclusion = {
    threshold: `${probabilityText} is below the threshold ${query.threshold}`,
    max_distance_miles: `it is farther than ${query.max_distance_miles} mi`,
    max_price_per_mile: `its price ${truck.price_per_mile} is above ${query.max_price_per_mile}`,
    min_rating: `its rating ${truck.rating} is below ${query.min_rating}`,
    min_hours_left: `its ${truck.hours_left} hours are below ${query.min_hours_left}`,
    equipment: `its equipment is ${truck.equipment ?? "not set"}, but the query asks for ${query.equipment}`,
    unavailable: "it is not available",
    expired: "its position has expired",
  };
  return `Excluded: ${exclusions.map((exclusion) => reasonsByExclusion[exclusion] ?? exclusion).join("; ")}.`;
}
