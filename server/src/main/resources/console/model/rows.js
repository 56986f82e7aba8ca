/** @import {AnswerChange, Member, Truck} from "../skyline-client/index.js" */
import { projectPosition, wrapOffset } from "./geometry.js";
import { joinNames } from "./names.js";

/**
 * One truck as the views show it. `x` and `y` are the weighted mean of its fixes in Mercator coordinates.
 * @typedef {ReturnType<typeof createRow>} Row
 */

/** @typedef {{truck: Truck, probability: number, expected_distance_miles: number, fixes_observed_at_ms?: number}} TruckDetails */

/** @param {TruckDetails} details */
export function createRow({ truck, probability, expected_distance_miles, fixes_observed_at_ms }) {
  const originX = truck.fixes[0].lon / 360;
  let totalWeight = 0;
  let offsetSum = 0;
  let ySum = 0;
  for (const fix of truck.fixes) {
    const { x, y } = projectPosition(fix);
    totalWeight += fix.weight;
    offsetSum += fix.weight * wrapOffset(x - originX);
    ySum += fix.weight * y;
  }
  return {
    id: truck.truck_id,
    equipment: truck.equipment ?? "",
    carrierId: truck.carrier_id ?? "",
    tags: joinNames(truck.tags ?? []),
    price: truck.price_per_mile,
    rating: truck.rating,
    hours: truck.hours_left,
    distance: expected_distance_miles,
    probability,
    fixTimeMs: Number(fixes_observed_at_ms),
    x: originX + offsetSum / totalWeight,
    y: ySum / totalWeight,
  };
}

/** @typedef {{reset: boolean, removals: string[], rows: Row[]}} RowChanges */

/**
 * @param {AnswerChange} change Of a query with include_details.
 * @returns {RowChanges}
 */
export function convertAnswer({ reset, removals, upserts }) {
  return { reset, removals, rows: /** @type {(Member & TruckDetails)[]} */ (upserts).map(createRow) };
}

/**
 * Returns whether `changes` holds any change.
 * @param {Map<string, Row>} rowsById
 * @param {RowChanges} changes
 */
export function applyChanges(rowsById, { reset, removals, rows }) {
  if (reset) {
    rowsById.clear();
  }
  removals.forEach((truckId) => rowsById.delete(truckId));
  rows.forEach((row) => rowsById.set(row.id, row));
  return reset || removals.length > 0 || rows.length > 0;
}
