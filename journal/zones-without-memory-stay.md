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

## Still open

- Admission keeps no memory for queries after a failover, so the remaining nodes may refuse queries that were served.
  Test: `RowGrowthTest.admittedFleetLeavesMemoryForQueriesAfterAFailure`, which checks the estimate, not a refusal.
