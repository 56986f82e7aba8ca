# One corrupt entry of an idle group stopped all compaction (F50)

**Found by** an independent tester of 0.7.0, a model. The log grew without a limit, and `status` listed no problem.

**Cause.** The relocation of the group's entries failed, and then waited for the group's next snapshot. An idle group takes none.

**Fix.** The groups that keep such a segment take a snapshot, whose state in memory is intact. If that cannot be stored, `status` already says so.

**Not covered.** An entry that becomes unreadable before its replica has applied it still stops that replica until a restart or a move, which `status` names.

**Test.** `DiskFaultTest.corruptEntryOfAnIdleGroupIsReplacedByASnapshot`.
