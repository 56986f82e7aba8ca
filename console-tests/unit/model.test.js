import assert from "node:assert/strict";
import { test } from "node:test";
import { Viewport } from "../../server/src/main/resources/console/map/viewport.js";
import {
  PLOT_COLUMNS,
  formatAge,
  formatProbability,
  sortRows,
} from "../../server/src/main/resources/console/model/columns.js";
import { describeRivals, describeVerdict } from "../../server/src/main/resources/console/model/exclusion.js";
import {
  EARTH_RADIUS_MILES,
  RADIANS_PER_DEGREE,
  computeDestination,
  listTicks,
  projectPosition,
  unprojectPoint,
} from "../../server/src/main/resources/console/model/geometry.js";
import { describeHold } from "../../server/src/main/resources/console/model/hold-status.js";
import { convertCells, joinNames, splitNames } from "../../server/src/main/resources/console/model/names.js";
import {
  delimitLink,
  parseLink,
  parseQuery,
  splitCoordinates,
} from "../../server/src/main/resources/console/model/query.js";
import { createRow } from "../../server/src/main/resources/console/model/rows.js";

/**
 * @param {number} actual
 * @param {number} expected
 */
function assertNear(actual, expected) {
  assert.ok(Math.abs(actual - expected) < 1e-6, `${actual} differs from ${expected}`);
}

/** @param {[number, number, number][]} fixes Latitude, longitude and weight. */
function createExplanation(...fixes) {
  const criteria = { truck_id: "T", price_per_mile: 2, rating: 4, hours_left: 8, available: true, expired: false };
  const truck = { ...criteria, fixes: fixes.map(([lat, lon, weight]) => ({ lat, lon, weight })) };
  return { truck, probability: 0.5, expected_distance_miles: 0, stale: false, rivals: [] };
}

test("a truck's position is the weighted mean of its fixes, also across the antimeridian", () => {
  const { lat, lon } = unprojectPoint(createRow(createExplanation([50, 179, 1], [50, -179, 3])));
  assertNear(lat, 50);
  assertNear(lon, -179.5);
});

test("a destination lies at the given distance", () => {
  const origin = { lat: 61, lon: -150 };
  for (const bearing of [0, 1, 2.5, 4]) {
    const destination = computeDestination(origin, bearing, 750);
    const [from, to, lonOffset] = [origin.lat, destination.lat, destination.lon - origin.lon].map(
      (degrees) => degrees * RADIANS_PER_DEGREE,
    );
    const cosine = Math.sin(from) * Math.sin(to) + Math.cos(from) * Math.cos(to) * Math.cos(lonOffset);
    assertNear(EARTH_RADIUS_MILES * Math.acos(cosine), 750);
  }
});

test("a zoom keeps its anchor in position", () => {
  const viewport = new Viewport({ width: 800, height: 500 });
  const point = projectPosition({ lat: 47.6, lon: -122.3 });
  const anchor = viewport.convertToPixel(point);
  viewport.zoomByFactor(7, anchor);
  assertNear(viewport.convertToPixel(point).x, anchor.x);
  assertNear(viewport.convertToPixel(point).y, anchor.y);
});

test("ticks are round values within the range", () => {
  assert.deepEqual(listTicks(0.13, 0.95, 3), [0.2, 0.4, 0.6, 0.8]);
  assert.deepEqual(listTicks(-125, -66, 2), [-120, -100, -80]);
});

test("only certain outcomes are shown as 0 or 1", () => {
  const expected = ["0.000", "1.0e-6", "0.250", "0.999", "1.000"];
  assert.deepEqual([0, 1e-6, 0.25, 0.9999, 1 - 1e-12].map(formatProbability), expected);
});

test("an age uses its largest whole unit, and is never negative", () => {
  assert.deepEqual([-5000, 59_999, 60_000, 7_200_000, 9e7].map(formatAge), ["0 s", "59 s", "1 min", "2 h", "1 d"]);
});

test("the note on rivals claims nothing beyond the radius of a filtered query", () => {
  const explanation = {
    ...createExplanation([1, 0, 1]),
    cut: [],
    in_answer: true,
    rivals: [],
    rival_count: 0,
    exclusions: [],
  };
  const query = { pickup: { lat: 0, lon: 0 }, threshold: 0.5, max_distance_miles: 50 };
  assert.equal(describeRivals(explanation, query), "No truck beats it.");
  assert.equal(
    describeRivals(explanation, { ...query, equipment: "reefer" }),
    "No truck with this equipment beats it from within the radius.",
  );
});

test("a verdict names every exclusion", () => {
  const query = {
    pickup: { lat: 0, lon: 0 },
    threshold: 0.5,
    max_price_per_mile: 1,
    min_hours_left: 9,
    max_distance_miles: 50,
  };
  const exclusions = ["max_price_per_mile", "min_hours_left", "max_distance_miles", "expired"];
  assert.equal(
    describeVerdict({ ...createExplanation([1, 0, 1]), in_answer: false, exclusions }, query),
    "Excluded: its price 2 is above 1; its 8 hours are below 9; it is farther than 50 mi; its position has expired.",
  );
});

test("a verdict's probability is on the stated side of its threshold", () => {
  for (const threshold of [1e-6, 0.000125, 0.3, 0.906, 0.9062, 0.9995, 1]) {
    for (const factor of [0.5, 0.9996, 1 - 1e-7, 1 - 1e-15, 1, 1.0001]) {
      const explanation = { ...createExplanation([1, 0, 1]), probability: Math.min(1, threshold * factor) };
      const in_answer = factor > 1 - 1e-12;
      const exclusions = in_answer ? [] : ["threshold"];
      const text = describeVerdict(
        { ...explanation, in_answer, exclusions },
        { pickup: { lat: 0, lon: 0 }, threshold },
      );
      assert.equal(Number(/probability (\S+)/.exec(text)?.[1]) >= threshold, in_answer, text);
    }
  }
});

