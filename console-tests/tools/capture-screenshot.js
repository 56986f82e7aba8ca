// Writes docs/console.png from a running cluster, such as the demo's.
// Usage: npm run screenshot -- URL LAT LON, with a pickup among many trucks
import { fileURLToPath } from "node:url";
import { VIEWPORT, launchBrowser, waitForText } from "../support/browser.js";

const [url, lat, lon] = process.argv.slice(2);
const PARAMETERS_BY_LOAD = {
  "Steel coils": "order_by=price_per_mile&max_distance_miles=150",
  Produce: "order_by=rating&equipment=reefer",
  "Paper rolls": "min_hours_left=8",
  "Auto parts":
    "order_by=score&weight_price=1&weight_distance=0.01&weight_rating=0.2&max_distance_miles=400&exclude_carriers=acme",
};

const browser = await launchBrowser();
try {
  const page = await browser.newPage({ viewport: VIEWPORT });
  for (const [name, parameters] of Object.entries(PARAMETERS_BY_LOAD)) {
    await page.goto(`${url}#lat=${lat}&lon=${lon}&${parameters}`);
    await page.fill("#load-name", name);
    await page.press("#load-name", "Enter");
    await waitForText(page, ".load:last-child .badge", /^Live$/);
  }
  await page.locator(".load:first-child .best-trucks button").first().click();
  await page.click("#hold-truck");
  await waitForText(page, "#changed-count", /new best truck/);
  await page.locator(".load:last-child .best-trucks button").last().click();
  await page.click("#show-all");
  await waitForText(page, "#answer-summary", /^[\d,]+ trucks/);
  await waitForText(page, "#verdict", /^Qualifies/);
  await page.click("#zoom-fit");
  await page.screenshot({ path: fileURLToPath(new URL("../../docs/console.png", import.meta.url)) });
  await page.getByRole("button", { name: "Release" }).click();
  await page.locator("#holds").waitFor({ state: "hidden" });
} finally {
  await browser.close();
}
