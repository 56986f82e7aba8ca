# N81: answers are late at the start of a load

**Found by** an independent tester, a model. On ready nodes, answers were 4 to 5 s late in the first 15 s.

**Cause.** The compilers take 3 to 4 of 32 cores then, and gateways did not slow steady writers in those 15 s. Slowing all of them [was tried earlier](../burst-window.md), and left a backlog for the whole run.

**Partly fixed.** [The limit per partition](overlap-collapses.md) applies from the first update. In the first 20 s of [five pairs of `hotspot` runs](hotspot-lags.md) at scale 1.0, the maximum was
2.0 to 3.6 s instead of 4.6 to 10.7 s.

**Cost.** Acknowledgements take up to 6.5 s at the p99 in that time. In four of the five runs the writer had caught up within 25 s.

**Open.** Cold code makes updates several times as costly, so [the first backlog](mass-changes.md) is still late.

**Tests.** `AdmissionFreshnessTest.smallLossOfCapacityAtTheStartOfALoadStaysFresh`. `tenfoldCostPerUpdateStaysFresh` is expected to fail.

**Later.** [The first seconds of a load](../cold-start.md) found that the growth of the heap was another cause.
