// The dispatcher's board. No truck beats another: a higher index is dearer, has more hours, and is nearer to Chicago.
/** @import {Browser, BrowserContext, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import {
  BROWSER_NAMES,
  TIMEOUT_MS,
  VIEWPORT,
  clickTwice,
  getBounds,
  launchBrowser,
  readRows,
  waitForText,
  waitUntilEqual,
} from "../support/browser.js";
import { Proxy } from "../../clients/javascript/test/proxy.js";
import { Cluster } from "../support/cluster.js";

const FLEET = Array.from({ length: 60 }, (_, index) => ({
  truck_id: `T${index}`,
  price_per_mile: 1 + index / 100,
  rating: 4,
  hours_left: 1 + index / 10,
  fixes: [{ lat: 43 - index / 100, lon: -87.63 }],
}));
const MARKUP_NAME = "<b>Steel</b> & co";

const cluster = new Cluster();
before(() => cluster.startNodes());
after(() => cluster.stopAndDelete());

BROWSER_NAMES.forEach((browserName) => describe(`board in ${browserName}`, () => defineTests(browserName)));

/**
 * Waits for the cards, each as its name, its badge, its note and its trucks.
 * @param {Page} page
 * @param {string[][]} expectedCards
 */
function waitForCards(page, ...expectedCards) {
  const selector = ".load-name, .badge, button:not([hidden]) > .truck-id, .load-note";
  return waitUntilEqual(
    () =>
      page
        .locator(".load")
        .evaluateAll(
          (cards, parts) => cards.map((card) => [...card.querySelectorAll(parts)].map((part) => part.textContent)),
          selector,
        ),
    expectedCards,
  );
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function addLoad(page, name) {
  await page.fill("#load-name", name);
  await page.press("#load-name", "Enter");
}

/**
 * @param {Page} page
 * @param {string[]} expectedIds
 */
function waitForFirstRows(page, ...expectedIds) {
  return waitUntilEqual(async () => (await readRows(page)).slice(0, expectedIds.length).map(([id]) => id), expectedIds);
}

/** @param {(typeof BROWSER_NAMES)[number]} browserName */
function defineTests(browserName) {
  const nearCard = ["Near", "Live", "T59", "T58", "T57", "60 trucks, by distance"];
  const cheapCard = [MARKUP_NAME, "Live", "T0", "T1", "T2", "60 trucks, by price"];
  /** @type {Browser} */
  let browser;
  /** @type {BrowserContext} */
  let context;
  /** @type {Page} */
  let page;
  /** @type {string[]} */
  let errors;

  before(async () => {
    browser = await launchBrowser(browserName);
  });

  after(() => browser?.close());

  beforeEach(async () => {
    await cluster.applyUpdates(FLEET);
    errors = [];
    context = await browser.newContext({ viewport: VIEWPORT });
    context.setDefaultTimeout(TIMEOUT_MS);
    page = await context.newPage();
    page.on("pageerror", ({ message }) => /establish a connection/.test(message) || errors.push(message));
    await page.goto(cluster.url);
    await waitForFirstRows(page, "T59", "T58");
    await addLoad(page, "Near");
    await addLoad(page, MARKUP_NAME);
    await page.selectOption("#order_by", "Price");
    await page.click("#save-load");
    await waitForCards(page, nearCard, cheapCard);
  });

  afterEach(async () => {
    await context.close();
    assert.deepEqual(errors, []);
  });

  test("keeps its loads live on one connection, and through a reload", async () => {
    await page.reload();
    await waitForCards(page, nearCard, cheapCard);
    await waitForText(page, ".load-name[aria-current=true]", /Steel/);
    await waitUntilEqual(async () => {
      const metrics = await (await fetch(`${cluster.url}/metrics`)).text();
      return ["streams", "queries"].map((name) =>
        Number(new RegExp(`^skyline_gateway_${name} (.*)`, "m").exec(metrics)?.[1]),
      );
    }, [1, 3]);
    await cluster.applyUpdates([{ truck_id: "T58", remove: true }]);
    await waitForCards(
      page,
      ["Near", "Live", "T59", "T57", "T56", "59 trucks, by distance"],
      cheapCard.with(-1, "59 trucks, by price"),
    );
  });

  test("marks a load whose best truck has changed until it is clicked, also while the page was closed", async () => {
    await cluster.applyUpdates([{ truck_id: "T59", remove: true }]);
    const changedCard = ["Near", "Live", "T58", "T57", "T56", "Best truck changed, was T59"];
    await waitForCards(page, changedCard, cheapCard.with(-1, "59 trucks, by price"));
    await page.goto(`${cluster.url}/healthz`);
    await cluster.applyUpdates([{ truck_id: "T0", remove: true }]);
    await page.goto(cluster.url);
    const otherCard = [MARKUP_NAME, "Live", "T1", "T2", "T3", "Best truck changed, was T0"];
    await waitForCards(page, changedCard, otherCard);
    await waitForText(page, "#changed-count", /^2 with a new best truck$/);

    await page.locator(".best-trucks").getByRole("button", { name: "T57" }).click();
    await waitForCards(page, changedCard.with(-1, "58 trucks, by distance"), otherCard);
    await waitForText(page, "#explained-id", /^T57$/);
    await waitForText(page, ".load-name[aria-current=true]", /^Near$/);
  });

  test("ranks by weights", async () => {
    await page.selectOption("#order_by", "Weights");
    await page.fill("#weight_distance", "0.1");
    await page.press("#weight_distance", "Enter");
    await page.press("#save-load", "Enter");
    await waitForCards(page, nearCard, [MARKUP_NAME, "Live", "T59", "T58", "T57", "60 trucks, by score"]);
    await waitUntilEqual(async () => (await readRows(page))[0].slice(0, 3), ["T59", "5.252", "1.590"]);
    await page.fill("#weight_distance", "");
    await page.fill("#weight_price", "");
    await page.press("#weight_price", "Enter");
    await waitForText(page, "#banner", /^Invalid query: A score needs at least one weight/);
    await page.selectOption("#order_by", "Hours");
    await page.press("#save-load", "Enter");
    await waitForCards(page, nearCard, [MARKUP_NAME, "Live", "T59", "T58", "T57", "60 trucks, by hours"]);
  });

  test("shows the best trucks or the whole answer, and explains a member outside the window", async () => {
    const readPlot = () =>
      page.locator("#plot-canvas").evaluate((canvas) => /** @type {HTMLCanvasElement} */ (canvas).toDataURL());
    await waitForText(page, "#answer-summary", /^Best 20 of 60 trucks for/);
    await waitForFirstRows(page, "T0", "T1");
    const windowPlot = await readPlot();
    await page.click("#show-all");
    await waitForText(page, "#answer-summary", /^60 trucks for/);
    await waitUntilEqual(async () => (await readPlot()) === windowPlot, false);
    await page.selectOption("#limit", "Best 20");
    await waitForText(page, "#answer-summary", /^Best 20 of 60 trucks for/);
    await page.fill("#explain-id", "T40");
    await page.press("#explain-id", "Enter");
    await waitForText(page, "#verdict", /^Qualifies/);
    await waitForCards(page, nearCard, cheapCard);
  });

  test("changes no load by the form, the map, Back or Add load", async () => {
    await page.fill("#max_price_per_mile", "1.01");
    await page.press("#max_price_per_mile", "Enter");
    await page.press("#pickup", "ArrowRight");
    await waitForText(page, "#answer-summary", /^2 trucks for 41.88\d*, (?!-87.63 )/);
    await addLoad(page, "Cheap");
    const addedCard = ["Cheap", "Live", "T0", "T1", "2 trucks, by price"];
    await waitForCards(page, nearCard, cheapCard, addedCard);
    await page.evaluate(() => history.back());
    await waitForText(page, "#save-load", /^Save to “<b>Steel/);
    await waitForCards(page, nearCard, cheapCard, addedCard);
    await page.getByRole("button", { name: MARKUP_NAME, exact: true }).click();
    await waitForText(page, "#answer-summary", /^Best 20 of 60 trucks for 41.88, -87.63 /);
    await page.locator("#save-load").waitFor({ state: "hidden" });
  });

  test("removes one load on a double click", async () => {
    const removeButton = page.getByRole("button", { name: "Remove Near" });
    assert.equal(await clickTwice(removeButton, () => waitForCards(page, cheapCard)), "×");
    await page.reload();
    await waitForCards(page, cheapCard);
  });

  test("fits five cards in a width of 1280", async () => {
    await page.setViewportSize({ width: 1280, height: 720 });
    for (const name of ["Third", "Fourth", "Fifth"]) {
      await addLoad(page, name);
    }
    await waitForText(page, ".load:last-child .load-name", /^Fifth$/);
    const [first, last] = [await getBounds(page, ".load:first-child"), await getBounds(page, ".load:last-child")];
    assert.ok(first.x >= 0 && last.x + last.width <= 1280);
  });

  test("lets a link change no load", async () => {
    await page.goto(`${cluster.url}/#lat=44&lon=-87.63&order_by=hours_left&limit=5`);
    await waitForText(page, "#answer-summary", /^Best 5 of 60 trucks for 44, /);
    assert.equal(await page.locator(".load-name[aria-current=true]").count(), 0);
    await waitForCards(page, nearCard, cheapCard);
  });

  test("renames and removes loads in all tabs, and refuses a bad name", async () => {
    await addLoad(page, " Near ");
    await waitForText(page, "#load-error", /already has a load "Near"/);
    await addLoad(page, " ");
    await waitForText(page, "#load-error", /has 0 characters/);
    const otherPage = await context.newPage();
    await otherPage.goto(cluster.url);
    await otherPage.getByRole("button", { name: "Remove Near" }).click();
    await otherPage.getByRole("button", { name: MARKUP_NAME, exact: true }).click();
    await otherPage.fill("#load-name", "Steel");
    await otherPage.click("#rename-load");
    await otherPage.selectOption("#order_by", "Hours");
    await otherPage.press("#save-load", "Enter");
    const card = ["Steel", "Live", "T59", "T58", "T57", "60 trucks, by hours"];
    await waitForCards(otherPage, card);
    await page.bringToFront();
    await waitForCards(page, card);
    await page.getByRole("button", { name: "Steel", exact: true }).click();
    await waitUntilEqual(() => page.inputValue("#order_by"), "hours_left");
  });

  test("holds, confirms and releases a truck, also after a reload", async () => {
    const readTruck = async () => (await (await fetch(`${cluster.url}/v1/trucks/T0`)).json()).truck;
    await page.locator(".best-trucks").getByRole("button", { name: "T0" }).click();
    await waitForText(page, "#hold-truck", /^Hold at \$1.000\/mi$/);
    await page.click("#hold-truck");
    await waitForText(page, "#holds li", /^T0 at \$1.000\/mi for <b>Steel<\/b> & coHeld for [01]:\d\d\./);
    await waitForFirstRows(page, "T1", "T2");
    await page.reload();
    await page.locator("#holds").getByRole("button", { name: "Confirm" }).click();
    await waitForText(page, ".hold-status", /^Booked/);
    await page.getByRole("button", { name: `Remove ${MARKUP_NAME}` }).click();
    await page.reload();
    await waitForText(page, ".hold-status", /^Booked/);
    assert.equal((await readTruck()).held, true);

    page.once("dialog", (dialog) => dialog.accept());
    await page.locator("#holds").getByRole("button", { name: "Release" }).click();
    await page.locator("#holds").waitFor({ state: "hidden" });
    await waitForFirstRows(page, "T0", "T1");
  });

  test("tells the loser of a race that another dispatcher has the truck", async () => {
    const otherPage = await browser.newPage({ viewport: VIEWPORT });
    await otherPage.goto(cluster.nodes[1].url);
    const pages = [page, otherPage];
    for (const dispatcher of pages) {
      await dispatcher.fill("#explain-id", "T30");
      await dispatcher.press("#explain-id", "Enter");
      await waitForText(dispatcher, "#explained-id", /^T30$/);
    }
    await Promise.all(pages.map((dispatcher) => dispatcher.click("#hold-truck")));
    const readStatuses = () => Promise.all(pages.map((dispatcher) => dispatcher.textContent(".hold-status")));
    await waitUntilEqual(
      async () => (await readStatuses()).map((text) => text?.replace(/\d:\d\d/, "")).sort(),
      ["Held for .", "Not held. Someone else took this truck first. Choose another."],
    );
    for (const dispatcher of pages) {
      await dispatcher
        .locator("#holds")
        .getByRole("button", { name: /Release|Dismiss/ })
        .click();
      await dispatcher.locator("#holds").waitFor({ state: "hidden" });
    }
    await otherPage.close();
    await waitForCards(page, nearCard, cheapCard);
  });

  test("keeps a hold whose response is lost, so that it can be released", async (testContext) => {
    const proxy = await Proxy.start(cluster.url);
    testContext.after(() => proxy.close());
    await page.goto(proxy.url);
    await page.getByRole("gridcell", { name: "T59" }).click();
    await waitForText(page, "#explained-id", /^T59$/);
    proxy.delayMs = 5000;
    await page.click("#hold-truck");
    await waitUntilEqual(async () => (await (await fetch(`${cluster.url}/v1/trucks/T59`)).json()).truck.held, true);
    await page.goto(cluster.url);
    proxy.delayMs = 0;
    await page.goto(proxy.url);
    await waitForText(page, ".hold-status", /^The truck may still be held/);
    await page.locator("#holds").getByRole("button", { name: "Release" }).click();
    await waitForFirstRows(page, "T59");
  });

  test("says on each card that the gateway is lost, and resumes", async () => {
    process.kill(cluster.nodes[0].pid, "SIGKILL");
    try {
      await waitForCards(page, nearCard.with(1, "Disconnected"), cheapCard.with(1, "Disconnected"));
      await cluster.applyUpdates([{ truck_id: "T1", remove: true }]);
    } finally {
      await cluster.startNodes();
    }
    await waitForCards(page, nearCard.with(-1, "59 trucks, by distance"), [
      MARKUP_NAME,
      "Live",
      "T0",
      "T2",
      "T3",
      "59 trucks, by price",
    ]);
  });
}
