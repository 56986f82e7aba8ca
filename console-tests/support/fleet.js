/**
 * Returns a truck of a fleet in which none beats another, because price and hours both rise with `index`. All are in
 * every answer. They lie on a spiral around Kansas City.
 * @param {number} index From 0 to 9,999.
 * @param {number} [latOffset]
 */
export function createUnbeatenTruck(index, latOffset = 0) {
  const radius = 7 * Math.sqrt(((index * 7919) % 10_000) / 10_000);
  const lat = 39.1 + radius * Math.sin(index) + latOffset;
  const lon = -94.6 + 2 * radius * Math.cos(index);
  return {
    truck_id: `T${index}`,
    price_per_mile: (1000 + index) / 1000,
    rating: 4,
    hours_left: index / 100,
    equipment: "tanker",
    fixes: Array.from({ length: 5 }, (_, fixIndex) => ({ lat: lat + fixIndex / 3000, lon: lon - fixIndex / 7000 })),
  };
}

export const UNBEATEN_FLEET = Array.from({ length: 10_000 }, (_, index) => createUnbeatenTruck(index));
