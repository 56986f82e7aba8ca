# A newer backup lost to an older one with wrong times

Found by an independent tester, a model, in [another fix](aged-backup-undoes-updates.md). An empty cluster imported a backup with times of a clock that was 120 s ahead, and then one from after the correction. The second changed nothing, and the restored cluster's export undid updates in the original.

**Cause.** A line with a higher `lowered` gave the row its fence, but left the times that the fence is meant to outrank.

**Fix.** A row records which of its times were imported. A line with a higher fence first drops those that it replaces or removes, if none is above that fence.

| considered, not built | why not |
| --- | --- |
| Demote every time of the row up to the fence | A fence can be a month ahead, and live updates since the restore would lose. |
| One flag for a row that has only imported times | A single position between the two imports would clear it. |

**Cost.** One byte per row.

## Copies of disks, and live updates between two imports

The author of that fix, a model, listed these cases. Wrong times on a disk copy were not imported, so nothing dropped them. A live update lowered wrong times to the moment of the restore, which is later than the newer backup's times, and gave the row the same fence as that backup.

**Fix.** `WrongTimeMarks` adds times to the import mask when the row first finds them wrong, before a live update adds one of its own, and sets a flag. While it is set, a line with about the row's fence or a higher one replaces the marked values. The row's own export has the marked times, and changes nothing.

`RestoredCopyTest` compares with a partition whose clock was right. Failures in 500 random histories:

| rules | disks, 2 min ahead | disks, 1 h | backup, 1 h |
| --- | --- | --- | --- |
| Version 0.4.0 | 100 | 81 | 19 |
| Marks, and a fence at the newest marked time, so that all copies agree. Failed: a backup with a later wrong time raised the fence above the newer backup's. | 42 | 27 | 9 |
| Marks, fences that count as equal within 2 s, and lowering the live times before an import | 21 | 20 | 0 |
| Also dropping an earlier full update that the line replaces | 0 | 0 | 0 |

From the third row on, the first column omits backups with wrong times from after the copy: a time in a backup that is at most 5 minutes ahead counts as a tracker's. Marking on every import then failed `BackupOrderTest` at seed 116, so an import marks only times that were not imported. Both tests passed 20,000 seeds once.

**Cost.** The last bit of a row's flags, and format 5. An update of a truck with assigned times also computes its newest time once more; that was not measured. If a clock steps from right to behind, correct times get marked, and a backup with a fence above them replaces their values.

**Impossible from the line and the row** if the copy first runs after the clock has passed the wrong time W. Take a second cluster whose correct clock assigns W to an acknowledged update, after the backup. It has the same row, with the same age since the update, and receives the same line, yet must keep its value. Even a time that equals the fence occurs in both. Telling them apart needs the log position of every field and the ancestry of the backup, which no stored row or backup has; that was not built.

**Still open.** A row marks only once until a backup has replaced its marks, because later times cannot be told from those that live updates derived from the marked ones. So a second wrong clock in the same truck is handled as in 0.4.0.

**Tests.** `BackupOrderTest`, `RestoredCopyTest`, and `WrongClockTest.newerBackupReplacesImportedWrongTimesButNoLiveUpdate`. `backupFromAfterACorrectionRestoresLostUpdatesInACopyFromBeforeIt` shows the impossible case, and is expected to fail.
