# A log could use more sequences than a restored copy skips (K23)

**Found by** a model that checked the limits of [feed-cursor-after-rollback.md](feed-cursor-after-rollback.md).

**Cause.** The skip assumes fewer than 1,000 entries a second, and nothing enforced that. Entries with updates were paced at 2 ms, except for a request that arrived during a flush. Each other command, such as a page of a restore or a step of a handoff, was an entry of its own.

**Fix.** The pacer's delay also holds during a flush. A leader commits at most 400 other commands a second per partition, after a burst of 100. A flush is split only above 2,048 updates or 256 KiB, so the rest would take hundreds of thousands of updates a second in one partition.

**Cost.** Only commands above that rate wait.

**Not covered.** A wall clock that was set back: the restored disk and the clock then equal an earlier start.

**Test.** `SequenceRangeTest.concurrentCommandsUseLessThanOneSequencePerMillisecond`.
