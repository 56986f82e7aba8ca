# The change of the Kafka plugin can drop a late record (open)

**Found by** the model that wrote [the positions](../kafka-positions.md), by reasoning. An independent tester, a model, showed it twice on real processes.
The sink of 0.7.0 applied a record that was an hour behind its Kafka partition. After the change of the plugin, the truck's next record, which was 1 s newer, did not apply. With the old plugin it did.

**Cause.** The old sink added 1% of the lateness beyond 2 s to the time, here 36 s. The new sink sends the plain timestamp.

**Why it is open.** The row does not show whether the old sink or another writer stored that time, and another writer's newer value must stay. Only the old sink's clock, run again over the earlier records, could tell. That was not built.

**Test.** `SourcePositionsTest.lateRecordThatTheSinkOfTheLastReleaseAppliedIsSupersededByTheNextOne` is expected to fail.
