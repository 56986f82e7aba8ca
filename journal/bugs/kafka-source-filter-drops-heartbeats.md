# F20: a filter of tombstones drops the source's heartbeats

**Found by** an independent tester of 0.7.0, a model. An idle source with such a transform failed at a restart, because its stored offset had left the feed.

**Cause.** A heartbeat had a null value. The same filter also dropped a page's offset if the page ended with a removal, so a restart repeated that page.

**Fix.** A heartbeat has a value, and also follows each page that ends with a tombstone.

**Cost.** At most one more record per page, in the topic of the heartbeats.

**Test.** `FleetReaderTest.offsetAdvancesWithoutTheTombstones`.
