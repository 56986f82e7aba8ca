# A repaired corruption blocked added partitions (F49)

**Found by** an independent tester of 0.7.0, a model. Two nodes had each caught up from a corrupt log. A later `partitions add` never ended, and `status` advised `recover`.

**Cause.** A group without records counts as damaged on a corrupt log, because all its records may be lost. That flag lasted for the life of the process, and each start set it again while the corrupt segment existed, which in a quiet cluster is for good.

**Fix.** The flag ends once every group has caught up. Snapshots then replace all segments from before that start.

**Cost.** One snapshot per group after a corruption. Followers that lag at that moment get a snapshot instead of entries.

**Test.** `DiskFaultTest.repairedCorruptionIsDeletedAndDamagesNoLaterGroup`.
