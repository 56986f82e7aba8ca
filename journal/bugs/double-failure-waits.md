# K23: a partition waits although two of its three nodes are up

Admitted by the repository. Not fixable within the failure model.

**Symptom.** Voters B and C fail before control has suspended either, and only B restarts. The partition refuses writes
until C returns or recovery is forced.

## Why waiting is the only safe choice

The failure model allows any message delay, and lets a node restart with an earlier copy of its disk if one intact copy
of the data remains. Take any protocol that acknowledges writes while one voter is cut off, and two executions with the same
history up to a time t, at which voter A stops hearing from the others.

1. B and C lose power at t. B restarts later with its disk as it was at t.
2. A is cut off at t, and B's disk is copied at t. B and C are a majority, so they elect a leader if they need one, and
   acknowledge a write W. Then both lose power. B restarts from the copy at the same time as in the first execution,
   and A's links work again.

A receives the same messages at the same times in both, and B starts from the same bytes. So A and B act alike in both
until they hear from C. If they serve in the first, they serve in the second, where a read lacks W and a new entry takes
its sequence. That loses an acknowledged write, although C holds an intact copy and only one disk has failed.

| idea | why it fails |
| --- | --- |
| Trust A if it was the leader | The second execution deposes A without its knowledge. |
| A marker of a clean shutdown, or a start counter, on B's disk | The copy has it too. |
| Suspend C sooner | That shortens the window but cannot close it: B and C can fail at one instant. Each short outage would also leave two voters, which tolerate no failure. |
| Go on if the silence was too short for an election | Safety would depend on clocks, and a restart takes longer than an election. |
| Ask a node outside the group | A cluster of three has none. In a larger one every election would have to wait for that witness, but partitions must work without control. |

Only the operator knows that B's disk is current, and `--force-recovery-without` states it. If the disks of A and B are
both current it loses nothing, because every acknowledged write is on two of the three. A replica that returns
without a restart waits for nobody.

**Tests.** `RejoinTest.oldDiskDoesNotElectLaggingReplicaAfterLeaderIsLost` runs the second execution. `DoubleFailureTest`
runs the first under load, forces recovery, and passes the history to the checker.
