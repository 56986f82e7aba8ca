# After a clock correction, an update without a time ended with UNKNOWN

Found by an independent tester, a model, in [another fix](updates-without-a-time.md). A node that was 60 s ahead restarted with the correct clock. A booking that was submitted during the restart never applied.

**Cause.** A partition refused a `first_sent_at_ms` that was 30 s ahead, and a client may not change it after an attempt without a result.

**Fix, in part.** Deduplication does not need that limit, since an eviction raises the watermark to any accepted time. Only the range of accepted times must fit in a tombstone's retention. It is now 12 hours in each direction, instead of a day back and 30 s ahead.

**Fix for larger steps.** The lower limit existed because a truck can be created again, after its tombstone, in a partition without the watermark. In format 5, `SendTimes` raises the watermark by the partition's age, and a directory's grants carry it, so no clock is needed.
The upper limit counts from the highest clock reading in the log. With a node that was 3 days ahead, the tester's script fails on 0.4.0 and passes now.

**Still refused** is a time that is 12 hours above every entry of the partition, which then was idle for as long as the clock was ahead. It equals a sender's own wrong time. Accepting that would let one sender raise the watermark of all partitions by years.

**Not built.** Letting the client take a lower time after a refusal for being ahead: a delayed attempt with the higher time would pass the watermark and apply again.

**Cost.** Evicting a writer that is ahead makes the other clients learn the time again, as after any wrong clock. An update of theirs that is being retried at that moment gets `UNKNOWN`. About 7 bytes per grant, and 25 per snapshot.

**Tests.** `NumberedUpdateTest.sendTimeFromBeforeAClockCorrectionAppliesOnce`, `retryAppliesOnceAfterTheClockHasStepped` and `attemptThatOutlastsATombstoneCreatesNoTruckInAnotherPartition`, which now expires a real tombstone; `sendTimeFromBeforeAClockCorrectionOfADayApplies` is expected to fail.
