// Prints the console's frame intervals with an answer of 10,000 changing trucks. Usage: npm run measure
import { setTimeout as sleep } from "node:timers/promises";
import { VIEWPORT, getBounds, launchBrowser, waitForText } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { UNBEATEN_FLEET, createUnbeatenTruck } from "../support/fleet.js";

const SCENARIO_DURATION_MS = 5000;
const UPDATE_INTERVAL_MS = 100;
const UPDATES_PER_INTERVAL = 50;
const INPUT_INTERVAL_MS = 8;

const cluster = new Cluster();
const browser = await launchBrowser();
const page = await browser.newPage({ viewport: VIEWPORT });
let isRunning = true;

async function streamUpdates() {
  for (let batchIndex = 0; isRunning; batchIndex++) {
    const updates = Array.from({ length: UPDATES_PER_INTERVAL }, (_, offset) =>
      createUnbeatenTruck((batchIndex * UPDATES_PER_INTERVAL + offset) % UNBEATEN_FLEET.length, Math.random() / 100),
    );
    await Promise.all([cluster.applyUpdates(updates), sleep(UPDATE_INTERVAL_MS)]);
  }
}

/**
 * @param {string} scenario
 * @param {(stepIndex: number) => Promise<unknown>} sendInput Repeated for the whole scenario.
 */
async function measureScenario(scenario, sendInput) {
  const recording = page.evaluate(async (durationMs) => {
    const timesMs = [await new Promise(requestAnimationFrame)];
    const summaries = new Set();
    while (timesMs[timesMs.length - 1] - timesMs[0] < durationMs) {
      timesMs.push(await new Promise(requestAnimationFrame));
      summaries.add(document.getElementById("answer-summary")?.textContent?.replace("Updating… ", ""));
    }
    return {
      intervalsMs: timesMs.slice(1).map((timeMs, index) => timeMs - timesMs[index]),
      answeredMoveCount: summaries.size - 1,
    };
  }, SCENARIO_DURATION_MS);
  const endMs = performance.now() + SCENARIO_DURATION_MS;
  for (let stepIndex = 0; performance.now() < endMs; stepIndex++) {
    await Promise.all([sendInput(stepIndex), sleep(INPUT_INTERVAL_MS)]);
  }
  const { intervalsMs, answeredMoveCount } = await recording;
  intervalsMs.sort((left, right) => left - right);
  const [p50, p99, max] = [0.5, 0.99, 1].map((rank) =>
    Math.round(intervalsMs[Math.ceil(rank * intervalsMs.length) - 1]),
  );
  return {
    scenario,
    framesPerSecond: Math.round((1000 * intervalsMs.length) / SCENARIO_DURATION_MS),
    p50,
    p99,
    max,
    answeredMoveCount,
  };
}

/**
 * @param {string} scenario
 * @param {string} selector
 */
async function measureDrag(scenario, selector) {
  const { centerX, centerY } = await getBounds(page, selector);
  await page.mouse.move(centerX, centerY);
  await page.mouse.down();
  const result = await measureScenario(scenario, (step) =>
    page.mouse.move(centerX + 90 * Math.sin(step / 20), centerY),
  );
  await page.mouse.up();
  return result;
}

try {
  await cluster.startNodes();
  await cluster.applyUpdates(UNBEATEN_FLEET);
  await page.goto(cluster.url);
  await waitForText(page, "#answer-summary", /^10,000 trucks/);
  const stream = streamUpdates();
  await page.hover("#table");
  console.table([
    await measureScenario("watch", () => sleep(0)),
    await measureScenario("scroll the table", () => page.mouse.wheel(0, 400)),
    await measureDrag("pan the map", "#map"),
    await measureDrag("drag the pickup", "#pickup"),
  ]);
  await waitForText(page, "#answer-summary", /^10,000 trucks/);
  isRunning = false;
  await stream;
} finally {
  isRunning = false;
  await browser.close();
  await cluster.stopAndDelete();
}
