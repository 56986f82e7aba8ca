# The first load of a zone could exhaust its coordinator's heap

**Found by** a tester, a model, who subscribed 8 queries in one zone of 122,000 to 130,000 trucks, on coordinators of 160 MB. The zone must stop and
[refuse its queries](../../docs/dev/admission.md#memory-of-zones). In 7 of 10 runs its coordinator exited with `OutOfMemoryError` instead. No data was lost.

## Causes and fixes

The first two were seen on real processes, at the array of the first certificates. The others come from reading, and are shown by unit tests.

| cause | fix |
| --- | --- |
| A reservation counts from the last reported usage, and the largest is charged. A first cut reserved its slots and then its certificates against the same usage, so one of the two was never charged. Tables, growth and successive snapshots did the same. | A zone reports before each array of certificates, and adds up its other reservations until its next report. |
| The serial collector, which nodes with less than a core use, puts an array in one generation. With 512 MB and 205 MB live, an array of about 150 MB fit in neither. | Unless the counts make it certain that the array fits, `HeapGenerations` measures the free memory of each generation, after a full collection if necessary. |
| A successor copied and restored its predecessor's table before it reserved anything. | It reserves the copy, its tables and the log's tail first, until its first cut. |
| Batches were not counted while they waited for the zone's thread or for a closed cut, nor were the decoded candidates of a zone that had a cut. | All count. At 95%, a zone with over 1% of the heap in its queue drops the batch and all later ones, and fails. |
| A snapshot is one message, which is parsed before any zone can refuse it. | The inventory states the largest snapshot that the zone could decode now. For a larger one the leader sends only its length, and the zone stops. |
| Standbys are discarded as zones grow, but only at the next maintenance round, and never while a successor needs them. | They count against the limit of 95%. |
| A refused reservation stayed charged until its zone was closed. Meanwhile every other zone failed at its next cut. | It is released at once. A zone that grows by less than 0.2% of the heap in a tick is exempt from the limit of 95%. |

## Real processes

One storage node and one coordinator, whose process was new for each size. Trucks had one fix, and were all in one zone. One run per size, in thousands of trucks:

| coordinator | before | after |
| --- | --- | --- |
| 160 MB, serial | 80 and 90 are served. 100 and 140 are refused. **110, 120 and 130 exit.** | 80 to 95 are served. 100 to 140, and 300, are refused. |
| 160 MB, G1 | 80 and 90 are served. 100 and 110 are refused. **120, 130 and 140 exit.** | The same. |
| 512 MB, serial | 280 and 320 are served. **360, 400, 440 and 480 exit.** | 280 and 320 are served. 335 to 480 are refused. |

With the fix, no coordinator exited either while its zone grew past the limit, with 160 MB and the serial collector or 384 MB and G1. Those runs and the table's preceded the limit for snapshots and the
measurement of free memory. With both, 512 MB served 320,000 trucks and refused 335,000 and 350,000, and 160 MB refused 360,000 trucks with 32 fixes, whose snapshots have 88 MB.
The tester's case ended with refusals and no exit.

**Failed attempt.** The first rule for the serial collector refused every array that was not certain to fit. After a failover among three nodes of 384 MB with 240,000 trucks, a serving zone then failed and 3 queries were reset,
against none in 0.5.0. The log line with the cause was not kept, but a similar run showed that rule. With the measurement there was no reset (one run each).

**Rejected.** A smaller young generation for the serial collector would let arrays use nearly all of the heap, but changes the collections of every small node.
Counting standbys against the limit for loading zones could refuse a zone for good, because they are discarded only once the zone is charged.

**Cost.** One more usage report per array and per large batch, and two locks per batch. With the serial collector, a single zone is refused once its certificates exceed
about 28% of the heap, as with 335,000 trucks in 512 MB. Near that limit, or above a sum of 69%, a large array can cost such a node an extra full collection.
Two peer messages have a new field each.

**Not covered.** Deltas have no limit before they are parsed, although a refetch can be large. The reserve for failovers, up to 12% of a heap of over 1 GB, is released for a takeover, but only at its next resizing for a cold load.
Neither was run.

**Tests.** `MemoryUsageTest`, `ZoneMemoryTest`, `ZoneQueriesTest.snapshotCountsAgainstTheHeapBeforeTheFirstCut`, `ZoneAdmissionTest.successorDoesNotRestoreATableThatDoesNotFit` and `snapshotThatDoesNotFitIsNotSent`.
