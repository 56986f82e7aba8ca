# N52: an unreadable sector in a snapshot stops the replica for good

Found by an independent tester (a model).

**Symptom.** A node restarted while one sector of a snapshot failed with `EIO`. Its replica never started but stayed a
voter, so a restart of another node stopped the partition. A changed byte in the same sector was repaired.

**Cause.** `RaftReplica.open` discarded a snapshot only after a checksum mismatch, and only logged other errors.

**Fix.** `SnapshotLoader` retries the read, and asks the group's other nodes for their rejoin reports. From the third
failure on it treats the file as corrupt if one of them has an undamaged log, or recovery is forced. The rejoin protocol
then handles the replica like any damaged one. Until then the replica [counts as down](failed-disk-stays-voter.md).

**Rejected.** Treating every read error as corruption. Discarding a snapshot also frees the log after it, so a transient
error on a group's only replica would lose acknowledged updates.

**Cost.** Such a replica starts 1.5 s later than one with a corrupt file. An unreadable snapshot header or log segment
still ends the process at its start. The node is then down, and the operator moves its `data_dir` aside.

**Tests.** `DiskFaultTest.unreadableSnapshotIsReplacedFromOtherReplicas` and `soleMemberKeepsItsUnreadableSnapshotAndRetries`.
