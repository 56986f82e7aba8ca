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

## Open

The budgets of a gateway, the captures of exports, and snapshots that are being sent or installed are outside that sum. Each is bounded, but all at their limits together exceed the heap. No run has shown that.
