# K18: answers are late after all nodes are back

**Admitted by** the repository: [3.5 to 13 s after a rejoin](cold-gateways.md#what-is-left). [The fix of K10](k10-hotspot-lags.md) may add about 2.5 s.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Zones load in JVMs that are still compiling.

**Test.** `RecoveryFreshnessTest.answersAreFreshAfterARejoinWithColdLoads` is expected to fail. It injects the measured 5.5 s into each zone's load, and shows that nodes rejoin before their zones load. Answers are 3 s old, against 0.18 s without the delay. No test shows the load's own cost, or the lateness after a network partition.

A failed attempt restarted simulated nodes at a fortieth of their speed. Answers were then 1.8 to 3.7 s old, but about as old 25 s later, so that showed slow nodes and not the rejoin.
