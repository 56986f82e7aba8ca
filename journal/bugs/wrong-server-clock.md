# N7: a leader's wrong clock blocked a truck

**Found by.** An independent tester, a model.

**How it showed.** A leader's clock was a day ahead during one update without a time. The truck then ignored prices, positions and removals for a day.

**Cause.** The partition stored its leader's wall clock without a bound.

**Fix.** Three parts.

1. `ClusterClock` replaces a clock that differs from the median of the replicas of partition 0. The first version served before it had samples, which 1 of 30 simulation seeds showed. A leader now waits for them, for at most 1.5 s after its start.
2. One or two nodes have no majority, and old data has wrong times already. `FutureTimes` lowers a time that is over 5 minutes ahead when an update with a current time arrives. A row records the newest time that a client gave it, which is never lowered, because otherwise a clock that is behind would let old updates replace new ones.
3. That still blocked a truck for up to 5 minutes. The partition's age shows a step: the assigned time is later than the row's last update by the present clock. If it is still over 2 s ahead, and a client's time is closer to the present clock than to the old one, it is lowered too. A flag marks the rows whose time format 4 read from a clock, since earlier formats did not tell a tracker's time from an assigned one.

The minimum of the gateway's and the leader's clock was considered. It fails when they are one node.

Two cases cannot be decided with one clock. While it is ahead, a correct update looks like a late one. And a clock that was a minute ahead gives the same log as one that is a minute behind now while an update arrives a minute late. The first reading blocks every update of the truck, and the second needs a late update that races with one without a time, so the rule takes the first: such a late update can replace a value whose time was assigned.

**Cost.** 6 bytes per row, and three small calls per role and node every 5 s.

**Tests.** `ClusterTimeTest.oneWrongClockMakesNoTruckIgnoreAnUpdate`, `WrongClockTest`.
