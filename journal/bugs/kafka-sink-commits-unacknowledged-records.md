# F13: the sink commits past unacknowledged records

**Found by** an independent tester of 0.7.0, a model. A sink was paused during an outage, and its tasks restarted in turn. 50,700 of 120,000 records were lost, with no error.

**Cause.** `preCommit` returned the worker's offset for a partition of which the task had no record. After a rebalance, that offset can be past records that `put` had refused.

**Fix.** The task commits only from its own record: the first unfinished offset, or the one after the last record.

**Cost.** Records that never reach the task are committed only with the next one that does. Those are transaction markers, and records that a transform drops or a converter refuses.

**Test.** `SkylineSinkTaskTest.partitionWithoutReceivedRecordsIsNotCommitted`.
