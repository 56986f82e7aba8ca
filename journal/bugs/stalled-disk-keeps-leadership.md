# N50: a stalled disk stops the partitions that its node leads

Found by an independent tester (a model).

**Symptom.** `fdatasync` blocked on one node of three. Its partitions kept committing on the two followers until 64 MiB
waited for the disk, and then refused every update for as long as the stall lasted.

**Cause.** Only an `IOException` made the log fail, and only a failing log made a replica silent. A sync that never
returned left the leader sending heartbeats. `SegmentWriter` also ended its retries without a failure after any other
throwable, such as the `OutOfMemoryError` of the copy to direct memory, which had the same effect until a restart.

**Fix.** A frame that is not synced within 10 s of the event loop's clock is a failure of the log, until its sync ends.
That clock skips pauses of the process. `SegmentWriter` retries after every throwable. [N51](failed-disk-stays-voter.md)
makes the failure known to control.

**Rejected.** Falling silent once the buffer is full: a burst of writes fills it on healthy disks too, and a lightly
loaded node would never count as failed.

**Cost.** If a stall of over 10 s affects a majority of a group's disks, the group loses its leader, so its reads stop
too. Above 6.4 MiB/s of log, a stalled leader refuses updates for the rest of the 10 s.

**Tests.** `FailedDiskTest.nodeCountsAsDownUntilItsDiskWorksAgain`, `DiskFaultTest.writeIsRetriedAfterAnError`.
