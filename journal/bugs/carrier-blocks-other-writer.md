# A carrier blocked or evicted the writers of others

**Found by** an independent tester of 0.7.0, a model (F62): with another sender's `writer_id` and a high `first_pending_number`, a carrier made that sender's updates fail. K40 was known: 20,000 writer ids of a carrier raised everyone's watermark.

**Cause.** All senders shared one space of writer ids, one order of eviction and one watermark.

**Fix, in format 8.** A carrier's writer id is a SHA-256 of the carrier and the id. The limits evict the largest carrier's writers first and those without a carrier last. An early eviction raises only that carrier's watermark, which snapshots and handoffs carry among the writers (`CarrierWriters`).
A retry can cross the change of format in either direction, so it is also looked up under its other id.

**Rejected.** Hashing the id at the gateway would apply a retry twice across `finalize`. A table per carrier has no bound in sum.

**Cost.** A few SHA-256 of short inputs per numbered update of a carrier, and 9 stored bytes per writer of one. Not timed. Tokens with the scope `write` still share their ids, and may overwrite anything anyway.

**Tests.** `CarrierIsolationTest.writerIdOfAnotherSenderBlocksNothing`, `floodOfWritersEvictsOnlyThoseOfItsCarrier` and `retryAppliesOnceAcrossFormats`.
