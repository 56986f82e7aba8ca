// Uses the tokens of the OpenID Connect provider that bin/test-clients has started.
/** @import {AddressInfo} from "node:net" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:http2";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { NODES, PICKUP, createClient, createTruck, readTestFile, readToken } from "./support.js";

const GATEWAY_URL = NODES[0].url;

/** @type {[scope: string, grpcMethod: string | null, httpRoute: string | null][]} No call has a valid request that changes anything. */
const CALLS = [
  ["write carrier", "ApplyUpdates", "POST /v1/updates"],
  ["query", "GetTruck", "GET /v1/trucks/absent"],
  ["query", null, "POST /v1/truck"],
  ["query", "QuerySkyline", "POST /v1/skyline"],
  ["query", "ExplainTruck", "POST /v1/explain"],
  ["query", "Watch", "GET /v1/watch"],
  ["query", "WatchPacked", null],
  ["hold", "HoldTruck", "POST /v1/holds"],
  ["hold", "ReleaseHold", "POST /v1/holds/release"],
  ["feed", "ReadChanges", "POST /v1/changes"],
  ["feed", "GetChanges", "GET /v1/partitions/0/changes"],
  ["feed", "ExportFleet", "GET /v1/export"],
  ["monitor", "GetStatus", "GET /v1/status"],
  ["monitor", null, "GET /metrics"],
  ["admin", "BackupFleet", null],
  ["admin", "RestoreFleet", null],
  ["admin", "FinalizeUpgrade", "POST /v1/upgrade/finalize"],
  ["admin", "DrainNode", "POST /v1/nodes/99/drain"],
];

/** A gRPC message with the unknown field 999. */
const UNKNOWN_MESSAGE = Buffer.from([0, 0, 0, 0, 3, 0xb8, 0x3e, 1]);

/**
 * @param {string} clientId
 * @param {string} scope
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<string>}
 */
async function requestToken(clientId, scope, parameters) {
  const form = { grant_type: "client_credentials", client_id: clientId, client_secret: "test", scope, ...parameters };
  const response = await fetch(`${readTestFile("issuer")}/token`, { method: "POST", body: new URLSearchParams(form) });
  const body = await response.json();
  assert.ok(response.ok, JSON.stringify(body));
  return body.access_token;
}

/**
 * Returns the code with which each call is refused for `token`, or "admitted".
 * @param {string} token
 */
async function callEveryRoute(token) {
  const authorization = `Bearer ${token}`;
  const session = connect(GATEWAY_URL);
  const outcomes = [];
  for (const [scope, grpcMethod, httpRoute] of CALLS) {
    if (httpRoute) {
      const [method, path] = httpRoute.split(" ");
      const body = method === "POST" ? "{}" : undefined;
      const response = await fetch(GATEWAY_URL + path, { method, body, headers: { authorization } });
      await response.arrayBuffer();
      /** @type {Record<string, string>} */
      const outcome = { 200: "admitted", 400: "admitted", 404: "admitted", 401: "unauthenticated", 403: "denied" };
      outcomes.push({ name: httpRoute, scope, outcome: outcome[response.status] ?? response.status });
    }
    if (grpcMethod) {
      const headers = { ":method": "POST", "content-type": "application/grpc", te: "trailers", authorization };
      const call = session.request({ ":path": `/skyline.v1.Skyline/${grpcMethod}`, ...headers });
      let status = "";
      for (const event of ["response", "trailers"]) {
        call.on(event, (fields) => (status = fields["grpc-status"] ?? status));
      }
      await buffer(call.end(grpcMethod.startsWith("Watch") ? "" : UNKNOWN_MESSAGE));
      /** @type {Record<string, string>} */
      const outcome = { 0: "admitted", 3: "admitted", 12: "admitted", 16: "unauthenticated", 7: "denied" };
      outcomes.push({ name: grpcMethod, scope, outcome: outcome[status] ?? status });
    }
  }
  session.close();
  return outcomes;
}

test("a token of each scope is admitted to exactly its calls", async () => {
  /** @type {[string, string[]][]} */
  const tokens = [[readToken("dispatcher"), ["query", "hold"]]];
  for (const scope of ["query", "hold", "carrier", "write", "feed", "monitor", "admin"]) {
    tokens.push([await requestToken("RS256-600", scope), [scope]], [await requestToken("ES256-600", scope), [scope]]);
  }
  for (const [token, scopes] of tokens) {
    for (const { name, scope, outcome } of await callEveryRoute(token)) {
      const isAllowed = [...scope.split(" "), "admin"].some((allowed) => scopes.includes(allowed));
      assert.equal(outcome, isAllowed ? "admitted" : "denied", `${name} with ${scopes}`);
    }
  }
});

test("a carrier reprices its own truck, and changes nothing else", async (context) => {
  const client = createClient();
  const carrier = createClient({ token: await requestToken("ES256-600", "carrier") });
  context.after(() => [client, carrier].forEach((resource) => resource.close()));
  await client.applyUpdates([
    createTruck("carriers", "own", { carrier_id: "acme" }),
    createTruck("carriers", "rival", { carrier_id: "zenith" }),
    createTruck("carriers", "none"),
  ]);

  const results = await carrier.applyUpdates([
    ...["own", "rival", "none", "new"].map((name) => ({ truck_id: `carriers/${name}`, price_per_mile: 9 })),
    { truck_id: "carriers/rival", carrier_id: "acme" },
    { truck_id: "carriers/rival", remove: true },
    { truck_id: "carriers/own", rating: 5 },
  ]);

  assert.deepEqual(
    results.map(({ error }) => error?.code ?? "OK"),
    ["OK", ...Array(6).fill("PERMISSION_DENIED")],
  );
  assert.equal((await client.getTruck("carriers/own"))?.truck.price_per_mile, 9);
  assert.equal((await client.getTruck("carriers/rival"))?.truck.price_per_mile, 2);
});

