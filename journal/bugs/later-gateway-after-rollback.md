# Restored control merged the abandoned placement of a later gateway

Found by a tester, a model, on real processes with `later_gateway_after_rollback.py --split`. Related: [rollback without control](rollback-without-control.md).

**Symptom.** Control ran on separate nodes. After the copies were made, two of three partition nodes were replaced and a gateway-only node was added. All disks were rolled back, but the gateway kept its `data_dir`,
and it and control started 20 s before the partition nodes. No partition got a leader: all waited for the erased later nodes. In the simulation, a later coordinator-only or control-only node did the same.

**Cause.** `ViewOffers.mergeOffers` took a later placement from any node, as it must from the hosts when only control runs on old disks. Its guards need evidence from the restored hosts: a confirmation since the fork, a stored rejoin
or a running majority. There is none before they start.

**Fix.** A forked view replaces no placement if its node hosts no partition in it. If only control is on old disks, the later hosts offer that placement themselves. After a full rollback, the restored hosts confirm theirs,
and control raises its generation, so that the gateway can follow. Addresses are still merged at once, and a repeated offer commits no version.

**Rejected, not built.**

- Asking whether the sender joined after the fork. Control admits a gateway in its next round, and that check is false for a member.
- Taking each placement only from its own hosts. A partition node could then follow no state while all hosts of another partition are down.

**What cannot be prevented.** A later node with replicas still has its placement merged in this start order, because that equals a start of control on old disks.

**Cost.** While control runs on old disks, a node without partitions keeps its later view until a node with partitions has reported the same placements.

**Tests.** In `ControlRestoreTest`, `restoredControlDoesNotMergeThePlacementOfALaterGateway` and both cases of `restoredControlDoesNotMergeThePlacementOfALaterNodeWithoutPartitions` fail without the fix.
`laterGatewayFollowsControlOnOldDisksOnceThePartitionNodesHaveStarted` guards the other side.
