# Valid load could exhaust the heap

Admitted by the repository, which named four uncounted allocations.

| allocation | fix | test |
| --- | --- | --- |
| Growing trucks | [A second limit](growing-trucks-exhaust-heap.md) | `RowGrowthTest` |
| Details | [A budget for encoded deltas](details-exhaust-heap.md) | `DetailBudgetTest` |
| Replacements for a lost node's replicas | [Placement by bytes](thirteenth-node-exhausts-heap.md) | `ReplicaCapacityTest` |
| A zone's snapshots before its first cut | The zone reports its candidates after each assembly that adds an eighth. | `ZoneQueriesTest.snapshotCountsAgainstTheHeapBeforeTheFirstCut` |

**Cost.** A partition for which no node has memory stays at two copies, and a drain waits. `status` names such partitions.

## Handoffs

A handoff did not check its target's memory, so trucks that gathered in one region took its nodes past both limits. Before the freeze, the source now asks each node that hosts the target but not the source
for its row bytes. Above 19% of a heap only tombstones move, because they expire only at their directory, and the source asks again after 5 s. The first design, a list of full nodes from control, was not
built: it is a second old, and missing while control has no leader.

**Cost.** Up to three small calls per handoff. Trucks may stay outside their region. A node that the source cannot reach, and that does not count as down, delays handoffs to its partitions.
Concurrent handoffs can exceed the limit by one batch per source.

**Test.** `RowGrowthTest.trucksThatGatherInOneRegionOverfillNoNode`.

## One heap for partitions and zones

Rows could take 25% of the heap, a leader's candidates and an encoded snapshot about as much again, and zones another 70%. `PartitionRole` then estimated the first three, and `ZoneMemory` lowers its limits by what they
take beyond 20%. Dividing only the remainder was rejected, because it lowers the limits of nodes that have enough memory.

**Cost.** On a node that is near its limit for rows, zones wait or fail sooner.

**Test.** `ZoneMemoryTest.zonesLeaveThePartitionsTheirMemory`.

## The candidates of leaders

The first estimate, one more copy of the rows, was wrong: a real cluster still ran out of memory, and a tester, a model, found the same with one node and one query. At the first subscription a leader builds its
engine, which was measured at 640 bytes per truck with one fix and 1,560 with 32, beside rows of about 175 and 670. Queries with equipment add about 500. The limits for new trucks, growth and handoffs now also apply, tripled, to rows
plus that estimate, and zones leave it free.

**Cost.** One node with 512 MB admits 260,000 trucks with one fix instead of 510,000. Equipment is counted even if no query uses it.

**Tests.** `RowGrowthTest.leaderOfTheWholeFleetKeepsMemoryForItsCandidates` and `trucksThatGatherInOneRegionOverfillNoLeader`.

