// The tests run in order against one cluster, and each leaves the small fleet as it found it.
/** @import {Browser, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import {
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

describe("console", () => {
  const cluster = new Cluster();
  /** @type {Browser} */
  let browser;
  /** @type {Page} */
  let page;
  /** @type {string[]} Script errors, CSP violations and requests to other origins. */
  let violations;
  /** @type {{subscribe?: {min_cut: string[]}}[]} */
  let commands;

  before(async () => {
    browser = await launchBrowser();
    await cluster.startNodes();
    await cluster.applyUpdates(FLEET.map((truck) => ({ ...truck, observed_at_ms: Date.now() - 2 * 3_600_000 })));
  });

  after(async () => {
    await browser?.close();
    await cluster.stopAndDelete();
  });

  beforeEach(async () => {
    violations = [];
    commands = [];
    page = await browser.newPage({ viewport: VIEWPORT });
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => violations.push(error.message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && violations.push(message.text()));
    page.on("request", (request) => request.url().startsWith(cluster.url) || violations.push(request.url()));
    page.on("websocket", (socket) => socket.on("framesent", ({ payload }) => commands.push(JSON.parse(`${payload}`))));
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
      ["near", "2.000", "4.00", "8.00", "6.9", "1.000", "2 h", "dry_van"],
      ["split", "2.500", "4.00", "8.00", "17.6", "0.500", "2 h", "dry_van"],
      [MARKUP_ID, "4.000", "5.00", "11.00", "55.3", "1.000", "2 h", "flatbed"],
      ["cheap", "1.000", "2.00", "2.00", "138.2", "1.000", "2 h", "dry_van"],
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

  test("reports invalid input and recovers from it", async () => {
    await enterValue("#lat", "91");
    await waitForText(page, "#query-error", /Latitude is "91", but must be a number from -90 to 90/);
    await page.goto(`${cluster.url}/#min_rating=high`);
    await waitForText(page, "#query-error", /^Not applied. Min. rating is "high"/);
    await enterValue("#equipment", "x".repeat(33));
    await waitForText(page, "#banner", /^Query rejected: equipment has 33 bytes/);
    await waitForTrucks(page, []);
    await enterValue("#equipment", "");
    await waitForTrucks(page, ANSWER_IDS);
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
    await waitForText(page, "#explanation", /^Qualifies.*No truck beats it/);
  });

  test("links the selection of the map, the plot and the table", async () => {
    // The fitted map has the southernmost truck 44 pixels above its bottom edge.
    const map = await getBounds(page, "#map-trucks");
    await waitForText(page, "#scale-bar", /^[25]0 mi$/);
    await page.mouse.click(map.centerX, map.y + map.height - 44);
    await waitForSelection("cheap");
    // The truck with the highest price and rating is at the top right of these axes.
    await page.selectOption("#x-axis", "Rating");
    const plot = await getBounds(page, "#plot-canvas");
    await waitUntilEqual(async () => {
      await page.mouse.click(plot.x + plot.width - 31, plot.y + 21);
      return page.locator("#tooltip .truck-id:visible").allTextContents();
    }, [MARKUP_ID]);
    await waitForSelection(MARKUP_ID);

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

  test("explains why a truck is not in the answer", async () => {
    await enterValue("#explain-id", "beaten");
    await waitForText(page, "#explanation", /^Excluded: its probability 0.000 is below the threshold 0.3/);
    assert.deepEqual(await page.locator("#explanation td:nth-child(-n + 2)").allTextContents(), [
      "near",
      "1.000",
      "split",
      "0.500",
    ]);
    await page.locator("#explanation").getByRole("button", { name: "near" }).click();
    await waitForSelection("near");
    await enterValue("#min_rating", "4.5");
    await waitForText(page, "#explanation", /^Excluded: its rating 4 is below 4.5\./);
    await enterValue("#explain-id", "absent");
    await waitForText(page, "#explanation .error", /"absent"/);
  });

  test("warns while the partitions have no majority", async () => {
    const pausedNodes = cluster.nodes.slice(1);
    pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    try {
      await waitForText(page, "#banner", /^Stale: /);
    } finally {
      pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    }
    await waitForText(page, "#connection", /^Live$/);
    await page.locator("#banner").waitFor({ state: "hidden" });
  });

  test("shows a lost gateway, and resumes with min_cut", async () => {
    const [{ partition, sequence }] = await cluster.applyUpdates([createTruck("best", 0.5, 5, 12, "", [41.88])]);
    await waitForTrucks(page, ["best"]);
    const healthPage = await browser.newPage();
    await healthPage.goto(cluster.nodes[1].url);
    await healthPage.click("#cluster-tab");
    await waitForText(healthPage, "#cluster-summary", /Nodes up3 of 3Partitions with a leader4 of 4.*Trucks6/);

    process.kill(cluster.nodes[0].pid, "SIGKILL");
    try {
      await waitForText(page, "#banner", /^Disconnected: /);
      await waitForText(healthPage, "#node-table tbody tr:first-child .badge", /^Down$/);
      await healthPage.close();
      await cluster.applyUpdates([{ truck_id: "best", remove: true }], cluster.nodes[1].url);
    } finally {
      await cluster.startNodes();
    }
    await waitForTrucks(page, ANSWER_IDS);
    await waitForText(page, "#connection", /^Live$/);
    const minCut = commands.findLast(({ subscribe }) => subscribe)?.subscribe?.min_cut ?? [];
    assert.ok(Number(minCut[partition]) >= Number(sequence), `min_cut [${minCut}] must include sequence ${sequence}`);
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
    await cluster.applyUpdates(UNBEATEN_FLEET.map(({ truck_id }) => ({ truck_id, remove: true })));
    await waitForTrucks(page, []);
  });
});