test("ties go to the nearer truck, and then to the lower id in UTF-8 order", () => {
  const row = createRow(createExplanation([1, 0, 1]));
  const expectedRows = [
    { ...row, id: "z", distance: 1, probability: 0.5 - 1e-16 },
    ...["T10", "T9", "T90", "\uff21", "\u{1f69a}"].map((id) => ({ ...row, id, distance: 2 })),
  ];
  for (const column of PLOT_COLUMNS.filter(({ title }) => !title.startsWith("Distance"))) {
    for (const isDescending of [false, true]) {
      assert.deepEqual(sortRows([...expectedRows].reverse(), column, isDescending), expectedRows, column.title);
    }
  }
});

test("a link is invalid with one coordinate, a name without a value, or an incomplete ranking", () => {
  for (const [fragment, ...expectedNames] of [
    [""],
    ["threshold=0.5"],
    ["lat=1&lon=2&min_rating=&"],
    ["lat=39.74", "lon"],
    ["lat=39.74&", "lon"],
    ["lat=39.74&lon", "lon"],
    ["lon=-104.99&threshold=0.5", "lat"],
    ["lat=1&lon=2&max_distance_miles", "max_distance_miles"],
    ["order_by=score&weight_price=1&limit=5&sort=-truck_id"],
    ["order_by=score", "order_by"],
    ["weight_price=1", "order_by"],
    ["order_by=cost&limit=2.5&sort=name", "limit", "order_by", "sort"],
    ["equipment&lat=1&lon=2", "equipment"],
  ]) {
    assert.deepEqual([...parseQuery(parseLink(fragment)).errorsByName.keys()], expectedNames, fragment);
  }
});

test("every prefix of a delimited link is invalid, or has the whole query", () => {
  const link = "lat=39.74&lon=-104.99&threshold=0.55&max_distance_miles=250&exclude_carriers=a%2C+b";
  const fragment = delimitLink(link);
  assert.equal(String(parseLink(fragment)), link);
  for (let length = 1; length < fragment.length; length++) {
    const parameters = parseLink(fragment.slice(0, length));
    // The page writes the link again after each change of the form.
    for (const candidate of [parameters, parseLink(delimitLink(String(parameters)))]) {
      assert.ok(parseQuery(candidate).errorsByName.size > 0 || String(candidate) === link, String(candidate));
    }
  }
});

test("a list can hold any name", () => {
  const characters = ["", "a", " ", ",", ";", '"', "\\", "\t", "\n", "\u00a0", "\u2028", "\u{1f69a}"];
  const names = characters.flatMap((first) =>
    characters.flatMap((second) => characters.map((last) => first + second + last)),
  );
  assert.deepEqual(splitNames(joinNames(names)), names);
  assert.deepEqual(splitNames(' a b ;5" pipe,, "c, d" ,'), ["a b", '5" pipe', "c, d"]);
  assert.deepEqual(splitNames(convertCells('a, b\r\n"c; d"\te,\r\n')), ["a, b", "c; d", "e"]);
  for (const text of ['"a, b', '"a" b', '"a\\b\\"']) {
    assert.equal(splitNames(text), undefined, text);
  }
});

test("a hold counts down, and cannot be confirmed after its end", () => {
  const hold = { id: "h", truckId: "T", price: 2, loadName: "", state: /** @type {const} */ ("held"), endMs: 65_500 };
  assert.deepEqual(describeHold(hold, false, 0), {
    text: "Held for 1:05.",
    severity: "warning",
    actions: ["Confirm", "Release"],
  });
  assert.deepEqual(describeHold(hold, false, 65_501).actions, ["Dismiss"]);
  assert.deepEqual(describeHold({ ...hold, state: "confirming" }, false, 65_501).actions, ["Confirm", "Release"]);
});

test("two pasted coordinates are split, unless they could be one number", () => {
  for (const text of ["41.88, -87.63", "41.88,-87.63", " (41.88, -87.63) ", "41.88\t-87.63"]) {
    assert.deepEqual(splitCoordinates(text), { lat: "41.88", lon: "-87.63" }, text);
  }
  for (const text of ["41,88", "-87,63", "41.88", "41,88, -87,63", ""]) {
    assert.equal(splitCoordinates(text), undefined, text);
  }
});

test("a parameter is a plain decimal number in its range, or an error", () => {
  /** @param {string} text */
  const parseRating = (text) =>
    parseQuery(new URLSearchParams({ lat: "1", lon: "2", threshold: "1", min_rating: text }));
  assert.deepEqual(
    [" 4 ", "4.", ".5", "+0", "45e-1", ""].map((text) => parseRating(text).query.min_rating),
    [4, 4, 0.5, 0, 4.5, undefined],
  );
  for (const text of ["4+", "2,50", "1 0", "0x1", "Infinity", "6", "-1", "4 stars", "."]) {
    assert.deepEqual([...parseRating(text).errorsByName.keys()], ["min_rating"], text);
  }
  assert.deepEqual(
    [...parseQuery(new URLSearchParams("lat=1&lat=2&lon=&threshold=1&rating=4")).errorsByName.keys()],
    ["lat", "lon", "rating"],
  );
});
