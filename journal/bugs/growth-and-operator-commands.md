# Three bugs around added partitions

An independent tester of 0.7.0, a model, suspected the first two by reading, and a model confirmed them. Another tester, a model, found the third (O1) on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `drain` could return while the node had replicas. | The status does not list partitions that are being created. | It waits until they are listed. | `ClusterVerdictTest.drainWaitsForPartitionsThatTheStatusDoesNotListYet` |
| A node that had missed a growth exited if its file had the new `partition_count`. | The count was compared with the stored view. | A higher count is compared once control has confirmed the view. | `ClusterGrowthTest.nodeThatHasMissedAGrowthStartsWithTheNewPartitionCount` |
| After a recovery that had lost added partitions, a gateway refused most updates and froze its queries. | Its cached owners and its cuts named partitions that no longer existed. | It stores the new state and exits. | `RecoverCommandTest.gatewayRestartsIfTheRecoveryHasLostAddedPartitions` |

**Cost.** The last needs one restart. Every role assumes that the partition count never falls, so clearing only the two known structures would have left the zones' feeds and the probes.
