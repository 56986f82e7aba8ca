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
It acknowledges no update, whatever the view's age. Dissolving it later was not tried: the current control leader would have to ask its down members for their views.

**Cost.** A founder whose file names a node that has since left waits for it, if all control disks are lost too. Its log names the `--force-recovery-without` that ends this. If control loses all disks in a new cluster's first second,
partitions without a log need a forced recovery. An empty node that gets a view of 0.2.0 or earlier from a peer opens its partitions only once control has a leader.

**Tests.** `ControlRestoreTest.gatewayWithAViewFromBeforeControlMovedFindsTheRunningControlGroup` and `drainedFoundersOnNewMachinesAcknowledgeNothing`. `drainedFoundersOnNewMachinesFindTheRunningControlGroup` is expected to fail.
