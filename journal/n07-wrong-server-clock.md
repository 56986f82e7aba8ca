# N7: a leader's wrong clock blocked a truck

**Found by.** An independent tester, a model.

**How it showed.** A leader's clock was a day ahead during one update without a time. The truck then ignored prices, positions and removals for a day.

**Cause.** The partition stored its leader's wall clock without a bound.

**Fix.** Two parts.

1. `ClusterClock` replaces a clock that differs from the median of the replicas of partition 0. The first version served before it had samples, which 1 of 30 simulation seeds showed. A leader now waits for them, for at most 1.5 s after its start.
2. One or two nodes have no majority, and old data has wrong times already. `FutureTimes` lowers a time that is over 5 minutes ahead when an update with a current time arrives. A row records the newest time that a client gave it, which is never lowered, because otherwise a clock that is behind would let old updates replace new ones.

The minimum of the gateway's and the leader's clock was considered. It fails when they are one node.

Still open: with one or two nodes, a wrong clock blocks a truck for up to 5 minutes. A clock that was a minute ahead gives the same log as one that is a minute behind now while an update arrives 59 s late, and the right results differ. The rule takes the 5 minutes that a tracker's clock gets. Beyond them it can err the other way: an update that is as late as the only clock is behind can replace a value whose time was assigned, or stored by an earlier release.

**Cost.** 6 bytes per row, and three small calls per role and node every 5 s.

**Tests.** `ClusterTimeTest.oneWrongClockMakesNoTruckIgnoreAnUpdate`, `WrongClockTest` (`timeFromAClockThatWasAMinuteAheadBlocksNoUpdate` is expected to fail).
