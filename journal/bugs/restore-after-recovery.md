# F23, F24 and O2: a repeated restore opened a partial fleet after a recovery

Found by independent testers, models. One run unlocked the cluster with a quarter of the rows and said that it had changed nothing. Another reported all rows, and had sent none.

**Cause.** The protocol inferred every partition's step from one: rows beside an unlocked partition meant a writer, and partition 0's `FINISH` meant a matched count. A recovery takes single partitions back, and reveals new unlocked ones.

**Fix.** In a cluster that was ever recovered, a partly locked restore with rows commits `RESUME` everywhere, sends all rows again and counts them. Open partitions may have taken updates meanwhile, so resumed rows follow the rules of `only_missing`, and the count is a lower bound.
A partition refuses `FINISH` if it was recovered after the cut that was counted.

| considered, not built | why not |
| --- | --- |
| Count again, and finish if the count matches | New trucks can hide lost ones, and a short count leaves no way to go on. |
| Finish, and then run `--only-missing` | It opens the cluster before it has its rows. |
| Resume without a recovery too | A delayed attempt that saw a half-finished restore would lock a serving cluster. |

**Cost.** Cluster version 8. Before `finalize`, such a restore stays locked and says so. Resumed rows get versions from the clock. In a recovered cluster, a gateway that fails between a writer's race and its `UNLOCK` leaves a restore that the repetition completes beside that writer's truck.

**Limit.** Between the recovery and the repetition, an unlocked partition takes updates and answers reads of its own trucks. No query is fresh.

**Tests.** `RestoreAfterRecoveryTest.repeatedRestoreCompletesIfANewPartitionIsUnlocked` and `repeatedRestoreSendsTheRowsThatAFinishedOneHasLost`. The refusal of a late `FINISH` has no test.
