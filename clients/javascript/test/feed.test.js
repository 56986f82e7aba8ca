// Run by bin/test-clients.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, createTruck } from "./support.js";

const client = createClient();
after(() => client.close());

test("an export and the changes after its cut give the current fleet", async () => {
  const trucks = Array.from({ length: 3000 }, (_, index) => createTruck("js_feed", `é${index}`));
  await client.applyUpdates(trucks);
  /** @type {Map<string, number | undefined>} */
  const prices = new Map();
  let cut;
  for await (const page of client.exportFleet()) {
    page.updates.forEach((update) => prices.set(update.truck_id, update.price_per_mile));
    cut = page.cut;
  }
  assert.ok(trucks.every(({ truck_id }) => prices.get(truck_id) === 2));

  await client.applyUpdates(trucks.map(({ truck_id }) => ({ truck_id, price_per_mile: 3 })));
  await client.submitUpdate({ truck_id: trucks[0].truck_id, remove: true });
  for await (const page of client.followChanges(cut)) {
    page.changes.forEach((change) => prices.set(change.truck_id, change.truck?.price_per_mile));
    if (
      prices.get(trucks[0].truck_id) === undefined &&
      trucks.slice(1).every(({ truck_id }) => prices.get(truck_id) === 3)
    ) {
      break;
    }
  }
});

test("a poll waits for longer than the timeouts of other calls", async (context) => {
  const shortTimeoutClient = createClient({ timeoutMs: 3000, attemptTimeoutMs: 3000 });
  context.after(() => shortTimeoutClient.close());
  const truck = createTruck("js_poll", "T");
  let { through } = await client.readChanges();
  const update = sleep(4000).then(() => client.submitUpdate(truck));

  let change;
  while (!change) {
    const page = await shortTimeoutClient.readChanges({ after: through, wait_ms: 60_000 });
    change = page.changes.find(({ truck_id }) => truck_id === truck.truck_id);
    through = page.through;
  }

  assert.equal(change.partition, (await update).partition);
  assert.ok(Math.abs(change.committed_at_ms - Date.now()) < 60_000);
});

test("an export that lacks lines fails", async (context) => {
  const text = '{"cut":[1]}\n{"truck_id":"T"}\n';
  context.mock.method(globalThis, "fetch", async () => new Response(text, { headers: { "skyline-truck-count": "2" } }));

  await assert.rejects(
    async () => {
      for await (const page of client.exportFleet()) {
        assert.deepEqual(page.cut, [1]);
      }
    },
    { code: "UNAVAILABLE", message: /after 1 of 2/ },
  );
});
