// Filters by tags and carriers. Each truck beats the next.
/** @import {Browser, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import {
  BROWSER_NAMES,
  TIMEOUT_MS,
  VIEWPORT,
  launchBrowser,
  readRows,
  waitForText,
  waitForTrucks,
} from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

const MARKUP_CARRIER = "<b>A & B</b>";
const FLEET = [
  { carrier_id: "acme" },
  { carrier_id: MARKUP_CARRIER, tags: ["hazmat"] },
  { carrier_id: "eagle", tags: ["hazmat", "team"] },
  {},
].map((labels, index) => ({
  truck_id: `T${index}`,
  price_per_mile: 1 + index,
  rating: 4,
  hours_left: 8,
  fixes: [{ lat: 42 + index / 10, lon: -87.63 }],
  ...labels,
}));

const cluster = new Cluster();
before(async () => {
  await cluster.startNodes();
  await cluster.applyUpdates(FLEET);
});
after(() => cluster.stopAndDelete());

BROWSER_NAMES.forEach((browserName) => describe(`filters in ${browserName}`, () => defineTests(browserName)));

/** @param {(typeof BROWSER_NAMES)[number]} browserName */
function defineTests(browserName) {
  /** @type {Browser} */
  let browser;
  /** @type {Page} */
  let page;

  before(async () => {
    browser = await launchBrowser(browserName);
    page = await browser.newPage({ viewport: VIEWPORT });
    page.setDefaultTimeout(TIMEOUT_MS);
  });

  after(() => browser?.close());

  /**
   * @param {string} selector
   * @param {string} value
   */
  async function enterValue(selector, value) {
    await page.fill(selector, value);
    await page.press(selector, "Enter");
  }

  test("applies and removes each list, and explains its exclusions", async () => {
    await page.goto(`${cluster.url}/#max_distance_miles=100`);
    await enterValue("#explain-id", "T0");
    for (const [selector, value, expectedId, cause] of [
      ["#require_tags", "Team, hazmat", "T2", "it has no tags, but the query requires Team, hazmat"],
      ["#only_carriers", `eagle; ${MARKUP_CARRIER}`, "T1", "its carrier acme is not among"],
      ["#exclude_carriers", `acme,${MARKUP_CARRIER}, eagle,`, "T3", "its carrier acme is excluded"],
    ]) {
      await enterValue(selector, value);
      await waitForTrucks(page, [expectedId]);
      await waitForText(page, "#verdict", new RegExp(`^Excluded: ${cause}`));
      await enterValue(selector, "");
      await waitForTrucks(page, ["T0"]);
    }
    await enterValue("#only_carriers", ",");
    await waitForText(page, "#query-error", /only_carriers is ",", but must have a name or be empty/);
  });

  test("filters by names with separators, and shows how it has split a list", async (context) => {
    context.after(() => cluster.applyUpdates(FLEET));
    await cluster.applyUpdates([
      { truck_id: "T0", carrier_id: "Acme" },
      { truck_id: "T1", carrier_id: "Acme, Inc.", tags: ["a;b"] },
    ]);
    await page.goto(`${cluster.url}/#max_distance_miles=100`);
    for (const [selector, value, expectedId, ...expectedNames] of [
      ["#only_carriers", '"Acme, Inc.", eagle', "T1", "Acme, Inc.", "eagle"],
      ["#exclude_carriers", '"Acme, Inc."; Acme', "T2", "Acme, Inc.", "Acme"],
      ["#require_tags", '"a;b"', "T1", "a;b"],
      ["#exclude_carriers", "Acme, Inc.", "T1", "Acme", "Inc."],
    ]) {
      await enterValue(selector, value);
      await page.reload();
      await waitForTrucks(page, [expectedId]);
      assert.deepEqual(await page.locator(".names li:visible").allTextContents(), expectedNames);
      await enterValue(selector, "");
    }
    await enterValue("#only_carriers", '"Acme, Inc.');
    await waitForText(page, "#query-error", /malformed name in quotes/);
  });

  test("keeps a pasted column of carriers in a load through a reload", async () => {
    await page.goto(`${cluster.url}/#require_tags=hazmat`);
    await waitForTrucks(page, ["T1"]);
    assert.deepEqual((await readRows(page))[0].slice(-2), [MARKUP_CARRIER, "hazmat"]);
    await page.focus("#exclude_carriers");
    await page.locator("#exclude_carriers").evaluate((input, text) => {
      const event = new Event("paste", { cancelable: true });
      input.dispatchEvent(Object.assign(event, { clipboardData: { getData: () => text } }));
    }, `acme\r\n${MARKUP_CARRIER}\r\nEagle, Inc.\r\n`);
    await page.press("#exclude_carriers", "Enter");
    await waitForTrucks(page, ["T2"]);
    await enterValue("#load-name", "Chemicals");

    await page.reload();
    await waitForText(page, ".load button:not([hidden]) > .truck-id", /^T2$/);
    assert.equal(await page.inputValue("#exclude_carriers"), `acme, ${MARKUP_CARRIER}, "Eagle, Inc."`);
  });
}
