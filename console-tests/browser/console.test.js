// The tests run in order against one cluster, in each browser, and each leaves the small fleet as it found it.
/** @import {Browser, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { Proxy } from "../../clients/javascript/test/proxy.js";
import {
  BROWSER_NAMES,
  TIMEOUT_MS,
  VIEWPORT,
  getBounds,
  launchBrowser,
  readRows,
  waitForText,
  waitForTrucks,
  waitUntilEqual,
} from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { UNBEATEN_FLEET } from "../support/fleet.js";

const MARKUP_ID = '<img src=x>  "&amp;';

// The pickup is at latitude 41.88. Only "near" beats another: always "beaten", and the farther fix of "split".
const FLEET = [
  createTruck("near", 2, 4, 8, "dry van", [41.98]),
  createTruck("split", 2.5, 4, 8, "dry van", [41.89, 42.38]),
  createTruck("beaten", 3, 3, 5, "reefer", [42.18]),
  createTruck(MARKUP_ID, 4, 5, 11, "flatbed", [42.68]),
  createTruck("cheap", 1, 2, 2, "dry van", [39.88]),
];
const ANSWER_IDS = ["near", "split", MARKUP_ID, "cheap"];

/**
 * @param {string} truck_id
 * @param {number} price_per_mile
 * @param {number} rating
 * @param {number} hours_left
 * @param {string} equipment
 * @param {number[]} latitudes
 */
function createTruck(truck_id, price_per_mile, rating, hours_left, equipment, latitudes) {
  const fixes = latitudes.map((lat) => ({ lat, lon: -87.63 }));
  return { truck_id, price_per_mile, rating, hours_left, equipment, fixes };
}

/**
 * Runs in the page. Returns the numbers of the table that an edge of `grid` cuts.
 * @param {Element} grid
 */
function listCutNumbers(grid) {
  const { x } = grid.getBoundingClientRect();
  return [...grid.querySelectorAll("[role=gridcell]:not(:first-child, :last-child)")]
    .filter((cell) => {
      const range = new Range();
      range.selectNodeContents(cell);
      const { left, right } = range.getBoundingClientRect();
      return [x, x + grid.clientWidth].some((edge) => left < edge && edge < right);
    })
    .map((cell) => cell.textContent);
}

const cluster = new Cluster();
/** Serves an empty page from an origin that the gateways allow. */
const otherSite = createServer((_, response) => response.setHeader("content-type", "text/html").end("<!doctype html>"));
let otherOrigin = "";

