// Prints the client's timings on small and large inputs. Run by `bin/test-clients measure`.
import { PICKUP, createClient, createTruck } from "./support.js";

const client = createClient();

/**
 * @param {string} title
 * @param {number} runCount
 * @param {(runIndex: number) => Promise<unknown>} run
 */
async function measureRuns(title, runCount, run) {
  const timesMs = [];
  const startUsage = process.cpuUsage();
  for (let runIndex = 0; runIndex < runCount; runIndex++) {
    const startMs = performance.now();
    await run(runIndex);
    timesMs.push(performance.now() - startMs);
  }
  const { user, system } = process.cpuUsage(startUsage);
  const medianMs = timesMs.sort((left, right) => left - right)[runCount >> 1];
  console.log(
    `JavaScript, ${title}: median ${medianMs.toFixed(1)} ms, mean CPU ${((user + system) / 1000 / runCount).toFixed(1)} ms`,
  );
}

/**
 * No truck beats another of the same 10,000, because price and hours both rise.
 * @param {string} equipment
 * @param {number} truckCount
 */
function createFleet(equipment, truckCount) {
  return Array.from({ length: truckCount }, (_, index) => {
    const fixes = [0, 1, 2, 3].map((fix) => ({
      lat: 30 + ((index * 7919) % 1500) / 100 + fix / 5000,
      lon: -120 + (index % 4001) / 100,
    }));
    return createTruck(equipment, String(index), {
      price_per_mile: (index % 10_000) / 1000,
      hours_left: (index % 10_000) / 100,
      fixes,
    });
  });
}

/** @param {import("@dellwyn/skyline-client").Update[]} updates */
async function loadFleet(updates) {
  const failure = (await client.applyUpdates(updates)).find(({ error }) => error);
  if (failure) {
    throw new Error(JSON.stringify(failure));
  }
}

const fleet = createFleet("js-load", 100_000);
await measureRuns("100,000 updates", 3, () => loadFleet(fleet));
await measureRuns("1 update", 200, () => loadFleet(fleet.slice(0, 1)));
for (const truckCount of [10, 10_000]) {
  const equipment = `js-${truckCount}`;
  const request = { pickup: PICKUP, threshold: 0.3, equipment, include_details: true };
  await loadFleet(createFleet(equipment, truckCount));
  const query = await client.subscribe(request).waitForAnswer(({ members }) => members.size === truckCount);
  await measureRuns(`query, ${truckCount} trucks`, 21, () => client.querySkyline(request));
  await measureRuns(`move, ${truckCount} trucks`, 21, (runIndex) => {
    query.move({ pickup: { ...PICKUP, lat: PICKUP.lat + (runIndex + 1) / 1000 } });
    return query.waitForAnswer();
  });
  query.unsubscribe();
}
await measureRuns("opening 5,000 queries", 3, async () => {
  const queries = Array.from({ length: 5000 }, () =>
    client.subscribe({ pickup: PICKUP, threshold: 0.3, equipment: "js-10" }),
  );
  await Promise.all(queries.map((query) => query.waitForAnswer()));
  queries.forEach((query) => query.unsubscribe());
});
client.close();
