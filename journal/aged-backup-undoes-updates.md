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

## Tests

`WrongClockTest`. On one real node under libfaketime, 0.3.0 undid a price, a removal and a return, and this version undid none.
