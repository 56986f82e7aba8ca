# N82: single ticks of a zone take 12 to 27 s

**Found by** an independent tester, a model. On two outside fleets at the full load, answers lagged by 41 to 46 s. Those runs were not repeated or profiled.

**Open.** No fix has been tried since 0.2.0.

**Cause.** By the code, a tick applies all batches that have arrived and runs all queued moves, so a slow tick makes the next longer. Groups of moves would bound one part, but among dense trucks [small groups cost several times as much](dense-overlap.md).

**Test.** `ZoneQueriesTest.runsManyMovesInGroupsBetweenWhichTicksRun`, expected to fail, shows the moves. [K11](k11-overlap-collapses.md) has the test of the backlog.
