# Every handoff copied all recent writers

**Found by.** An independent tester, a model. It came with the [fix of N4](updates-without-a-time.md).

**How it showed.** 20,000 clients each sent two updates without a time, and then 1,000 trucks moved among 40 partitions. Updates took 5 s or failed, and a node with 384 MB ran out of heap.

**Cause.** A writer's floor replaced its finished numbers, so the partition no longer knew which trucks the writer had updated. Each adoption therefore carried every writer with a floor, and the source kept them too. No admission counted new writers.

**Fix.** A writer keeps its finished numbers while it has at most 64 trucks in the partition and the partition at most 30,000 numbers. Beyond that, its trucks go into a 64-bit Bloom filter, which has no false negatives. An adoption carries the writers that match its trucks, and the release drops their numbers and the writers left without a truck. While a node forbids row growth, a partition with 1,000 writers refuses new ones.

| considered, not built | why not |
| --- | --- |
| Leave the floors at the source | A delayed attempt of a finished update would apply again at the target. |
| Evict writers when memory is short | The same, in every partition. |
| Keep every finished number | An import would take 32 bytes per truck for an hour, and so would each writer of the whole fleet. |

**Cost.** By the layout, 8 bytes per writer and up to 1 MB of finished numbers per partition. An adoption's source and each release scan the partition's writers. On a full node, a new client's update without a time can get `RESOURCE_EXHAUSTED`. In the tester's case the slowest update now takes 0.10 s with 1,024 MB and 0.16 s with 384 MB, in one run each.

**Bulk writers.** A Bloom filter cannot drop a truck, and this one matches most trucks once it holds about 30. So nearly every handoff copied the writers with over 64 trucks in a partition, and each target kept them for their hour. With the [watermark](updates-without-a-time.md), eviction is safe. A partition now keeps 256 bulk writers, and up to 2,000 of the last minute: under 600 KB. Evicting every bulk writer after a minute was rejected, because it would turn all retries after a longer outage into `UNKNOWN`, also in a cluster with one importer. Writers without `first_sent_at_ms` are kept as before, since evicting them would repeat updates. That stays open: `thousandsOfBulkWritersWithoutASendTimeTakeBoundedMemory` is expected to fail, because a partition that a truck has only passed keeps them all.

**Tests.** `NumberedUpdateTest` (`thousandsOfBulkWritersTakeBoundedMemoryAndRepeatNoUpdate` replaces the expected failure `formerOwnerFreesAWriterOfManyTrucks`, which demanded the rejected design), `WritersTest`.
