# N81: answers are late at the start of a load

**Found by** an independent tester, a model. On ready nodes, answers were 4 to 5 s late in the first 15 s. [`hotspot`](k10-hotspot-lags.md) has 5 to 9 s, and had 2.5 s in one run of 0.1.0.

**Open.** No fix has been tried since 0.2.0.

**Cause.** The compilers take 3 to 4 of 32 cores then, and gateways do not slow steady writers in those 15 s. Slowing them [was tried earlier](burst-window.md), and left a backlog for the whole run.

**Test.** `AdmissionFreshnessTest.smallLossOfCapacityAtTheStartOfALoadStaysFresh`, expected to fail, lags by 2.9 s, against 1.75 s later in a load.
