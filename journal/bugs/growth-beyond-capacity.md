# An accepted growth took the cluster down for good (F48)

**Found by** an independent tester of 0.7.0, a model. Three idle nodes on 4 CPUs grew from 8 to 1,024 partitions, and never served again.

**Cause.** Nothing compared the new replicas with the nodes' capacity, and partitions cannot be removed.

**Fix.** Control refuses a growth that puts too many replicas on a node, before it changes its state. [idle-replicas.md](../idle-replicas.md) has the limits.

**Not covered.** A new cluster's `partition_count` is not checked, and neither are the replicas that a drain or a failure moves.

**Test.** `PartitionGrowthPlannerTest`.
