# F14: the sink drops a truck's last record after compaction

**Found by** an independent tester of 0.7.0, a model. Kafka compacted a truck's first record while the sink was stopped. The second, with an equal or slightly lower timestamp, never applied.

**Cause.** The time that the sink assigned depended on reading the earlier record again.

**Fix.** [The truck stores the position](../kafka-positions.md), and the sink needs no earlier record. That entry has the cost.

**Tests.** `SourcePositionsTest.recordsApplyInTheOrderOfTheirPositionsAtAnyTimestampsAndRepeatsChangeNothing`, and `ConnectorsTest.offsetsOrderEqualAndLateTimestampsAcrossARestartAndARecreatedTopic`, whose new task reads no earlier record.
