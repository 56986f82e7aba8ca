# A node with a wrong `partition_count` got a zone before it exited

**Found by** a tester, a model.

**Symptom.** The node exited with the right message, but control had admitted it and assigned it work. It then stayed in `status` as down.

**Cause.** The node compared its `partition_count` only with the first state that listed it.

**Fix.** A node without a state reports its `partition_count`, and a control leader with a state ends it with the same message before it records the report.

**Cost.** One optional field in the report. Before a cluster has its first state there is no count to compare with, so such a node still takes part in the first placement, and then exits.

**Test.** `ClusterGrowthTest.nodeWithAnotherPartitionCountExitsWithoutJoining`, which finds the node among the members without the fix.
