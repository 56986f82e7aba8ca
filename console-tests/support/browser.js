/** @import {Locator, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { chromium, firefox } from "playwright-core";

export const TIMEOUT_MS = 90_000;
export const VIEWPORT = { width: 1440, height: 900 };
const POLL_INTERVAL_MS = 50;

const EXECUTABLE_NAMES = {
  chromium: ["chromium", "chromium-browser", "google-chrome"],
  firefox: ["firefox-esr", "firefox"],
};

/** The environment variable BROWSERS, such as "chromium", selects a subset. */
export const BROWSER_NAMES = /** @type {const} */ (["chromium", "firefox"]).filter(
  (name) => process.env.BROWSERS?.includes(name) ?? true,
);

/** @param {keyof typeof EXECUTABLE_NAMES} [browserName] */
export function launchBrowser(browserName = "chromium") {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const variable = browserName.toUpperCase();
  const executablePath =
    process.env[variable] ??
    EXECUTABLE_NAMES[browserName]
      .flatMap((name) => directories.map((directory) => join(directory, name)))
      .find((path) => existsSync(path));
  if (!executablePath) {
    throw new Error(`${browserName} is not on PATH; install it, or set ${variable} to the browser's executable`);
  }
  // The channel drives an unpatched Firefox over WebDriver BiDi. Playwright 1.66 sends a command that Firefox 153 lacks.
  return browserName === "firefox"
    ? firefox.launch({ executablePath, channel: "moz-firefox" })
    : chromium.launch({ executablePath, args: ["--disable-quic", "--disable-gpu"] });
}

/**
 * Polls `getActual` until it deeply equals `expected`, and fails with the difference after TIMEOUT_MS.
 * @template T
 * @param {() => T | Promise<T>} getActual
 * @param {T} expected
 */
export async function waitUntilEqual(getActual, expected) {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  let actual = await getActual();
  while (!isDeepStrictEqual(actual, expected) && performance.now() < deadlineMs) {
    await sleep(POLL_INTERVAL_MS);
    actual = await getActual();
  }
  assert.deepEqual(actual, expected);
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {RegExp} pattern
 */
export async function waitForText(page, selector, pattern) {
  await waitUntilEqual(async () => {
    const text = (await page.locator(selector).isVisible()) ? await page.locator(selector).textContent() : "(hidden)";
    return pattern.test(text ?? "") ? String(pattern) : text;
  }, String(pattern));
}

/**
 * Returns the cells of the rendered table rows.
 * @param {Page} page
 */
export function readRows(page) {
  return page
    .locator("#table-body [role=row]")
    .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent)));
}

/**
 * @param {Page} page
 * @param {string[]} expectedIds
 */
export function waitForTrucks(page, expectedIds) {
  return waitUntilEqual(async () => (await readRows(page)).map(([id]) => id), expectedIds);
}

/**
 * @param {Page} page
 * @param {string} selector
 */
export async function getBounds(page, selector) {
  const bounds = await page.locator(selector).boundingBox();
  assert.ok(bounds, `${selector} is not visible`);
  return { ...bounds, centerX: bounds.x + bounds.width / 2, centerY: bounds.y + bounds.height / 2 };
}

/**
 * Clicks twice at the center of `locator`, and awaits `runBetweenClicks` between the clicks. The second click goes to
 * whatever is there by then. It is synthetic, because Playwright's double-click reaches Firefox as two single clicks.
 * Returns the text of its target.
 * @param {Locator} locator
 * @param {() => Promise<unknown>} runBetweenClicks
 */
export async function clickTwice(locator, runBetweenClicks) {
  const bounds = await locator.boundingBox();
  assert.ok(bounds);
  const position = { clientX: bounds.x + bounds.width / 2, clientY: bounds.y + bounds.height / 2 };
  await locator.click();
  await runBetweenClicks();
  return locator.page().evaluate((init) => {
    const target = document.elementFromPoint(init.clientX, init.clientY);
    const text = target?.textContent;
    target?.dispatchEvent(new MouseEvent("click", { ...init, detail: 2, bubbles: true, cancelable: true }));
    return text;
  }, position);
}
