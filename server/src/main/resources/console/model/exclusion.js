/** @import {ExplainResponse, Query} from "../skyline-client/index.js" */
import { formatInteger, formatProbability } from "./columns.js";
import { joinNames } from "./names.js";
import { FILTER_NAMES, LIST_NAMES } from "./query.js";

/** With one of these the gateway reports a probability of 0, so the threshold is not a cause. */
const INELIGIBLE_EXCLUSIONS = [...FILTER_NAMES, "unavailable", "expired", "held"];
const MAX_DIGIT_COUNT = 17;

/**
 * Puts the gateway's verdict on a truck into words.
 * @param {Pick<ExplainResponse, "truck" | "probability" | "in_answer" | "exclusions">} explanation
 * @param {Query} query
 */
export function describeVerdict({ truck, probability, in_answer, exclusions }, query) {
  const radius = query.max_distance_miles === undefined ? "" : ` within ${query.max_distance_miles} mi`;
  const probabilityText = `its probability ${formatComparedProbability(probability, query.threshold, in_answer === true)}${radius}`;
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
    require_tags: `it has ${truck.tags ? `the tags ${joinNames(truck.tags)}` : "no tags"}, but the query requires ${joinNames([...(query.require_tags ?? [])])}`,
    only_carriers: truck.carrier_id
      ? `its carrier ${truck.carrier_id} is not among the query's only carriers`
      : "it has no carrier, but the query has a list of only carriers",
    exclude_carriers: `its carrier ${truck.carrier_id} is excluded`,
    unavailable: "it is not available",
    expired: "its position has expired",
    held: "it is held for a load",
  };
  const isIneligible = exclusions.some((exclusion) => INELIGIBLE_EXCLUSIONS.includes(exclusion));
  const causes = exclusions.filter((exclusion) => !isIneligible || exclusion !== "threshold");
  return `Excluded: ${causes.map((exclusion) => reasonsByExclusion[exclusion] ?? exclusion).join("; ")}.`;
}

/**
 * @param {ExplainResponse} explanation
 * @param {Query} query
 */
export function describeRivals({ rivals, rival_count, exclusions }, query) {
  if (exclusions.includes("equipment")) {
    return "It is not compared with the trucks of this query, because it has other equipment.";
  }
  if (isExcludedByFilter(exclusions)) {
    return "It is not compared with the trucks of this query, because a filter excludes it.";
  }
  const hasList = LIST_NAMES.some((name) => name in query);
  // The zone of such a query may have no trucks beyond the radius.
  const omitsDistantRivals = query.max_distance_miles !== undefined && (hasList || Boolean(query.equipment));
  if (rivals.length === 0) {
    const filter = hasList ? " that matches the filters" : query.equipment ? " with this equipment" : "";
    return `No truck${filter} beats it${omitsDistantRivals ? " from within the radius" : ""}.`;
  }
  const cap =
    rival_count > rivals.length ? `These are the ${rivals.length} most likely of ${formatInteger(rival_count)}. ` : "";
  const distant = omitsDistantRivals ? ", or beyond the radius," : "";
  return `${cap}A truck that another rival beats with certainty${distant} changes nothing, and may be left out.`;
}

/** @param {string[]} exclusions */
export function isExcludedByFilter(exclusions) {
  return exclusions.some((exclusion) => FILTER_NAMES.includes(exclusion));
}

/**
 * Adds digits until rounding does not move `probability` to the wrong side of `threshold`.
 * @param {number} probability
 * @param {number} threshold
 * @param {boolean} meetsThreshold
 */
function formatComparedProbability(probability, threshold, meetsThreshold) {
  // The gateway's comparison allows for rounding errors.
  const value = meetsThreshold ? Math.max(probability, threshold) : probability;
  let text = formatProbability(value);
  for (
    let digitCount = 3;
    Number(text) >= threshold !== meetsThreshold && digitCount <= MAX_DIGIT_COUNT;
    digitCount++
  ) {
    text = value.toPrecision(digitCount);
  }
  return text;
}
