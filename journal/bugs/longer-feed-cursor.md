# A feed cursor of a larger cluster got `INVALID_ARGUMENT`

Found by an independent tester, a model, after a recovery that had lost added partitions. Consumers start again only on `OUT_OF_RANGE`, which the manual promises for a cursor of another cluster.

**Cause.** A cursor with too many entries counted as malformed. **Fix.** It gets `OUT_OF_RANGE`. **Test.** `MergedFeedTest.badCursorIsRefusedAndAMissingEntryMeansZero`, which had asserted the old code.
