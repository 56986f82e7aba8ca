# A call that was opened before a revocation executed after it

**Found by** an independent tester of 0.7.0, a model (F60, F63). gRPC calls whose message came 45 s after the revocation removed a truck and added a partition. A slow export ended with `CANCELLED`, and a signed `exp` of −10^16 was accepted.

**Cause.** Only the headers of a call were checked, but the client decides when its body ends. HTTP had the same hole, and a long poll returned changes from after the revocation.
An export was ended by cancelling the request, which resets a stream whose reader is behind. The JWT library multiplies `exp` and `nbf` by 1,000 without a check.

**Fix.** `AccessControl.runAuthorized` checks the token again where a call starts to execute, and for a read also before its response. A check per chunk of the body would miss a client that delays only its half-close.
An export stops after its queued page and sends the status. Times that overflow are refused.

**Cost.** One or two more lookups of a cached token per call, each of about 1 µs by [the earlier measurement](../scopes-and-tokens.md). An update that passed the check can still wait 2 s for admission.

**Tests.** Four new ones in `TokenLifetimeTest`, and `JwtVerifierTest.timeThatOverflowsInMillisecondsIsRefused`.
