# One oversized query kept all queries of a connection stale

Found by an independent tester, a model.

**Cause.** A gRPC command above 64 KiB ends the call, and the Java client sent it again at each reconnect. A WebSocket message above 1 MiB did the same to the other clients.

**Fix.** The clients do not send such a command, and end its query with `INVALID_ARGUMENT`.

**Test.** `WatcherTest.oversizedCommandIsNotSentAndEndsOnlyItsQuery`, `watch.test.js` and `test_oversized_query_ends`.
