# A removed truck stayed in an answer whose cutoff was at its probability

Found by an independent tester, a model. The truck was still a member after the whole fleet was removed.

**Cause.** The engine assumed that all methods of evaluation agree on membership, but they round differently.

- A batch that only delegated trucks discarded its changes, although the dense evaluator might not count a member as one.
- A resume has the same gap: the client's answer comes from another zone, which may have used another method.
- The discarded batch also left the dense evaluator with a "last sent" value that no client had. Each failover could then hide another
  change below 2e-10. A second tester, also a model, took the error past 1e-9 with six kills of a coordinator.

**Fix.** Every batch sends its changes. A zone tracks trucks 3e-10 below membership and sends their changes as removals, so whatever any zone has sent
as a member is tracked by every other. A move sends a truck near either cutoff again, and all dense entries if the threshold changes.

**Rejected, not built.** An exact, canonical product near the cutoff would have to run whenever any rival changes, also for suppressed changes.
Sending the borderline trucks at each resume needs a scan per query, during a failover.

**Cost.** An opening that delegates trucks sends them again to the open queries. A delta may remove a non-member, which the API always allowed.

**Tests.** `SimulationTest.everyAnswerOfARelocatedQueryIsExact`, `RoundingHistoryTest.suppressedChangesDoNotAccumulateOverFailovers`
and `PlantedFaultTest.relocationSimulationFindsWrongAnswer`.
