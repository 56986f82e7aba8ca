# A silence of 5 s cancelled a completed drain

Found by an independent tester, a model, with `drained_node_rejoins_after_pause.py`.

**Symptom.** Two drained nodes were paused for 8 s and received 14 replicas. When the operator stopped them, 6 of 12 partitions had no majority.

**Cause.** Control removes a silent draining member, and took the next report of the same process for that of a new node.

**Fix.** The state lists the last 1,000 processes that were removed while draining. They return as draining.

**Cost.** 8 bytes of state per drain.

**Test.** `NodeReplacementTest.drainedNodeStaysDrainedAfterAPause`.
