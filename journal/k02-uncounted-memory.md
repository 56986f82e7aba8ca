# Valid load could exhaust the heap

Admitted by the repository, which named four uncounted allocations.

| allocation | fix | test |
| --- | --- | --- |
| Growing trucks | [A second limit](n42-growing-trucks-exhaust-heap.md) | `RowGrowthTest` |
| Details | [A budget for encoded deltas](n43-details-exhaust-heap.md) | `DetailBudgetTest` |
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

Rows could take 25% of the heap, a leader's candidates and an encoded snapshot about as much again, and zones another 70%. `PartitionRole` now estimates the first three, and `ZoneMemory` lowers its limits by what they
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

## Open

Admission counts a node's present leaderships. A failure adds more, and so does a leader transfer, which ignores memory. `RowGrowthTest.admittedFleetFitsTheLeadersThatRemainAfterAFailure` is expected to fail.
A fleet that an earlier version admitted can be too large as well. A loading zone also reports only about a fifth of what its first cut allocates.

Tried and not kept: a loading zone reported 800 more bytes per candidate, 40 MB counted as a node's base, and the zones' floor fell to 10%. No node had exited after 21 queries of the third case, but 13 timed out, including the six
that had been answered. In the fourth case one node still exited. Not built: charging every node for half of its replicas' candidates. It lowers the documented 1 KB capacity by a quarter, and `ReplicaCapacity` would have to place by the same measure.

The budgets of a gateway, the captures of exports, and snapshots that are being sent or installed are outside that sum. Each is bounded, but all at their limits together exceed the heap.

## Standing queries on an admitted fleet

**Open.** An independent tester, a model, subscribed one query in each of 12 cities on one node with 40 partitions and uniform trucks.

| heap, MB | trucks | result |
| --- | --- | --- |
| 512 | 160,000 | All are fresh. |
| 512 | 190,000 | `OutOfMemoryError` after 7 answers, in 2 of 2 runs. 0.3.0 exits too. |
| 512 | 240,000 | 5 or 6 have no fresh answer after 70 s, and `status` lists no problem. |
| 1,024 | 400,000 | All are fresh. |
| 1,024 | 490,000 | 3 have no fresh answer after 60 s. |

By the code, `MemoryAdmission` loads two zones at once whatever the heap, a loading zone reports a fraction of what it allocates, and the admission of trucks reserves nothing for zones.
No fix for this case has been tried. `RowGrowthTest` shows only the missing reserve for a failover.

The lower capacity has a cost too: a node of 1 GB with 660,000 trucks from 0.3.0 refused updates that add a fix, and its backup restored 517,942 trucks into the same size.
