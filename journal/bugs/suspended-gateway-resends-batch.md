# A gateway that was suspended for over an hour executed a batch twice

**Found by** an independent tester, a model, who compressed the hour by shifting the clocks.

**How it showed.** After the suspension the gateway resent a batch whose reply it had missed. An update with neither a time nor a number applied again, and undid a later one.

**Cause.** A partition forgets a session after an hour. The gateway's only bound on resends was on its monotonic clock, which had stood still.

**Fix.** Before each send, the gateway fails the requests that are over 10 minutes old by its wall clock.

Refusing a resend of an unknown session was rejected: a session's first batch is resent whenever the gateway's first guess of the leader fails.

**Cost.** A forward step of the wall clock by over 10 minutes ends the requests in flight with `UNAVAILABLE`.

**Test.** `ClusterTimeTest.gatewayResendsNoBatchAfterALongSuspension`.
