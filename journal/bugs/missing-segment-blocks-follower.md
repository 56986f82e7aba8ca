# A missing log segment of the leader blocked a follower

**Found by** an independent tester, a model.

**How it showed.** A closed segment of a running leader was deleted while a follower was down. The follower was not ready after 50 s, and `status` showed no problem.

**Cause.** `ReplicaLink.sendAppend` took every missing file for a compaction, and offered the last snapshot, which ended before the missing entries.

**Fix.** A missing file counts as a compaction only if the snapshot covers the first entry to send. Otherwise the leader takes a new snapshot, as for a corrupt segment.
`status` names a replica that [stays a learner](status-hides-stalled-replicas.md) for another reason.

**Cost.** One snapshot after such a loss.

**Test.** `SnapshotFaultTest.leaderWhoseLogSegmentIsMissingStillCatchesUpAFollower`.
