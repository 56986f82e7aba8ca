# A blocked snapshot thread was not reported

Found by a model, by reading the code.

**Cause.** Only the log's writer and the replication thread had a timeout. A node whose snapshot thread hung stayed ready, although it compacted no log and could not send or install a snapshot.

**Fix.** A task of that thread that takes over 2 minutes is a storage failure of the node, with the [usual effects](failed-disk-stays-voter.md).

**Cost.** A node that needs longer for one snapshot counts as failed until it is written.

**Test.** `SnapshotFaultTest.blockedSnapshotThreadIsAStorageFailure`. It was not run on real processes.
