// Writes docs/console.png from a running cluster, such as the demo's.
// Usage: npm run screenshot -- URL TRUCK_ID, where TRUCK_ID is not in the answer
import { fileURLToPath } from "node:url";
import { VIEWPORT, launchBrowser, waitForText } from "../support/browser.js";

const browser = await launchBrowser();
try {
  const page = await browser.newPage({ viewport: VIEWPORT });
  await page.goto(process.argv[2]);
  await waitForText(page, "#connection", /^Live$/);
  await page.fill("#explain-id", process.argv[3]);
  await page.keyboard.press("Enter");
  await waitForText(page, "#explanation", /may be left out/);
  await page.mouse.move(0, 0);
  await page.screenshot({ path: fileURLToPath(new URL("../../docs/console.png", import.meta.url)) });
} finally {
  await browser.close();
}
