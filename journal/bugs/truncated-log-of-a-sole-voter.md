# A sole voter took a truncated log for a torn write (K8)

**Found by** a model that checked the argument of [corrupt-last-frame.md](corrupt-last-frame.md). That called the case impossible to fix.

**Cause.** The evidence that a frame was synced was a later frame in the same file, and often in the same sector.

**Fix.** The second sync writes the log's length to `raft/log/synced` instead. A shorter log is damaged, and waits for its files or for `recover`. The lost updates do not come back.
One slot suffices, because a torn or corrupt file only disables the check until the next write.

**A missing directory.** The tester of this fix, a model, deleted `raft/log` with the mark in it. The node served its snapshots, without 100 acknowledged trucks. Snapshots without any segment now count as damage too.
`DiskFaultTest.soleMemberWithASnapshotNoticesAtEachStartThatItsLogIsGone` failed without that.

**Release 0.7.0** ignores the file. It begins a new segment at each start, and a mark in an earlier segment than the last is ignored, so a stale one is harmless.

**Cost.** As before, a sole voter's write takes two syncs. The two patterns of system calls, alternated 600 times each, both took a median of 0.9 ms; their slowest 1% took 8.7 ms (old) and 10.5 ms.
Over HTTP, on a saturated machine, one update took a median of 8.5, 10.6 and 10.9 ms on 0.7.0, and 8.9 and 10.1 ms now. A request of 500 took 32, 22 and 44 ms, and now 39 and 43 ms. That noise would hide a cost of 5%. Groups with several voters write no mark.

**Not covered.** An old copy of the whole directory has the bytes of an earlier start. A copy of a running node, file by file, can now count as damaged.

**Tests.** `LogRecoveryTest.lossOfMarkedFramesIsReportedAtEachStartUntilTheyAreBack`, and `DiskFaultTest.soleMemberNoticesCorruptionOfItsLastAcknowledgedCommandAfterCrash` with a truncation.
