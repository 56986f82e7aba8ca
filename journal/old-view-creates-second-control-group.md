# A view from before all control nodes moved creates a second control group (open)

Found by an independent tester, a model, on real processes, and reproduced in the cluster simulation.

**Symptom.** Drained founders started empty beside a gateway that had been off during their drain, while the current control nodes were down. They restored its view. After the others returned, both control groups stayed.
The empty side refused writes, and its `status` advised a forced recovery. Nothing was lost, but that advice would start a second history.

**Cause.** The restored view names none of the current nodes, so its side cannot tell this from a loss of all disks. The current nodes have a control leader, and so call nobody else.

**A worse form,** seen in the simulation: if the view is from the cluster's first second, before its partitions had leaders, the empty nodes found them again and acknowledge updates. By the code, a view that only 0.2.0 wrote does the same.
Counting every partition of a restored state as existing did not help, because the founders take that view from the gateway before control restores it.

**Possible fix, not tried.** The control leader asks its down members and its seeds for their views. A restored group whose partitions have had no leader then gives way to it.

**Tests.** `ControlRestoreTest.drainedFoundersThatRestoreAnOldViewAcknowledgeNothing`. `gatewayWithAViewFromBeforeControlMovedFindsTheRunningControlGroup` and `drainedFoundersThatRestoreTheFirstViewAcknowledgeNothing` are expected to fail.
