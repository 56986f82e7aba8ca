# A backup with wrong times undid later updates once the clock had reached them

Found by an independent tester, a model, in the fix of N8. A single node's clock was 340 s ahead. Its backup, imported into the same cluster 40 s after the correction, undid a removal, a booking and a price.

## Cause

`FutureTimes.correctRow` lowered a row's times and forgot the originals. `correctBackup` recognized their copies only while they were over 5 minutes ahead.

## Fix

The row keeps the newest time that was lowered, its backup fence, which rises with each correction. An export has it as `field_times_ms.lowered`. A line with a lower fence and no time above the row's fence precedes the correction, so all of its times go below the row's. An import that lowers a line's times raises the fence too, which covers a second import. Every exported tombstone now has `field_times_ms`, because a bare one looked like a client's removal.

| considered, not built | why not |
| --- | --- |
| Keep the range of the lowered times | An older backup has wrong times that were overwritten before the correction. A newer one has correct times in the range, and must restore lost updates. |
| Compare versions | A restore starts them again, and existing backups have none. |

## Cost and limits

6 bytes per row, and partition format 4. Corrections that 0.3.0 made left no fence. A line from another cluster that never had the truck's correction also loses while its times are below the fence.

## Still open: wrong times under 5 minutes ahead, in a restored cluster

A model listed this limit, and another reproduced it. A backup is taken while the clock is 2 minutes ahead. A restored cluster has no fence for it, so the line undoes the updates that it took before the import, if their times are below the wrong one.

**No fix is possible from the line.** A tracker that is 2 minutes ahead gives the identical line, and there the same updates must lose, as they do in the original cluster. `WrongClockTest.backupOfATrackerThatWasTwoMinutesAheadHasTheEffectOfItsUpdate` asserts both facts, and `backupFromAClockThatWasTwoMinutesAheadUndoesNoUpdateInARestoredCluster` is expected to fail.

Future backups could carry each row's newest client time, which was not tried. The exporter does not know that its clock is wrong, so every line with an assigned time would need the key, and version 0.4.0 refuses such lines. It would also help only until the clock reaches the wrong time, which is at most 5 minutes after it was assigned.

## Tests

`WrongClockTest`. On one real node under libfaketime, 0.3.0 undid a price, a removal and a return, and this version undid none.
