# Open: restored control merges the abandoned placement of a later gateway

Found by a tester, a model, on real processes with `later_gateway_after_rollback.py --split`. Related: [rollback without control](rollback-without-control.md).

**Symptom.** Control runs on separate nodes. After the copies were made, two of three partition nodes were replaced and a gateway-only node was added. All disks are rolled back, but the gateway keeps its `data_dir`,
and it and control start 20 s before the partition nodes. Control logs `lacked changes of a node's view`, and the gateway does not exit. No partition has a leader: all wait for the erased later nodes.
`status` advises to start them, or to force recovery without them.

**Cause.** `ViewOffers.mergeOffers` takes a later placement from any node, as it must when only control runs on old disks. Its guards need evidence from the restored hosts: a confirmation since the fork, a stored rejoin
or a running majority. There is none before they start. `isAbandoned` and the admission deferral in `ControlLeader` apply only to nodes with replicas, so they never stop a gateway.
The merge is committed, and the restored hosts follow it.

**Workaround.** Move aside the `data_dir` of every added node before any node starts. The [rollback procedure](../docs/operations.md#upgrading) now names gateways and that order.
These were each run on two seeds of the simulation:

| action | result |
| --- | --- |
| The gateway starts empty. | The restored placement and fleet remain, and writes succeed. |
| The gateway keeps its directory, but starts after the restored nodes are ready. | It joins, and writes through it succeed. |
| After the merge, the later partition nodes start with empty directories (two or three replaced nodes). | The export equals the restored fleet, and `status` shows no problem. |

The forced recovery that `status` advises was not tried.

**Fix to try.** None was attempted, because no time remained to test one. In `mergeOffers`, keep the current placement of a group if the sender is a host in neither placement and `Lineage.hasJoinedAfterFork` holds for it.
If only control is on old disks, the later hosts offer that placement themselves. After a full rollback, the restored hosts confirm theirs, and the existing `isConfirmed` branch raises its generation so that the gateway can follow.
Check that:

- the gateway is not admitted before that, because `hasJoinedAfterFork` is false for a member;
- `StateMerge.mergeView` does not commit a version for each repeated offer;
- a later gateway that is the only node with the current addresses does not block a restore of control.

A later node with replicas would still have its placement merged in this start order, because that equals a start of control on old disks.

**Cost.** No product change. The tests take a few seconds.

**Tests.** `ControlRestoreTest.restoredControlDoesNotMergeThePlacementOfALaterGateway` is expected to fail: on both seeds the replicas are on nodes 6, 8 and 9 instead of 4, 5 and 6.
`restoredPartitionsServeIfTheLaterGatewayStartsEmpty` differs only in the gateway's directory, and passes.
