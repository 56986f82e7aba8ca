# Valid load could exhaust the heap

Admitted by the repository, which named four uncounted allocations.

| allocation | fix | test |
| --- | --- | --- |
| Growing trucks | [A second limit](n42-growing-trucks-exhaust-heap.md) | `RowGrowthTest` |
| Details | [A budget for encoded deltas](n43-details-exhaust-heap.md) | `DetailBudgetTest` |
| Replacements for a lost node's replicas | [Placement by bytes](thirteenth-node-exhausts-heap.md) | `ReplicaCapacityTest` |
| A zone's snapshots before its first cut | The zone reports its candidates after each assembly that adds an eighth. | `ZoneQueriesTest.snapshotCountsAgainstTheHeapBeforeTheFirstCut` |

**Cost.** A partition for which no node has memory stays at two copies, and a drain waits. `status` names such partitions.

## Open

A handoff does not check its target's memory. With more than three nodes, trucks that gather in one region can take its nodes past both limits, until regions or replicas
are rebalanced. `RowGrowthTest.trucksThatGatherInOneRegionOverfillNoNode` is expected to fail.

Design: control lists in `ClusterLoad` the nodes above the limit for new trucks. `HandoffPlanner` keeps a live truck if such a node hosts the target but not the source.
Tombstones must still move, because they expire only at their directory. The check must precede the freeze, since a refused adoption would leave trucks locked.

The limits of rows, zones, gateways and exports are separate, and add up to more than the heap. A leader's candidates count only through the share for rows.
One account per node, from which `ZoneMemory` takes what the rows and candidates leave, would close that.
