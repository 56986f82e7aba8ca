# Restored partitions followed the abandoned history while they were down

Found by testers, models, on real processes and in the cluster simulation. It continues [N24](abandoned-node-wins-election.md).

| symptom after a rollback of all disks | cause | fix |
| --- | --- | --- |
| Updates that were acknowledged before control had a leader were lost once their partition stopped. | Only a control leader's epoch distinguished a restored copy from an old disk. | Before a replica leaves its fence at the placement of its view, the node stores that (`RejoinRecorder`). It then ignores non-members in that group, and refuses a state that has moved the group, if an unknown control group or a merge has produced it. |
| The restored control leader merged a later node's placement while a partition had no majority. | Only a running leader of the partition refuted an offer. | The state records once per epoch that each partition works (`confirmed_versions`). No view that forked before that replaces the placement. Nor does any while a host reports a stored rejoin. |
| Paused later nodes ran on after they resumed. | They asked their seeds only in the 60 s after a start, and not at all in the process that first joined. | They also ask for 60 s after each pause of 5 s. |
| A later node with only a control replica was admitted. | Only partitions counted as claims. | It claims every partition, and so exits once one of them works. |

A node deletes the stored rejoin when its confirmed view has the record.

**Rejected.** Acknowledging nothing before control has a leader breaks restarts while control is down. Marking every start strands each old disk whose control nodes have been replaced.
An id per Raft term changes the log and the snapshots, and a fenced replica does not know what is committed.

**What cannot be prevented.** Restored partition nodes without control equal an ordinary restart, and must serve. Later nodes that reach none of them equal a cluster whose drained nodes are gone, and must serve too.
Both sides then run, but neither changes the other's data. The restored nodes log what to do.

**Cost.**

- Two writes of `cluster-state.gz` in a start that precedes control's record, and up to 50 ms plus one of them before the replicas rejoin. If that write fails, the node goes on without the protection.
- One or a few more state versions per control election, and about 6 bytes per partition in the state.
- A node that stops with a stored rejoin must start empty if its replica is then replaced, and control meanwhile either moves to unknown nodes or merges a view.
- If control returns to old disks, a later node that has only a control replica must start empty.
- If control alone returns to disks of a history that it had left by an earlier restore, it does not merge the placements since. Emptying its directories restores the newest view.

**Tests.** In `ControlRestoreTest`: `restoredPartitionsThatHaveServedWithoutControlDoNotFollowLaterNodes`, `restoredPartitionsThatControlHasNeverSeenKeepTheirUpdates`, `pausedLaterLeadersDoNotOverwriteAReplicaThatHasServedWithoutControl`,
`restoredControlDoesNotMergeALaterPlacementWhileAPartitionIsDown`, `pausedLaterNodesDoNotOverwriteARestoredNodeWhosePeersAreDown` and `laterNodeWithOnlyAControlReplicaExits`.
`nodeThatHasServedWithoutControlReturnsAfterItsReplacement` guards the ordinary case.

After these fixes, which also shift the simulation's random draws, seed 1 of `IsolatedGatewayResumeTest.isolatedGatewayReturnsToTheOwnersThatHaveItsCuts` had 4 resets. They were not traced.
It passes again since a later shift, which is no fix; see [the open resets](resets-after-partitions.md#open-two-zones-publish-different-cuts).
