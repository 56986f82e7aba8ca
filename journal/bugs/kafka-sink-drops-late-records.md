# F15 and K4: the sink drops a record whose timestamp is out of order

**Found by** an independent tester of 0.7.0, a model (F15). The manual admitted K4. A truck's later record lost to its earlier one if it was over 2 s behind the partition's highest timestamp. After 60,000 equal timestamps, 1.8 s were enough.

**Cause.** The order came from timestamps, and the sink's watermark also rose with the number of records.

**Fix.** [The order comes from the offset](../kafka-positions.md). That entry has the cost.

**Tests.** `SourcePositionsTest`, with timestamps that tie or are an hour apart, and `ConnectorsTest.offsetsOrderEqualAndLateTimestampsAcrossARestartAndARecreatedTopic`.
