# K3: the guard against HTTP/2 rapid resets was off

**Admitted by** the repository, in [fault-tests.md](../fault-tests.md).

**Cause.** Netty's guard sends GOAWAY with ENHANCE_YOUR_CALM. gRPC clients report that as `RESOURCE_EXHAUSTED` for all calls in flight, also for
applied updates, and 400 timeouts in a minute were enough. So it was turned off.

**Fix.** `StreamResets` allows 20,000 resets at once and 2,000 per second, or a hundredth of that without a token. Past that it resets the TCP
connection without a GOAWAY, so calls end with `UNAVAILABLE`: outcome unknown.

Reading such a connection more slowly was rejected: its calls would expire in the socket, and their resets would keep it slow.

**Cost.** A client that cancels more than that loses its connection, with its watch streams.

**Test.** `PublicPortGuardTest.closesAConnectionThatResetsTooManyCallsWithoutGoaway`.
