# After a clock correction, an update without a time ended with UNKNOWN

Found by an independent tester, a model, in [another fix](n04-updates-without-a-time.md). A node that was 60 s ahead restarted with the correct clock. A booking that was submitted during the restart never applied.

**Cause.** A partition refused a `first_sent_at_ms` that was 30 s ahead, and a client may not change it after an attempt without a result.

**Fix, in part.** Deduplication does not need that limit, since an eviction raises the watermark to any accepted time. Only the range of accepted times must fit in a tombstone's retention. It is now 12 hours in each direction, instead of a day back and 30 s ahead. A larger step, up or down, still gives `UNKNOWN` for the updates that were being retried.

**Not built.** Letting the client take a lower time after a refusal for being ahead: a delayed attempt with the higher time would pass the watermark and apply again.

**Cost.** Evicting a writer that is ahead makes the other clients learn the time again, as after any wrong clock. An update of theirs that is being retried at that moment gets `UNKNOWN`.

**Tests.** `NumberedUpdateTest.sendTimeFromBeforeAClockCorrectionAppliesOnce`; `sendTimeFromBeforeAClockCorrectionOfADayApplies` is expected to fail.
