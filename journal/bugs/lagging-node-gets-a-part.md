# A lagging node got a part of its divided zone back

**Found by** a model, with a new test of [the planner's memory guards](zones-without-memory-stay.md). It was not seen on real processes.

**How it showed.** Of three coordinators, one had a lagging zone and one lacked memory. The planner gave both shards to the third, and in the same round moved one back to the lagging node, which then had to load it.

**Cause.** The balancer counts a shard without a load report as cold, and moves cold shards to any node. A new part of a warm zone has no report, but must load.

**Fix.** Balancing gives a lagging node no shard that overlaps a warm zone.

**Cost.** The parts can share a node until a later round moves one.

**Test.** `ZoneMemoryPlanningTest.partsOfALaggingZoneAvoidANodeThatLacksMemory`, which fails without the fix.