test("a token for another audience is refused everywhere", async () => {
  for (const { name, outcome } of await callEveryRoute(
    await requestToken("ES256-600", "admin", { resource: "urn:x" }),
  )) {
    assert.equal(outcome, "unauthenticated", name);
  }
});

test("a token of almost 16 KB works for calls and streams", async (context) => {
  const token = await requestToken("RS256-600", "query write", { padding: "11500" });
  assert.ok(token.length > 15_800);
  const client = createClient({ token });
  context.after(() => client.close());

  const [result] = await client.applyUpdates([createTruck("long-token", "a")]);
  const query = client.subscribe({ pickup: PICKUP, threshold: 0.1, equipment: "long-token" });
  await query.waitForAnswer(() => query.members.size === 1);

  assert.ok(result.applied);
});

test("a standing query ends with its fixed token", async (context) => {
  const client = createClient({ token: await requestToken("ES256-3", "query") });
  context.after(() => client.close());

  const query = client.subscribe({ pickup: PICKUP, threshold: 0.1 });

  await assert.rejects(
    query.waitForAnswer(() => false),
    { code: "UNAUTHENTICATED", message: /expired/ },
  );
});

test("updates and a standing query outlast a provider's tokens and its failure", async (context) => {
  let requestCount = 0;
  const client = createClient({
    token: () => (++requestCount === 2 ? Promise.reject(new Error("down")) : requestToken("ES256-3", "query write")),
  });
  context.after(() => client.close());
  const query = client.subscribe({ pickup: PICKUP, threshold: 0.1, equipment: "renewal" });

  let truckCount = 0;
  while (requestCount < 4) {
    const [result] = await client.applyUpdates([createTruck("renewal", String(truckCount++))]);
    assert.ok(result.applied, result.error?.message);
    await query.waitForAnswer(() => query.members.has(result.truck_id));
  }

  assert.equal(query.members.size, truckCount);
});

test("a provider's first token is not retried", async (context) => {
  let requestCount = 0;
  const client = createClient({ token: () => `wrong${requestCount++}` });
  context.after(() => client.close());

  await assert.rejects(client.getStatus(), { code: "UNAUTHENTICATED" });

  assert.equal(requestCount, 1);
});

for (const [firstCode, delayMs] of /** @type {const} */ ([
  ["NOT_FOUND", 0],
  ["UNAVAILABLE", 20_000],
])) {
  test(`a token whose only response was ${firstCode} is renewed`, async (context) => {
    let requestCount = 0;
    const client = createClient({ token: () => (requestCount++ === 0 ? "expired" : readToken("write")) });
    context.after(() => client.close());
    const failingFetch = context.mock.method(globalThis, "fetch", async () => {
      failingFetch.mock.restore();
      const getTimeMs = performance.now.bind(performance);
      context.mock.method(performance, "now", () => getTimeMs() + delayMs);
      return Response.json({ error: { code: firstCode, message: "truck_id is absent" } }, { status: 404 });
    });

    assert.equal(await client.getTruck("absent"), undefined);
    assert.equal(await client.getTruck("absent"), undefined);

    assert.equal(requestCount, 2);
  });
}

test("a standing query waits for a valid token without a limit", async (context) => {
  const getTimeMs = performance.now.bind(performance);
  let requestCount = 0;
  const client = createClient({
    token: () => {
      if (++requestCount === 2) {
        context.mock.method(performance, "now", () => getTimeMs() + 11_000);
      }
      return requestCount < 4 ? "expired" : readToken("write");
    },
  });
  context.after(() => client.close());
  const acceptingFetch = context.mock.method(globalThis, "fetch", async () => Response.json({}));
  await client.getStatus();
  acceptingFetch.mock.restore();

  await client.subscribe({ pickup: PICKUP, threshold: 0.1, equipment: "late-token" }).waitForAnswer();

  assert.equal(requestCount, 4);
});

for (const [maxByteCount, allowsRefusals] of /** @type {const} */ ([
  [1 << 20, false],
  [100_000, true],
])) {
  test(`updates pass a proxy that takes ${maxByteCount} bytes`, async (context) => {
    let refusalCount = 0;
    const proxy = createServer(async (request, response) => {
      const body = await buffer(request);
      if (body.length > maxByteCount) {
        refusalCount++;
        response.writeHead(413).end("<title>413 Request Entity Too Large</title>");
        return;
      }
      const headers = { authorization: String(request.headers.authorization) };
      const upstream = await fetch(GATEWAY_URL + request.url, { method: "POST", body, headers });
      response.writeHead(upstream.status).end(await upstream.text());
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const client = createClient({ urls: [`http://127.0.0.1:${/** @type {AddressInfo} */ (proxy.address()).port}`] });
    context.after(() => {
      client.close();
      proxy.close().closeAllConnections();
    });

    const results = await client.applyUpdates(
      Array.from({ length: 6000 }, (_, index) => ({
        truck_id: `${"貨".repeat(17)}${index}`,
        fixes: Array(5).fill(PICKUP),
      })),
    );

    assert.equal(results.filter((result) => result.error).length, 0);
    assert.equal(refusalCount > 0, allowsRefusals);
  });
}
