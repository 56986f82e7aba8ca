# N47: `explain` had no budget and stalled its zone

**Found by** an independent tester, a model. With 2,000 calls in progress, a standing query had no fresh frame for up to 7 s.

**Cause.** The gateway admitted every call, and the zone ran all that waited before its next tick.

**Fix.** An explanation counts as 1,000 members in the budget of one-shot queries. That alone is not enough, because its cost depends on the zone and
gateways add up. So a zone runs at most 16, or for 10 ms, and queues the rest behind its next tick.

**Cost.** A gateway serves 50 explanations per second and core.

**Tests.** `ZoneQueriesTest.runsExplanationsInGroupsBetweenWhichTicksRun` and `RequestMemoryTest.refusesExplanationsPastTheBudget`.
