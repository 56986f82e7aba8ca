# F51, F53: nginx disabled healthy gateways, and ended watch streams

Found by an independent tester of 0.7.0, a model. Three long polls, or three calls whose error quoted 5,000 characters, made nginx refuse every client for 10 s. A Java watcher with 5,000 queries never resumed.

**Cause.** The supplied file kept nginx's defaults. They count each timeout or oversized response header as a failure of the gateway, and limit a whole gRPC stream to 1 MiB and 60 s between commands. The gateway quoted values of any length in `grpc-message`.

**Fix.** `max_fails=0`, timeouts and sizes above the gateway's own, and none for a stream. An error's description is cut to about 400 characters if it exceeds 800. HAProxy's timeouts of 50 s also rose above a long poll's 60 s.

**Rejected, by reasoning.** Raising only the limits leaves other triggers, such as a call that never sends its body. `least_conn` would avoid a silent gateway, but streams dominate the count, so a restarted gateway would get all short calls.

**Cost.** nginx no longer remembers a dead machine, so a request that it sends there waits 1 s for the next. One that it sends to a paused process waits for its client's timeout.

**Tests.** `ProxyTest.errorQuotesOnlyPartOfALongValue` and the two nginx cases of `deploy/tests/test_operations.py` failed. The stream's limits have no test in the repository, and were checked with the tester's script.
