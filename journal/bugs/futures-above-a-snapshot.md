# Ruled out: another entry completes a proposal after a snapshot

A lead of a model that read MicroRaft 0.9. `installSnapshot` discards the entries above the snapshot, but fails only the futures up to its index.

No such future exists. Only a leader registers futures, only a follower or learner installs a snapshot, and `RaftState.transitionToFollower` removes and fails all futures above the
commit index. A fix was written, and dropped when the test showed that the futures had failed before the snapshot arrived.

`SnapshotFaultTest.deposedLeaderAcknowledgesNoEntryThatASnapshotHasDiscarded` guards this against a new version of the library.
