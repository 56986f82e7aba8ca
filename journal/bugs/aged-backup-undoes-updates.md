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

### Tried and failed: a key for the assigned times

A line got `assigned_after`, its row's newest client time. An import restored that time in the row, and lowered the assigned times above it if they were over 2 s ahead. Every variant fixed many histories, and every variant lost updates that today's rules keep.

Each cell has the failures in 500 random histories, against a partition with a correct clock, and in brackets those that pass today. The target was empty, had imported an older backup, or was a copy of the disks. It took up to two updates before the import, and two after.

| the assigned times go | source 2 min ahead: empty | older backup | disks | source right, target 1 min behind: older backup | disks |
| --- | --- | --- | --- | --- | --- |
| nowhere, as today | 199 | 199 | 199 | 55 | 53 |
| below all times of the row | 0 | 112 (87) | 112 (87) | 74 (53) | 74 (49) |
| the same, only if the row has a client's time that the line lacks | 46 | 76 (20) | 76 (20) | 53 (5) | 53 |
| below the row's times of the last 5 minutes that were not imported | 0 | 0 | 45 (33) | 31 (14) | 31 (10) |
| the same, and the row does not restore the key | 36 | 0 | 45 (33) | 46 (20) | 31 (10) |
| below a client's time that the line lacks | 62 | 62 | 62 | 53 (5) | 53 |
| the same, and the row does not restore the key | 111 | 111 (49) | 111 | 78 (39) | 53 |

The key says who assigned a time, but not which of two clocks is wrong, nor whether a row's value precedes the backup or follows it. So none was landed, and nothing was paid. The key would also be in nearly every line, which earlier versions refuse.

No variant helps once the clock has passed the wrong time: 116 histories failed in all of them and today. The line then equals that of a correct clock which assigned the time later, and that one must win. This holds for a lead of any size.

## Tests

`WrongClockTest`. On one real node under libfaketime, 0.3.0 undid a price, a removal and a return, and this version undid none.
