# A leader that could not store its snapshot kept a follower from catching up

**Found by** an independent tester, a model.

**How it showed.** The leader's disk had room for log frames, but not for a snapshot. A restarted follower never became ready, `status` named no problem, and the next failure stopped writes with two of three nodes up.

**Cause.** The log in memory is truncated before the snapshot is stored. The leader therefore had neither the entries nor a recent file, and a failed write of its own snapshot was only retried.

**Fix.** While its last write has failed, a leader encodes a snapshot for each follower that asks, and sends it without storing it.

**Failed attempt.** The first fix made the leader count as failed when a follower needed the snapshot. Another tester, a model, showed that this stopped the partition: a follower that has been away for 10 s is a learner,
so the one remaining voter had no majority. The test had no control group, and so kept three voters.

Truncating only after the write was rejected, because MicroRaft's ring buffer forces a truncation at each multiple of its interval.

**Cost.** One encoding per request, instead of one read. The log is not compacted meanwhile, and only `skyline_raft_disk_errors_total` and the node's log show the cause until the disk is full.

**Test.** `SnapshotFaultTest.leaderThatCannotStoreItsSnapshotStillCatchesUpAFollower`.
