# An added node did not end the refusal of queries

**Found by** two model testers on real processes, before the release of 0.5.0.

**How it showed.** A coordinator of 160 MB refused queries, and an added one stayed empty for over 90 s. With 320 MB and an added 1 GB, two of
12 queries were still refused after 300 s. A split that did not fit also delayed the drain of another node by 120 s.

**Cause.** Control ignored `ZoneLoad.lacks_memory`, and a warming zone did not report it. A transition that could not finish blocked all planning
until its timeout, and balancing counted only trucks.

**Fix.** `MemoryShortages` remembers the processes that lacked memory for 6 s. Their refused zones move, and transitions that wait for them are
abandoned. They get no resized zones for 1 minute and none from balancing for 10 minutes, which prevents oscillation. Without a shortage, plans are unchanged.

| case, one run each | before | after |
| --- | --- | --- |
| 160 MB, a node is added: all queries fresh | over 90 s | 30 s, including its start and warm-up |
| A drain during a split that does not fit | 124 s | 12 s |

**Failed attempts.**
- Giving the parts of a divided zone to another node, as for a lagging one. All queries of the case with 320 MB were fresh after 30 s, but in the drain case
  the other node ended with `OutOfMemoryError`, in two of two runs. Each part restores the whole table of its predecessor, and both did so at once, [without a reservation](first-load-exhausts-heap.md) at that time.
  The case with 320 MB was not run again with the final design.
- Discarding the resize alone. It had used up the round's changes of loaded zones, so nothing moved.

**Cost.** While a node that lacks memory has a loaded zone that should split, no zone changes its size. Load can stay uneven for 10 minutes.
A move that does not fit bars its target for that time too. `status` can name the node for one report after an abandoned transition.

**Tests.** `ZoneMemoryPlanningTest`, and `ZoneAdmissionTest.warmingZoneReportsThatItLacksMemory`. Of 12 temporary mutations of the planner's conditions, two failed no test: a lagging zone's parts could go to a node
without memory, and a shortage could stop the split of cold zones. Both now fail one, and the first of those tests found [another bug](lagging-node-gets-a-part.md).

## A refused zone did not split

A tester, a model, suspected this from reading. A zone that waits for memory reports a load, so it counted as warm, and its own shortage barred its node from successors. It stayed whole for as long as clients retried,
although its parts would fit. Such a zone has no answers to hand over, so its parts now replace it at once.

With four coordinators of 160 MB and a zone that grew to 180,000 trucks, none of 8 queries was fresh at the end in the tester's run. With the fix the zone split 20 s after it had that size, and 4 were fresh (one run).
The other part stayed refused on the same node, probably because the earlier moves of the whole zone had barred every other node for 10 minutes.

**Cost.** None for loaded zones. A refused zone still splits only at 1.25 times `zone_truck_limit`, and not while a loaded zone of a node with a shortage should split too.

**Test.** `ZoneMemoryPlanningTest.zonesThatLackMemorySplitAlthoughTheirClientsRetry`.

## Still open: queries after a failover

Admission keeps no memory for queries after a failover, so the remaining nodes may refuse queries that were served. The case was three nodes of 384 MB, 240,000 trucks with one fix, queries in 12 cities, and the kill of one node:

| build, one run each | fresh after the kill | resets |
| --- | --- | --- |
| 0.5.0 | 10 of 12 | 0 |
| With the [reservations for first loads](first-load-exhausts-heap.md), which do not aim at this | 12 of 12. The fleet is at the limit, so the placement probably decides. | 0 |
| Attempt: all leaders release their certificates for a zone that waits, as secondary pruners do | **7 of 12** | 10 |

The attempt freed 50 to 65 MB of engines per node. But without certificates the partitions ship far more: three zones grew from 41,000, 68,000 and 102,000 candidates to 74,000, 134,000 and 182,000, and failed.
It ran with the first rule for the serial collector, which caused four of its five failures. The candidates alone took more memory than was freed, so it was not repeated.

Charging each node for half of its replicas' candidates, which the test expects, was not built. It lowers the capacity of three nodes by a quarter, to about 260,000 trucks here, so it would still admit this fleet.
No admission can close the gap without refusing what is served today: a load that fills three nodes does not fit on two. The [sizing rule](../../docs/dev/admission.md#memory-of-zones) for a cluster that loses a node leaves that room.

**Test.** `RowGrowthTest.admittedFleetLeavesMemoryForQueriesAfterAFailure`, an expected failure, which checks the estimate, not a refusal.
