# A leader that could not store its snapshot kept a follower from catching up

**Found by** an independent tester, a model.

**How it showed.** The leader's disk had room for log frames, but not for a snapshot. A restarted follower never became ready, `status` named no problem, and the next failure stopped writes with two of three nodes up.

**Cause.** The log in memory is truncated before the snapshot is stored. The leader therefore had neither the entries nor a recent file, and a failed write of its own snapshot was only retried.

**Fix.** When a follower asks for a snapshot that is outdated or unreadable, and the last write has failed, the replica counts as failed until a write succeeds. Another voter then leads, and `status` names the cause.

Truncating only after the write was rejected, because MicroRaft's ring buffer forces a truncation at each multiple of its interval. Failing at every failed write was rejected, because three disks that fill together would stop writes that they can still store.

**Cost.** A sole voter in that state stops its partition when a new replica asks for the snapshot, until space is freed.

**Test.** `SnapshotFaultTest.leaderThatCannotStoreItsSnapshotYieldsWhenAFollowerNeedsIt`.