| real processes, one run each | before | after |
| --- | --- | --- |
| Six nodes of 192 MB, whose 108,000 trucks with 32 fixes gather | A node exits. | None exits. This ran before candidates were counted. |
| One node of 512 MB, filled until it refuses, then 24 queries | It exits at the first (the tester's run). | All are answered. |
| Three nodes of 384 MB with 345,000 trucks, one killed, then queries | A node exits at the third (the tester's run). | **A node exits** at the seventh, the first with equipment. |
| Three nodes of 192 MB, filled with trucks whose price and rating rise together, then queries | Two exit. | **Two exit.** |

## Standing queries on an admitted fleet

An independent tester, a model, subscribed one query in each of 12 cities on one node with 40 partitions and uniform trucks. With 512 MB and 190,000 trucks the node exited. With 240,000, half of the queries waited
without an error, and `status` was clean.

**Cause.** By heap dumps, serving every area takes 2.2 KB per truck: 0.25 for rows, 0.8 for the leaders' engines and 1.0 for zones. So those fleets do not fit, and nothing refused them:

- Zones kept 20% of the heap whatever the partitions used, and the limits left out the node's base.
- Engines were estimated, never counted or limited. Failovers, equipment names and the antipodal face all added to them.
- A zone started on what the others used, allocated its first cut before it reported it, and shared its limit with the serving zones.
- A zone that waited to load already took 1 MB, and clients decide how many wait.

**Fix.** One sum with [graded limits](../../docs/dev/admission.md#memory-of-zones). Engines report their bytes and reserve their certificates. Zones reserve snapshots, entries and each new large array, and create their
evaluator at their first cut. A loading zone stops 5% of the heap before a serving one fails, and waits again in place, so its gateways keep their streams. Its queries are then refused.

A pruner that gets no memory treats every truck as scattered, which the streams already supported. So a new leader needs only its copy of the trucks, and no leader has to refuse a zone. The 500 bytes per truck for equipment
are thus no longer part of what a leader needs, which is why `RowGrowthTest.admittedFleetFitsTheLeadersThatRemainAfterAFailure` passes unchanged. Admission still charges them, so no capacity for trucks changed.

| attempt | result |
| --- | --- |
| Earlier: 800 more bytes per loading candidate, a base, and a floor of 10% | No exit, but 13 of 21 queries timed out, including those that had been answered. |
| The counts alone | 2 of 3 runs with 190,000 trucks still exited, on a saturated machine. The dump showed the warm-up, which had outlasted its timeout, and about 50 MB beyond the objects' sizes. The warm-up now counts, and a full collection corrects the sum. |
| Letting that correction end serving zones | Not built: it may include a zone that has just stopped. |
| Restarting a stopped zone as soon as its last size fits | 68 attempts in about a minute after a failover, and a full collection per second. It now backs off. |
| Charging every node for half of its replicas' candidates | Not built: it lowers the capacity of three nodes by a quarter. |

| real processes on a saturated machine, one run each | before | after |
| --- | --- | --- |
| 512 MB, 160,000 trucks, 12 cities | All are fresh, with 399 MB live. | All are fresh, with 361 MB live. |
| 512 MB, 190,000 | The node exits (the tester's runs). | 8 are fresh, also under updates, and 4 are refused. |
| 512 MB, 240,000 | 5 or 6 wait (the tester's runs). | 7 are fresh, and 5 are refused. |
| 1 GB, 400,000 | All are fresh (the tester's run). | **10 are fresh, and 2 are refused.** 746 MB are live, and 816 after 58,000 updates. |
| Three nodes of 384 MB, 346,000 trucks, 20 queries, one node killed | A node exits before the kill. | None exits. 14 are refused. Of the 6 served, the killed node's 3 are refused after 60 s. |
| Three full nodes of 192 MB, whose price and rating rise together | Two exit (an earlier run). | None exits, and all 12 are refused. |

The first, second and last rows ran before the backoff and the final size of the base.

**Cost.** Near the limit, queries are refused that 0.4.0 sometimes served with no margin, as in the row with 400,000 trucks. A full node of 192 MB refuses all. A pruner without certificates takes more CPU time per update and zone,
which was not measured. The full load was not run again: its 3.6 GB of live data per node, and about 5.4 GB after a failover, are 40% and 60% of 9 GB, below every limit.

**Tests.** `ZoneAdmissionTest`, `MemoryAdmissionTest`, `ZoneMemoryTest`, `CandidateMemoryTest`, `HeapCorrectionTest`, `SourceMemoryTest`, `MemoryUsageTest`, and
`SimulationTest.answersStayExactWhilePrunersLoseAndRegainTheirCertificates`.

## Limits of the fix

The budgets of a gateway, the captures of exports, and snapshots that are being sent or installed are outside the sum. Each is bounded, but all at their limits together exceed the rest of the heap.
Updates enlarge the engines and zones by about 7% of a full heap, so a zone that was loaded at the limit can still fail later. The zones of a failed node are served only if they fit on the others.

The limit for a cluster of one has a cost that remains: a node of 1 GB with 660,000 trucks from 0.3.0 refused updates that add a fix, and its backup restored 517,942 trucks into the same size.
