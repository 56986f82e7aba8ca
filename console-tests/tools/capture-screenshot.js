// Writes docs/console.png from a running cluster, such as the demo's. Usage: npm run screenshot -- URL
import { fileURLToPath } from "node:url";
import { VIEWPORT, launchBrowser, waitForText } from "../support/browser.js";

const browser = await launchBrowser();
try {
  const page = await browser.newPage({ viewport: VIEWPORT });
  await page.goto(process.argv[2]);
  await waitForText(page, "#connection", /^Live$/);
  await page
    .locator("#table-body [role=row]")
    .filter({ hasText: /0\.\d{3}\d+ \w+$/ })
    .first()
    .click();
  await waitForText(page, "#explanation", /Beaten by/);
  await page.mouse.move(0, 0);
  await page.screenshot({ path: fileURLToPath(new URL("../../docs/console.png", import.meta.url)) });
} finally {
  await browser.close();
}
