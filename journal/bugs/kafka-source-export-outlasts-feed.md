# F21: an export that outlasts the feed's retention fails the source

**Found by** an independent tester of 0.7.0, a model, with a retention of 10 s and a producer quota. The advised remedy was another export, which failed in the same way.

**Cause.** The source first read the feed after it had published the whole export.

**Fix.** `ExportReader` publishes the export in pages of 100 to 2,000 trucks, which shrink while Kafka is slow, and reads the feed every 2 s in between. It skips an exported truck whose change it has published.
Buffering the feed until the end would keep the order, but needs unbounded space, and stores offsets that have already left the feed.

**What failed.** With fixed pages of 2,000 trucks, the unit test passed but the tester's script still failed, on a busy machine.

**Cost.** Changes can precede the end of the export, and a truck that changed may have no record of version 0. The task keeps the ids of those trucks until the export ends.

**Test.** `FleetReaderTest.exportThatOutlastsTheRetentionContinuesWithTheFeedAndTakesNoTruckBack`.
