# Accepted filters and a repricing ended nodes

F43. An independent tester of 0.7.0, a model, found it: 60 filters on 15,000 trucks, and a repricing, ended two of three nodes of 512 MB.

**Cause.** Three allocations multiply with the number of filters, and none had a limit in sum. They were found by reading, not in a dump.

- Each zone could queue batches of 1% of the heap, and grow by 0.2% per tick, however full the heap was. 60 zones could take 60%.
- An engine encoded a batch for every stream without a reservation.
- The entries that waited for an engine had no limit at all.

**Fix.** The exemptions of all zones add up to 2%. A stream reserves each growth of its buffer past 16 KB, and is refused if that fails. The refusal is the existing `omitted_bytes`, so a coordinator of 0.7.0 understands it.
Waiting entries are counted, and past 10% of the heap the engine with the longest queue restarts from the rows.

**Cost.** The zone of a refused stream fails, so the gateways reopen their other queries at that coordinator. In the tester's case 25 queries are refused. The other 35 are stale while the repricing saturates 4 cores, because no writer is slowed for filters.

**Tests.** `ZoneAccountTest.shortQueuesOfManyZonesCannotExhaustTheHeap`, `SourceMemoryTest.streamWhoseBatchDoesNotFitIsRefusedInsteadOfSealed` and `ZoneAdmissionTest.engineRestartsFromTheRowsInsteadOfQueueingWithoutLimit`.

**It showed again,** in 2 of 2 runs on cores that other loads shared, after the ledger's base was [lowered by about 19 MB](../one-ledger.md#cost). A heap dump had 468 MB of objects, about what the limit of 95% allows,
of which 12 MB were batches before their charge. Another 32 MB were the padding of regions, which the ledger estimated only for rows and engines.
The transient bytes now include the padding of the zones, and at least 20 MB. That lowers the highest limits, and not the one for loading zones. No unit test covers this margin.
