# A view from before all control nodes moved created a second control group

Found by an independent tester, a model, on real processes, and reproduced in the cluster simulation.

**Symptom.** Drained founders started empty beside a gateway that had been off during their drain, while the current control nodes were down. They restored its view. After the others returned, both control groups stayed.
The empty side refused writes, and its `status` advised a forced recovery. If the view was from the cluster's first second, before its partitions had leaders, the empty nodes founded them again and acknowledged updates.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| A founder took any view, although its `node-ID.peers` named later members. | `FoundingSurvey.selectFirstView` waits for the former members that the view lacks, unless one of the view's control hosts has a replica. |
| A view from before the partitions' first leaders equals that of a new cluster. | A partition is founded only from a view that a control leader has confirmed. In a restored state, every partition counts as existing. |
| A node that the newest view does not list reported only to its seeds, which were empty too. | It also reports to that view's control hosts. |

**Failed attempt.** Counting every partition of a restored state as existing did not help alone, because the founders take the view from the gateway before control restores it.

**What remains.** Founders that also lose `node-ID.peers` read the same bytes and receive the same messages as after a loss of every control disk, from which they must restore the view. So the second control group cannot be prevented.
It acknowledges no update, whatever the view's age.

**Its log can mix with the real group's.** This is open. Another tester, a model, saw it in 1 of 3 runs on real processes, and not in one run of 0.5.0.
A founder stopped before the rest of the second group. The gateway and then that founder joined the real group with their directories, which the manual says to empty, and a drain made the founder a control voter.
Once it led, control tried for 30 s to move to the dead founders, and two partitions moved back to the drained node. No acknowledged update was lost, and no answer was wrong.

The founder deletes its control replica only if its removal check ends before the assignment. `leaveOtherControlGroup` compares the initial members, which are equal. Both logs begin in term 1, so Raft keeps the foreign entries as a matching prefix.
`ControlStateMachine.apply` then ignores every real state, because none follows the founder's version. As the leader, the founder merges the views into its own state, and the other voters accept that.
In the simulation, with a late removal check, the drain is undone on 6 of 6 seeds, and on 0 of 6 if the founder starts empty. With a snapshot every 32 entries and no such delay, it was 0 of 8.
No fix was attempted: the known design is an id of the group's creation, described below, which each replica would have to store.

**Failed attempt to dissolve it.** The nodes of the running group already ask their seeds for 60 s after a start. In the attempt, one with a confirmed view sent that to a seed whose state was a restore of an ancestor, in which no partition had worked.
The second group's leader then redirected all reports to that node. The running group merged the higher version, and the founders deleted their control replicas as after a move. In the simulation:

| case | result |
| --- | --- |
| Nothing else happens. | One control group, on 8 of 8 seeds. |
| A current control node is down for 40 s. | The same. |
| A current control node is drained meanwhile. | On 5 of 8 seeds, the two control logs mixed: a founder's Raft replica failed with `prev entry index: 41`. |
| The same, while two founders are paused. | The same on 6 of 8 seeds. |

Both groups have one group id and the same initial members, and the running group can add a founder while the second one still exists. That is worse than the bug, so the attempt was discarded.
A safe version needs every voter of the second group to delete its replica before any joins, also across restarts, or an id of the group's creation in each Raft message. Neither was built.
No version can help once the running nodes' `seeds` and members include no node of the second group, because neither side then has an address of the other.

**Cost.** A founder whose file names a node that has since left waits for it, if all control disks are lost too. Its log names the `--force-recovery-without` that ends this. If control loses all disks in a new cluster's first second,
partitions without a log need a forced recovery. An empty node that gets a view of 0.2.0 or earlier from a peer opens its partitions only once control has a leader.

**Tests.** `ControlRestoreTest.gatewayWithAViewFromBeforeControlMovedFindsTheRunningControlGroup` and `drainedFoundersOnNewMachinesAcknowledgeNothing`. `drainedFoundersOnNewMachinesFindTheRunningControlGroup` and `founderOfASecondControlGroupDoesNotUndoADrain` are expected to fail.
