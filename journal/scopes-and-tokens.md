# Scopes, JWTs and credentials that reload

**Problem** (B5, B9, issue 39). Three ordered levels could not say "may query, but not export". A gRPC method without an entry was readable by default. Tokens and
certificates were read once, so a revoked token wrote until a rolling restart. The public port showed the members' certificate. Routes ignored parameters and bodies, and answered 200.

## One table

`RouteTable` has a line per route and gRPC method, and two decorators of the whole server enforce it: `AccessControl` and `UnusedInput`. They replaced a decorator per route, a gRPC
interceptor, and the probe server's own copy of the check.

The first version refused to start with an unlisted route. It failed 80 tests at its first rebase, because a method had been added to the schema ahead of its implementation. An unlisted
route now needs `admin`, and fails one test.

A tracker's `GET /?id=1&lat=…` must fail, but a console link to which a mail program has added `utm_source` must open. The server cannot see the fragment, so it cannot tell them apart.
Both get 400, and a request that accepts HTML gets the page as that response's body. Chromium shows it, Live. An empty `updates` list still gets 200.

## The cost of a check

CPU time of `JwtVerifier.verifyToken` for 1,000 tokens of 500 to 800 characters, three rounds after a first one, on a shared Intel Xeon:

| | first check | cached |
| --- | --- | --- |
| RS256 | 75 to 113 µs | 0.8 to 1.3 µs |
| ES256 | 558 to 597 µs | 0.5 to 0.7 µs |

So verifying each request would have multiplied the cost of a small one, and the cache is needed. `wrk -c64` on `GET /v1/trucks/T1`, one node on 4 cores without TLS, four alternating
rounds of 4 s, on a machine with a load average above 100:

| | requests/s | CPU µs per request |
| --- | --- | --- |
| no tokens | 16,822, 17,520, 21,812, 16,880 | 109, 97, 90, 85 |
| ES256 | 13,835, 17,935, 16,624, 16,324 | 133, 100, 83, 92 |
| RS256 | 17,227, 20,237, 17,914, 16,606 | 97, 98, 81, 92 |

The noise of about 20% is far above the 1% that the first table predicts, so this run only rules out a large cost.

The first cache was emptied at each change of the keys. With the 0.6 ms above, a rotation would have cost 6,000 streams 3.5 s of the event loops. Entries now stay while their key does.
A refused token is not cached, so each costs a signature check. Only the budget of anonymous connections bounds that, and a proxy that shares connections is exempt from it.

## Keys, files and streams

| choice | rejected, from reasoning only |
| --- | --- |
| Poll `jwks_url` every 5 s | Fetching at an unknown key id never notices a removed key, and makes requests wait for the provider. |
| Compare the files' contents each second, and load only what two polls have seen | A watch service misses the symbolic links of mounted secrets. A file that an editor has just truncated would revoke every token. |
| Keep the last valid contents, with a gauge and an alert | Failing closed turns a typing error into an outage. The price is that a revocation in an invalid file does not apply. |
| Check each stream's token again once a second | A timer at `exp` and a list of streams per token are two mechanisms, and miss a removed key. |
| A directory without `gateway.pem` serves `node.pem`, and warns | Refusing to start protects nobody: a key that a proxy already has stays a member's until the authority is replaced. |
| A client keeps its provider's token until a refusal | Calling the provider for each request needs every application to cache, and reading `exp` fails for opaque tokens. |

On three real nodes that began with a directory of 0.6.0, a revocation took 1.3 s, a new gateway certificate 1.7 s and one of a new authority 1.9 s. After the authority was
replaced, a restarted node that knew only the new one rejoined the two that had not restarted.

Nimbus throws `NullPointerException` for a key set that is JSON's `null`, which the tests found. Armeria does not shorten the reason of a WebSocket close frame, whose limit is
123 bytes. The gateway now does.
