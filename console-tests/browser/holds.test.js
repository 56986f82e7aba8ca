// Holds of trucks that change meanwhile. No truck beats another.
/** @import {Browser, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { SkylineClient } from "../../clients/javascript/skyline-client/index.js";
import {
  BROWSER_NAMES,
  TIMEOUT_MS,
  clickTwice,
  getBounds,
  launchBrowser,
  waitForText,
  waitUntilEqual,
} from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

const FLEET = [0, 1].map((index) => ({
  truck_id: `T${index}`,
  price_per_mile: 1.4,
  rating: 4 - index,
  hours_left: 8 + index,
  available: true,
  fixes: [{ lat: 42, lon: -87.63 }],
}));

const cluster = new Cluster();
/** @type {SkylineClient} */
let client;
before(async () => {
  await cluster.startNodes();
  client = new SkylineClient({ urls: [cluster.url], timeoutMs: TIMEOUT_MS });
});
after(() => cluster.stopAndDelete());

BROWSER_NAMES.forEach((browserName) => describe(`holds in ${browserName}`, () => defineTests(browserName)));

/** @param {number} price_per_mile */
function setPrice(price_per_mile) {
  return cluster.applyUpdates([{ truck_id: "T0", price_per_mile }]);
}

/** @param {(typeof BROWSER_NAMES)[number]} browserName */
function defineTests(browserName) {
  /** @type {Browser} */
  let browser;
  /** @type {Page} */
  let page;

  before(async () => {
    browser = await launchBrowser(browserName);
  });

  after(() => browser?.close());

  beforeEach(async () => {
    await cluster.applyUpdates(FLEET);
    page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.goto(cluster.url);
    await selectTruck("T0");
  });

  afterEach(async () => {
    await releaseHolds();
    await page.close();
  });

  /** @returns {Promise<{id: string, truckId: string, price: number, state: string}[]>} */
  function readHolds() {
    return page.evaluate(() => JSON.parse(localStorage.getItem("skyline.holds") ?? "[]"));
  }

  async function releaseHolds() {
    for (const { id, truckId } of await readHolds()) {
      await client.releaseHold({ truck_id: truckId, hold_id: id });
    }
  }

  /** @param {string} truckId */
  async function selectTruck(truckId) {
    await page.fill("#explain-id", truckId);
    await page.press("#explain-id", "Enter");
    await waitForText(page, "#explained-id", new RegExp(`^${truckId}$`));
    await waitForText(page, "#hold-truck", /^Hold at \$1.400\/mi$/);
  }

  /** @param {string} truckId */
  async function holdTruck(truckId) {
    await selectTruck(truckId);
    await page.press("#hold-truck", "Enter");
    await waitForText(page, "#holds li:last-child", new RegExp(`^${truckId} at .*Held for`));
  }

  /**
   * Uses the keyboard, because two clicks in a row would be a double click.
   * @param {string} name
   */
  function pressAction(name) {
    return page.locator("#holds").getByRole("button", { name }).press("Enter");
  }

  /** @param {string[]} expectedNames */
  function waitForActions(...expectedNames) {
    return waitUntilEqual(() => page.locator("#holds button:visible").allTextContents(), expectedNames);
  }

  /**
   * Replaces the response to each of the page's requests to `path`, until a reload.
   * @param {string} path
   * @param {"never" | {code: string, message: string}} outcome
   */
  function replaceResponses(path, outcome) {
    return page.evaluate(
      ([suffix, error]) => {
        const { fetch: send } = window;
        window.fetch = (url, init) =>
          !String(url).endsWith(String(suffix))
            ? send(url, init)
            : error === "never"
              ? new Promise(() => {})
              : Promise.resolve(Response.json({ error }, { status: 400 }));
      },
      [path, outcome],
    );
  }

  test("holds nothing if the price rises during the click, until the user accepts it", async () => {
    const { centerX, centerY } = await getBounds(page, "#hold-truck");
    await page.mouse.move(centerX, centerY);
    await page.mouse.down();
    await setPrice(1.85);
    await waitForText(page, "#explained-criteria", /^\$1.850/);
    await page.mouse.up();
    assert.deepEqual(await readHolds(), []);
    await waitForText(page, "#hold-conflict-text", /^The price has risen to \$1.850\/mi.$/);
    await page.press("#accept-price", "Enter");
    await page.press("#hold-truck", "Enter");
    await waitForText(page, "#holds li", /^T0 at \$1.850\/miHeld for/);
  });

  test("holds nothing above a maximum price that the click itself applies", async () => {
    await page.fill("#max_price_per_mile", "1.2");
    await page.evaluate(() => {
      document.getElementById("max_price_per_mile")?.dispatchEvent(new Event("change", { bubbles: true }));
      document.getElementById("hold-truck")?.click();
    });
    assert.deepEqual(await readHolds(), []);
    await waitForText(page, "#hold-conflict-text", /\$1.400\/mi, above the maximum of \$1.2\/mi/);
    assert.ok(await page.isDisabled("#hold-truck"));
    assert.ok(await page.isHidden("#accept-price"));
  });

  test("confirms a higher price only after it is accepted, and never above the maximum", async () => {
    await page.goto(`${cluster.url}/#max_price_per_mile=2`);
    await holdTruck("T0");
    await setPrice(4.5);
    await waitForText(page, ".hold-status", /\$4.500\/mi, above the maximum of \$2\/mi/);
    await waitForActions("Release");
    await setPrice(1.85);
    await waitForActions("Accept price", "Release");
    await pressAction("Accept price");
    await pressAction("Confirm");
    await waitForText(page, "#holds li > div", /^T0 at \$1.850\/miBooked\.$/);
    await cluster.applyUpdates([{ truck_id: "T0", available: false }]);
    await waitForText(page, ".hold-status", /^Booked. The truck is not available.$/);
  });

  for (const [update, pattern] of /** @type {const} */ ([
    [{ remove: true }, /has been removed/],
    [{ available: false }, /is not available/],
    [{ price_per_mile: 1.85 }, /has risen to \$1.850/],
  ])) {
    test(`books nothing after the update ${JSON.stringify(update)}, which no poll has seen`, async () => {
      await holdTruck("T0");
      // A hidden page starts no poll.
      await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
      await cluster.applyUpdates([{ truck_id: "T0", ...update }]);
      await page.locator("#holds button", { hasText: "Confirm" }).dispatchEvent("click");
      await waitForText(page, ".hold-status", pattern);
      assert.equal((await readHolds())[0].state, "held");
    });
  }

  test("releases one hold on a double click", async () => {
    await holdTruck("T0");
    await holdTruck("T1");
    const releaseButton = page.locator("#holds").getByRole("button", { name: "Release" }).first();
    const waitForRemoval = () => waitUntilEqual(() => page.locator("#holds li").count(), 1);
    assert.equal(await clickTwice(releaseButton, waitForRemoval), "Release");
    assert.deepEqual(
      (await readHolds()).map(({ truckId, state }) => [truckId, state]),
      [["T1", "held"]],
    );
  });

  test("learns that someone has released a booking", async () => {
    await holdTruck("T0");
    await pressAction("Confirm");
    await waitForText(page, ".hold-status", /^Booked.$/);
    await releaseHolds();
    await waitForText(page, ".hold-status", /^No longer held/);
    await waitForActions("Dismiss");
  });

  test("learns that a released truck is held under another id, and leaves that hold", async (context) => {
    const otherHold = { truck_id: "T0", hold_id: `other-${browserName}` };
    context.after(() => client.releaseHold(otherHold));
    await holdTruck("T0");
    await page.goto(`${cluster.url}/healthz`);
    await releaseHolds();
    await client.holdTruck(otherHold);
    await page.goto(cluster.url);
    await waitForText(page, ".hold-status", /^No longer held/);
    assert.equal((await client.getTruck("T0"))?.truck.held, true);
  });

  test("repeats a hold with an unknown outcome, and names the price that refuses it", async () => {
    await replaceResponses("/v1/holds", "never");
    await page.press("#hold-truck", "Enter");
    await selectTruck("T1");
    await page.press("#hold-truck", "Enter");
    await setPrice(1.85);
    await page.reload();
    await waitForActions("Retry", "Release", "Retry", "Release");
    await page.locator("#holds").getByRole("button", { name: "Retry" }).first().press("Enter");
    await waitForText(page, "li:first-child .hold-status", /^Not held. The price has risen to \$1.850\/mi.$/);
    await pressAction("Retry");
    await waitForText(page, "li:last-child .hold-status", /^Held for/);
  });

  test("shows every failed hold whole", async () => {
    await replaceResponses("/v1/holds", { code: "INVALID_ARGUMENT", message: "a long cause ".repeat(20) });
    for (const truckId of ["T0", "T1", "T0", "T1"]) {
      await selectTruck(truckId);
      await page.press("#hold-truck", "Enter");
    }
    await waitForActions("Dismiss", "Dismiss", "Dismiss", "Dismiss");
    assert.ok(await page.locator("#holds").evaluate((list) => list.scrollHeight <= list.clientHeight));
  });
}
