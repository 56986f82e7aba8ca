import { test } from "node:test";
import { Proxy } from "../../clients/javascript/test/proxy.js";
import { BROWSER_NAMES, launchBrowser, waitForText } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

test("says to reload when a cluster with another number of partitions takes over the address", async (context) => {
  const clusters = [new Cluster(), new Cluster()];
  for (const [index, cluster] of clusters.entries()) {
    await cluster.startNodes({}, index + 1);
    context.after(() => cluster.stopAndDelete());
  }
  const proxy = await Proxy.start(clusters[0].url);
  context.after(() => proxy.close());
  const browser = await launchBrowser(BROWSER_NAMES[0]);
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(proxy.url);
  await waitForText(page, "#connection", /^Live$/);

  proxy.gatewayUrl = clusters[1].url;
  proxy.loseNextResponses();

  await waitForText(page, "#banner", /Another cluster has this address now. Reload the page/);
});