before(async () => {
  await once(otherSite.listen(0, "127.0.0.1"), "listening");
  otherOrigin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (otherSite.address()).port}`;
  await cluster.startNodes({ allowed_origins: [otherOrigin] });
  await cluster.applyUpdates(FLEET.map((truck) => ({ ...truck, observed_at_ms: Date.now() - 2 * 3_600_000 })));
});

after(async () => {
  otherSite.close();
  await cluster.stopAndDelete();
});

BROWSER_NAMES.forEach((browserName) => describe(`console in ${browserName}`, () => defineTests(browserName)));

/** @param {(typeof BROWSER_NAMES)[number]} browserName */
function defineTests(browserName) {
  /** @type {Browser} */
  let browser;
  /** @type {Page} */
  let page;
  /** @type {string[]} Script errors, CSP violations and requests to other origins. */
  let violations;
  /** @type {string[]} The origins from which the test has loaded the page. */
  let pageOrigins;

  before(async () => {
    browser = await launchBrowser(browserName);
  });

  after(() => browser?.close());

  beforeEach(async () => {
    violations = [];
    pageOrigins = [cluster.url];
    page = await browser.newPage({ viewport: VIEWPORT });
    page.setDefaultTimeout(TIMEOUT_MS);
    // Firefox reports a refused WebSocket as a page error.
    page.on("pageerror", ({ message }) => /establish a connection/.test(message) || violations.push(message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && violations.push(message.text()));
    page.on(
      "request",
      (request) => pageOrigins.includes(new URL(request.url()).origin) || violations.push(request.url()),
    );
    await page.goto(cluster.url);
    await waitForTrucks(page, ANSWER_IDS);
  });

  afterEach(async () => {
    await page.close();
    assert.deepEqual(violations, []);
  });

  /**
   * @param {string} selector
   * @param {string} value
   */
  async function enterValue(selector, value) {
    await page.fill(selector, value);
    await page.press(selector, "Enter");
  }

  /** @param {string} truckId */
  function waitForSelection(truckId) {
    return waitUntilEqual(() => page.locator("[aria-selected=true] .truck-id").allTextContents(), [truckId]);
  }

  test("shows the answer's values, with ids as text", async () => {
    assert.deepEqual(await readRows(page), [
      ["near", "2.000", "4.00", "8.00", "6.9", "1.000", "2 h", "dry_van", "", ""],
      ["split", "2.500", "4.00", "8.00", "17.6", "0.500", "2 h", "dry_van", "", ""],
      [MARKUP_ID, "4.000", "5.00", "11.00", "55.3", "1.000", "2 h", "flatbed", "", ""],
      ["cheap", "1.000", "2.00", "2.00", "138.2", "1.000", "2 h", "dry_van", "", ""],
    ]);
    await waitForText(page, "#connection", /^Live$/);
    assert.equal(await page.locator("main img").count(), 0);
  });

  test("follows additions, changes and removals", async () => {
    await cluster.applyUpdates([createTruck("best", 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, ["best"]);
    await cluster.applyUpdates([{ truck_id: "best", price_per_mile: 1.5 }]);
    await waitForTrucks(page, ["best", "cheap"]);
    assert.equal((await readRows(page))[0][1], "1.500");
    await cluster.applyUpdates([{ truck_id: "best", remove: true }]);
    await waitForTrucks(page, ANSWER_IDS);
  });

  test("sorts by a column in both directions", async () => {
    await page.getByRole("button", { name: "Price" }).click();
    await waitForTrucks(page, ["cheap", "near", "split", MARKUP_ID]);
    await page.keyboard.press("Enter");
    await waitForTrucks(page, [MARKUP_ID, "split", "near", "cheap"]);
    assert.equal(await page.locator("[aria-sort=descending]").textContent(), "Price ($/mi)");
  });

  test("keeps the sort in the link, and goes back through its changes", async () => {
    await page.getByRole("button", { name: "Price" }).click();
    await page.getByRole("button", { name: "Price" }).click();
    await enterValue("#max_price_per_mile", "3");
    await page.reload();
    await waitForTrucks(page, ["split", "near", "cheap"]);
    await page.click("#cluster-tab");
    await page.locator("#cluster").waitFor();
    for (const expectedIds of [
      ["split", "near", "cheap"],
      [MARKUP_ID, "split", "near", "cheap"],
      ["cheap", "near", "split", MARKUP_ID],
      ANSWER_IDS,
    ]) {
      await page.evaluate(() => history.back());
      await page.locator("#dispatch").waitFor();
      await waitForTrucks(page, expectedIds);
    }
  });

  test("marks a truck that is only possibly within the radius", async () => {
    await enterValue("#max_distance_miles", "10");
    await waitUntilEqual(async () => (await readRows(page)).map((cells) => cells[4]), ["6.9", "* 17.6"]);
    await waitForText(page, "#radius-note", /Only possibly within/);
  });

  test("follows new trucks on the map, and counts those that a zoom leaves out", async (context) => {
    context.after(() => cluster.applyUpdates([{ truck_id: "far", remove: true }]));
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    await cluster.applyUpdates([createTruck("far", 0.1, 1, 1, "", [26])]);
    await waitForText(page, "#scale-bar", /^[125]00 mi$/);
    assert.ok(await page.locator("#hidden-trucks").isHidden());
    await enterValue("#explain-id", "beaten");
    await waitForText(page, "#hidden-trucks", /^[234] trucks outside the map$/);
    await page.click("#hidden-trucks");
    await page.locator("#hidden-trucks").waitFor({ state: "hidden" });
  });

  test("moves a pickup that is outside the map by one step", async () => {
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    for (let count = 0; count < 15; count++) {
      await page.press("#map-trucks", "ArrowLeft");
    }
    await page.press("#pickup", "ArrowRight");
    await waitUntilEqual(async () => (await page.inputValue("#lon")) === "-87.63", false);
    const offset = Number(await page.inputValue("#lon")) + 87.63;
    assert.ok(offset > 0 && offset < 0.1, `the pickup moved by ${offset} degrees`);
  });

  test("reads pasted coordinates and a pasted id", async (context) => {
    context.after(() => cluster.applyUpdates([{ truck_id: "beaten ", remove: true }]));
    await enterValue("#lat", "39.74, -104.99");
    await waitForText(page, "#answer-summary", /for 39.74, -104.99 /);
    await cluster.applyUpdates([createTruck("beaten ", 9, 1, 1, "", [60])]);
    for (const [text, pattern] of /** @type {const} */ ([
      [" near ", /^near$/],
      ["beaten ", /^beaten $/],
    ])) {
      await enterValue("#explain-id", text);
      await waitForText(page, "#explained-id", pattern);
    }
  });

  test("shows errors, explanations and the columns beside a long id at a width of 390", async (context) => {
    const truckId = "0123456789ABCDEF".repeat(4);
    context.after(() => cluster.applyUpdates([{ truck_id: truckId, remove: true }]));
    /** @param {string} selector */
    const waitUntilOnScreen = (selector) =>
      waitUntilEqual(async () => {
        const { x, y, width, height } = await getBounds(page, selector);
        return x >= 0 && y >= 0 && x + width <= 390 && y + height <= 700;
      }, true);
    await page.setViewportSize({ width: 390, height: 700 });
    await cluster.applyUpdates([createTruck(truckId, 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, [truckId]);
    await page.getByRole("gridcell", { name: truckId }).click();
    await waitForText(page, "#verdict", /^Qualifies/);
    await waitUntilOnScreen("#verdict");
    await waitUntilOnScreen("#table-body [role=gridcell]:nth-child(4)");
    await enterValue("#lat", "91");
    await waitForText(page, "#banner", /^Invalid query: Latitude is "91"/);
    await waitUntilOnScreen("#banner");
  });

  test("applies the threshold, each limit and the equipment", async () => {
    await page.fill("#threshold-slider", "0.6");
    await waitForTrucks(page, ["near", MARKUP_ID, "cheap"]);
    await enterValue("#threshold", "0.5");
    await waitForTrucks(page, ANSWER_IDS);
    for (const [selector, value, ...expectedIds] of [
      ["#max_distance_miles", "10", "near", "split"],
      ["#max_price_per_mile", "2", "near", "cheap"],
      ["#min_rating", "4.5", MARKUP_ID],
      ["#min_hours_left", "8", "near", "split", MARKUP_ID],
      ["#equipment", "Reefer", "beaten"],
    ]) {
      await enterValue(selector, value);
      await waitForTrucks(page, expectedIds);
      await enterValue(selector, "");
      await waitForTrucks(page, ANSWER_IDS);
    }
  });

  test("restores the query from the URL", async () => {
    await enterValue("#max_price_per_mile", "2");
    await page.waitForURL(/max_price_per_mile=2/);
    await page.reload();
    await waitForTrucks(page, ["near", "cheap"]);
  });

  test("shows no answer while the form is invalid, and recovers", async () => {
    for (const [selector, value, validValue] of [
      ["#lat", "91", "41.88"],
      ["#lon", "87.63 W", "-87.63"],
      ["#min_rating", "4+", ""],
      ["#max_distance_miles", "100 miles", ""],
      ["#max_price_per_mile", "2,50", ""],
    ]) {
      await page.fill(selector, value);
      await waitForText(page, "#connection", /^Not applied$/);
      await page.press(selector, "Enter");
      await waitForText(page, "#connection", /^Invalid query$/);
      assert.ok((await page.textContent("#query-error"))?.includes(`is "${value}", but must be a number`));
      await waitForTrucks(page, []);
      await waitUntilEqual(
        () => page.evaluate((name) => new URLSearchParams(location.hash.slice(1)).get(name), selector.slice(1)),
        value,
      );
      await enterValue(selector, validValue);
      await waitForTrucks(page, ANSWER_IDS);
    }
    await enterValue("#equipment", "x".repeat(33));
    await waitForText(page, "#banner", /^Query rejected: equipment has 33 bytes/);
    await waitForTrucks(page, []);
    await enterValue("#equipment", "");
    await waitForTrucks(page, ANSWER_IDS);
  });

  test("shows no answer for an invalid link", async () => {
    await page.goto(`${cluster.url}/#min_ratng=4`);
    await waitForText(page, "#query-error", /^Not applied. The link has "min_ratng"/);
    await page.goto(`${cluster.url}/#min_rating=6`);
    await page.reload();
    await waitForText(page, "#query-error", /^Not applied. Min. rating is "6"/);
    await waitForText(page, "#connection", /^Invalid query$/);
    await waitForText(page, "#empty-answer", /query is invalid/);
    await enterValue("#min_rating", "4.5");
    await waitForTrucks(page, [MARKUP_ID]);
  });

  test("shows no answer for a truncated link", async () => {
    for (const prefix of ["#", "?"]) {
      await page.goto(`${cluster.url}/${prefix}lat=39.74&lon=-104.99&equipment`);
      await waitForText(page, "#query-error", /^Not applied. The link has "equipment" without a value/);
      await page.goto(`${cluster.url}/${prefix}lat=39.74`);
      await waitForText(page, "#query-error", /^Not applied. Longitude is empty/);
      await waitForText(page, "#connection", /^Invalid query$/);
      await waitForTrucks(page, []);
    }
    await enterValue("#lon", "-104.99");
    await waitForText(page, "#answer-summary", /for 39.74, -104.99 /);
  });

  test("shows no answer for its own link if that is cut inside a number", async () => {
    await enterValue("#max_distance_miles", "250");
    const link = await page.evaluate(() => location.href);
    await page.goto(link.slice(0, link.indexOf("=250") + "=25".length));
    await waitForText(page, "#query-error", /^Not applied. The link is truncated/);
    await waitForTrucks(page, []);
    await page.goto(link);
    await waitForTrucks(page, ANSWER_IDS);
  });

  test("says why an answer is empty", async () => {
    await enterValue("#max_price_per_mile", "0.1");
    await waitForText(page, "#empty-answer", /^No available truck meets this query/);
  });

  test("shows a long id whole at a width of 1280", async () => {
    const truckId = "ACME-TRUCKING-0012345";
    await page.setViewportSize({ width: 1280, height: 720 });
    await cluster.applyUpdates([createTruck(truckId, 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, [truckId]);
    assert.ok(await page.locator("#table-body .truck-id").evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
    await cluster.applyUpdates([{ truck_id: truckId, remove: true }]);
  });

  test("moves the pickup on a double-click, and selects nothing", async () => {
    const map = await getBounds(page, "#map-trucks");
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    const position = { clientX: map.centerX, clientY: map.y + map.height - 44 };
    if (browserName === "firefox") {
      // Playwright's double-click reaches Firefox as two single clicks.
      await page.locator("#map-trucks").evaluate((canvas, init) => {
        ["click", "click", "dblclick"].forEach((type, index) =>
          canvas.dispatchEvent(new MouseEvent(type, { ...init, detail: index === 0 ? 1 : 2 })),
        );
      }, position);
    } else {
      await page.mouse.dblclick(position.clientX, position.clientY);
    }
    await waitForTrucks(page, ["cheap", "near", "split", MARKUP_ID]);
    // Longer than the delay of a single click.
    await page.waitForTimeout(600);
    assert.equal(await page.inputValue("#explain-id"), "");
  });

  test("fits the map to a new radius, and to an explained truck with its rivals", async () => {
    await enterValue("#max_distance_miles", "1");
    await waitForText(page, "#scale-bar", /^1 mi$/);
    await enterValue("#explain-id", "beaten");
    await waitForText(page, "#scale-bar", /^[25] mi$/);
  });

  test("answers for the final position of a dragged pickup", async () => {
    const { centerX, centerY } = await getBounds(page, "#pickup");
    const map = await getBounds(page, "#map");
    await page.mouse.move(centerX, centerY);
    await page.mouse.down();
    await page.mouse.move(centerX, map.y + map.height - 60, { steps: 30 });
    await page.mouse.up();
    await waitForTrucks(page, ["cheap", "near", "split", MARKUP_ID]);
    await waitUntilEqual(async () => {
      const pickup = `${await page.inputValue("#lat")}, ${await page.inputValue("#lon")}`;
      return (await page.textContent("#answer-summary")) === `4 trucks for ${pickup} at threshold 0.3`;
    }, true);
  });

  test("is operable by keyboard", async () => {
    await page.press("#pickup", "Shift+ArrowRight");
    await waitUntilEqual(async () => Number(await page.inputValue("#lon")) > -87.6, true);
    const scale = await page.textContent("#scale-bar");
    await page.press("#map-trucks", "+");
    await waitUntilEqual(async () => (await page.textContent("#scale-bar")) === scale, false);
    await page.press("#table", "End");
    await waitForSelection("cheap");
    await page.keyboard.press("ArrowUp");
    await waitForSelection(MARKUP_ID);
    await waitForText(page, "#explanation", /^\s*Qualifies.*No truck beats it/s);
  });

  test("links the selection of the map, the plot and the table", async () => {
    // The fitted map has the southernmost truck 44 pixels above its bottom edge.
    const map = await getBounds(page, "#map-trucks");
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    await page.mouse.click(map.centerX, map.y + map.height - 44);
    await waitForSelection("cheap");
    // The truck with the highest price and rating is at the top right of these axes.
    await page.selectOption("#x-axis", "Rating");
    await waitUntilEqual(
      async () => {
        const plot = await getBounds(page, "#plot-canvas");
        const [x, y] = [plot.x + plot.width - 31, plot.y + 21];
        await page.mouse.move(x - 1, y);
        await page.mouse.move(x, y);
        await page.mouse.down();
        await page.mouse.up();
        return {
          tooltipIds: await page.locator("#tooltip .truck-id:visible").allTextContents(),
          selectedIds: await page.locator("[aria-selected=true] .truck-id").allTextContents(),
        };
      },
      { tooltipIds: [MARKUP_ID], selectedIds: [MARKUP_ID] },
    );

    const readCanvases = () =>
      page
        .locator("#map-trucks, #plot-canvas")
        .evaluateAll((canvases) => canvases.map((canvas) => /** @type {HTMLCanvasElement} */ (canvas).toDataURL()));
    const previousImages = await readCanvases();
    await page.getByRole("gridcell", { name: "near" }).click();
    await waitUntilEqual(
      async () => (await readCanvases()).map((image) => previousImages.includes(image)),
      [false, false],
    );
  });

  test("finds a truck on a new axis of the plot before the next animation frame", async () => {
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    const tooltipId = await page.locator("#plot-canvas").evaluate((canvas) => {
      const select = /** @type {HTMLSelectElement} */ (document.getElementById("x-axis"));
      select.value = "Rating";
      select.dispatchEvent(new Event("change"));
      const { right, top } = canvas.getBoundingClientRect();
      canvas.dispatchEvent(new PointerEvent("pointermove", { clientX: right - 31, clientY: top + 21 }));
      return document.querySelector("#tooltip:not([hidden]) .truck-id")?.textContent;
    });
    assert.equal(tooltipId, MARKUP_ID);
  });

  test("moves no control when the banner appears", async () => {
    await page.locator("#banner").waitFor({ state: "hidden" });
    const readBounds = () => Promise.all(["#add-load", "#map", "#plot"].map((selector) => getBounds(page, selector)));
    const expectedBounds = await readBounds();
    await enterValue("#min_rating", "6");
    await waitForText(page, "#banner", /^Invalid query/);
    assert.deepEqual(await readBounds(), expectedBounds);
  });

  test("explains why a truck is not in the answer", async () => {
    await enterValue("#explain-id", "beaten");
    await waitForText(page, "#verdict", /^Excluded: its probability 0.000 is below the threshold 0.3/);
    assert.deepEqual(await page.locator("#explanation td:nth-child(-n + 2)").allTextContents(), [
      "near",
      "1.000",
      "split",
      "0.500",
    ]);
    await page.locator("#explanation").getByRole("button", { name: "near" }).click();
    await waitForSelection("near");
    await enterValue("#min_rating", "4.5");
    await waitForText(page, "#verdict", /^Excluded: its rating 4 is below 4.5\./);
    await enterValue("#explain-id", "absent");
    await waitForText(page, "#verdict.error", /"absent"/);
  });

  test("keeps an explanation current, and agrees with the answer within a radius", async () => {
    await cluster.applyUpdates([createTruck("changing", 1.5, 2, 2, "", [41.89, 43.88])]);
    await enterValue("#max_distance_miles", "10");
    await waitForTrucks(page, ["near", "split", "changing"]);
    await enterValue("#explain-id", "changing");
    await waitForText(page, "#verdict", /^Qualifies: its probability 0.500 within 10 mi/);
    for (const [update, pattern] of /** @type {[object, RegExp][]} */ ([
      [{ price_per_mile: 9, fixes: [{ lat: 42, lon: -87.63 }] }, /^Excluded: its probability 0.000/],
      [{ price_per_mile: 0.1 }, /^Qualifies: its probability 1.000/],
      [{ available: false }, /^Excluded: it is not available/],
      [{ remove: true }, /"changing"/],
    ])) {
      await cluster.applyUpdates([{ truck_id: "changing", ...update }]);
      await waitForText(page, "#verdict", pattern);
    }
  });

  test("names the explained truck, and shows no verdict under another id", async () => {
    await enterValue("#explain-id", "near");
    await waitForText(page, "#verdict", /^Qualifies/);
    await page.fill("#explain-id", "beaten");
    await page.focus("#lat");
    await waitForText(page, "#verdict", /^Enter any truck's id/);
    await page.press("#explain-id", "Enter");
    await waitForText(page, "#verdict", /^Excluded/);
    await waitForText(page, "#explained-id", /^beaten$/);
  });

  test("updates the tooltip under a resting pointer", async (context) => {
    context.after(() => cluster.applyUpdates([{ truck_id: "cheap", price_per_mile: 1, available: true }]));
    const map = await getBounds(page, "#map-trucks");
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    await page.mouse.move(map.centerX, map.y + map.height - 44);
    await waitForText(page, "#tooltip", /^cheap\$1\.000/);
    await cluster.applyUpdates([{ truck_id: "cheap", price_per_mile: 1.25 }]);
    await waitForText(page, "#tooltip", /^cheap\$1\.250/);
    await cluster.applyUpdates([{ truck_id: "cheap", available: false }]);
    await page.locator("#tooltip").waitFor({ state: "hidden" });
  });

  test("explains other equipment, a narrow miss and a booking by their causes", async (context) => {
    context.after(() => cluster.applyUpdates([{ truck_id: "thirds", remove: true }]));
    await enterValue("#equipment", "reefer");
    await enterValue("#explain-id", "split");
    await waitForText(page, "#rival-note", /^It is not compared/);
    await enterValue("#explain-id", "beaten");
    await waitForText(page, "#rival-note", /^No truck with this equipment beats it/);

    await cluster.applyUpdates([createTruck("thirds", 2.1, 4, 8, "", [41.9, 41.91, 42.5])]);
    await page.goto(`${cluster.url}/#threshold=0.667`);
    await enterValue("#explain-id", "thirds");
    await waitForText(page, "#verdict", /^Excluded: its probability 0.6667 is below the threshold 0.667\.$/);
    await cluster.applyUpdates([{ truck_id: "thirds", available: false }]);
    await waitForText(page, "#verdict", /^Excluded: it is not available\.$/);
  });

  test("keeps the valid values and the errors of a link when the pickup moves", async () => {
    for (const invalidParameter of ["min_rating=6", "min_ratng=4", "equipment=a&equipment=b"]) {
      await page.goto(`${cluster.url}/#lat=34.05&lon=-118.24&threshold=0.8&${invalidParameter}`);
      await page.reload();
      await waitForText(page, "#connection", /^Invalid query$/);
      await waitForText(page, "#scale-bar", /mi$/);
      assert.equal(await page.inputValue("#threshold-slider"), "0.8");
      await page.press("#pickup", "ArrowRight");
      await waitUntilEqual(() => page.evaluate(() => location.hash.includes("lon=-117.")), true);
      assert.ok((await page.evaluate(() => location.hash)).endsWith(`${invalidParameter}&end=1`));
      assert.equal(await page.textContent("#connection"), "Invalid query");
    }
  });

  test("reads a link with a query string", async () => {
    await page.goto(`${cluster.url}/?lat=34.05&lon=-118.24`);
    await waitForText(page, "#answer-summary", /for 34.05, -118.24 /);
  });

  test("centers the map on the pickup of a new link with the same radius", async () => {
    const map = await getBounds(page, "#map-trucks");
    for (const lon of [-87.63, -86.9]) {
      await page.goto(`${cluster.url}/#lat=41.88&lon=${lon}&max_distance_miles=50`);
      await waitForText(page, "#answer-summary", new RegExp(`^\\d+ trucks? for 41.88, ${lon} `));
      await waitForText(page, "#scale-bar", /^20 mi$/);
      await waitUntilEqual(async () => Math.abs((await getBounds(page, "#pickup")).centerX - map.centerX) < 2, true);
    }
  });

  test("does not advise a decimal point for a thousands separator", async () => {
    await enterValue("#max_distance_miles", "1,000");
    await waitForText(page, "#query-error", /1000 is one thousand/);
  });

  test("cuts neither the badge, a number nor a rival's id at a width of 390", async (context) => {
    const truckId = "0123456789ABCDEF".repeat(4);
    context.after(() => cluster.applyUpdates([{ truck_id: truckId, remove: true }]));
    await page.setViewportSize({ width: 390, height: 800 });
    await waitForText(page, "#answer-age", /^Answer as of/);
    const badge = await getBounds(page, "#connection");
    assert.ok(badge.x + badge.width <= 390);
    for (let scrollLeft = 0; scrollLeft < 200; scrollLeft += 20) {
      await page.locator("#table").evaluate((grid, left) => grid.scrollTo({ left }), scrollLeft);
      await waitUntilEqual(() => page.locator("#table").evaluate(listCutNumbers), []);
    }
    await cluster.applyUpdates([createTruck(truckId, 0.5, 5, 12, "", [41.88])]);
    await enterValue("#explain-id", "beaten");
    const rival = page.locator("#rivals").getByRole("button", { name: truckId });
    for (const locator of [rival, page.locator("#explanation")]) {
      assert.ok(await locator.evaluate((element) => element.scrollWidth <= element.clientWidth));
    }
  });

  test("is stale while a proxy delays the frames", async (context) => {
    const proxy = await Proxy.start(cluster.url);
    context.after(() => proxy.close());
    pageOrigins.push(proxy.url);
    await page.goto(proxy.url);
    await waitForText(page, "#connection", /^Live$/);
    proxy.delayMs = 2500;
    await cluster.applyUpdates([createTruck("best", 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, ["best"]);
    assert.equal(await page.textContent("#connection"), "Stale");
    await waitForText(page, "#answer-age", /^Answer as of [2-9] s ago$/);
    proxy.delayMs = 0;
    await cluster.applyUpdates([{ truck_id: "best", remove: true }]);
    await waitForText(page, "#connection", /^Live$/);
  });

  test("is stale while the worker's messages wait for the page, and counts that wait in their age", async () => {
    // A browser that is busy with input runs no worker message. The page keeps them here, and takes them on an event.
    await page.addInitScript(() => {
      /** @type {(() => void)[] | undefined} */
      let heldMessages;
      addEventListener("hold", () => (heldMessages = []));
      addEventListener("release-first", () => heldMessages?.shift()?.());
      addEventListener("release-all", () => {
        heldMessages?.forEach((deliver) => deliver());
        heldMessages = undefined;
      });
      const { addEventListener: addListener } = Worker.prototype;
      Worker.prototype.addEventListener = function (/** @type {string} */ type, /** @type {any} */ listener) {
        addListener.call(this, type, (event) =>
          heldMessages ? heldMessages.push(() => listener(event)) : listener(event),
        );
      };
    });
    await page.reload();
    await waitForText(page, "#connection", /^Live$/);
    await page.dispatchEvent("body", "hold");
    await waitForText(page, "#answer-age", /^Answer as of ([3-9]|\d\d) s ago$/);
    assert.equal(await page.textContent("#connection"), "Stale");
    await page.dispatchEvent("body", "release-first");
    assert.equal(await page.textContent("#connection"), "Stale");
    await page.dispatchEvent("body", "release-all");
    await waitForText(page, "#connection", /^Live$/);
  });

  test("lets a page of an allowed origin use the JavaScript client", async () => {
    const otherPage = await browser.newPage();
    await otherPage.goto(otherOrigin);
    const results = await otherPage.evaluate(async (url) => {
      const { SkylineClient } = await import(`${url}/skyline-client/index.js`);
      // A token makes the browser send a preflight request.
      const client = new SkylineClient({ urls: [url], token: "unused" });
      const query = await client.subscribe({ pickup: { lat: 41.88, lon: -87.63 }, threshold: 0.3 }).waitForAnswer();
      return [query.members.size, (await client.submitUpdate({ truck_id: "near", rating: 6 })).error.code];
    }, cluster.url);
    await otherPage.close();
    assert.deepEqual(results, [ANSWER_IDS.length, "INVALID_ARGUMENT"]);
  });

  test("warns while the partitions have no majority, and shows their counts as unknown", async () => {
    const pausedNodes = cluster.nodes.slice(1);
    pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    try {
      await waitForText(page, "#banner", /^Stale: /);
      await page.click("#cluster-tab");
      await waitForText(
        page,
        "#cluster-summary",
        /Nodes up1 of 3Partitions with a leader0 of 4Fully replicated0 of 4.*TrucksUnknown/,
      );
      await waitForText(page, "#cluster-age", /^Status as of \d+ s ago$/);
    } finally {
      pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    }
    await waitForText(page, "#connection", /^Live$/);
    await page.locator("#banner").waitFor({ state: "hidden" });
  });

  test("blames the cluster, and not its gateway, for a query that cannot open without a majority", async () => {
    const pausedNodes = cluster.nodes.slice(1);
    pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    try {
      await waitUntilEqual(async () => (await (await fetch(`${cluster.url}/reachz`)).text()).trim(), "incomplete");
      // No zone holds this equipment, so there is no stale answer either.
      await page.goto(`${cluster.url}/#equipment=unused_${browserName}`);
      await page.reload();
      await waitForText(page, "#banner", /^Cluster unavailable: The gateway responds/);
    } finally {
      pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    }
    await waitForText(page, "#connection", /^Live$/);
  });

  test("shows a lost gateway, and resumes", async () => {
    await cluster.applyUpdates([createTruck("best", 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, ["best"]);
    const healthPage = await browser.newPage();
    await healthPage.goto(cluster.nodes[1].url);
    await healthPage.click("#cluster-tab");
    await waitForText(healthPage, "#cluster-summary", /Nodes up3 of 3Partitions with a leader4 of 4.*Trucks6/);

    process.kill(cluster.nodes[0].pid, "SIGKILL");
    try {
      await waitForText(page, "#banner", /^Disconnected: /);
      await waitForText(healthPage, "#node-table tbody tr:first-child .badge", /^Unreachable$/);
      await healthPage.close();
      await cluster.applyUpdates([{ truck_id: "best", remove: true }]);
    } finally {
      await cluster.startNodes();
    }
    await waitForTrucks(page, ANSWER_IDS);
    await waitForText(page, "#connection", /^Live$/);
  });

  test("renders only the visible rows of 10,000", async () => {
    await cluster.applyUpdates(UNBEATEN_FLEET);
    await enterValue("#equipment", "tanker");
    await waitForText(page, "#answer-summary", /^10,000 trucks/);
    await page.getByRole("button", { name: "Price" }).click();
    await page.press("#table", "End");
    await waitForSelection("T9999");
    const rows = await readRows(page);
    assert.ok(rows.length < 40, `${rows.length} rows have elements`);
    assert.deepEqual(
      rows.map(([id]) => id),
      UNBEATEN_FLEET.slice(-rows.length).map((truck) => truck.truck_id),
    );
    await enterValue("#threshold", "0.4");
    await waitUntilEqual(async () => (await readRows(page))[0][0], "T0");
    await cluster.applyUpdates(UNBEATEN_FLEET.map(({ truck_id }) => ({ truck_id, remove: true })));
    await waitForTrucks(page, []);
  });
}
