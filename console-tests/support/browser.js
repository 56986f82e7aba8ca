/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";

export const TIMEOUT_MS = 90_000;
export const VIEWPORT = { width: 1440, height: 900 };
const POLL_INTERVAL_MS = 50;

export function launchBrowser() {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const executablePath =
    process.env.CHROMIUM ??
    ["chromium", "chromium-browser", "google-chrome"]
      .flatMap((name) => directories.map((directory) => join(directory, name)))
      .find((path) => existsSync(path));
  if (!executablePath) {
    throw new Error("chromium is not on PATH; install it, or set CHROMIUM to the browser's executable");
  }
  return chromium.launch({ executablePath, args: ["--disable-quic", "--disable-gpu"] });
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
