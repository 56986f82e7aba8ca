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

**Tests.** `BackupOrderTest`, `RestoredCopyTest`, and `WrongClockTest.newerBackupReplacesImportedWrongTimesButNoLiveUpdate`. `backupFromAfterACorrectionRestoresLostUpdatesInACopyFromBeforeIt` shows the impossible case, and is expected to fail.

## A second wrong clock in the same truck

The author of the marks, a model, listed this case, and another model reproduced it. A clock was wrong, corrected, and wrong again when the disks were copied. On the copy, a backup from after the second correction lost to the wrong times.

**Cause.** A row marked only once until a backup had replaced its marks, which never happens in a cluster that imports none. Marking again was unsafe, because a live update without a time gets the wrong time plus 1 ms.

**Fix.** Marking clears the flag that a clock has assigned a time. Only an update that takes its time from the clock sets it again, and only then may the row mark again. The flag of the marks stands in for it elsewhere.

Failures in 500 random histories of `RestoredCopyTest`, by the first and the second lead of the clock:

| rules | disks, 1 then 2 min | disks, 2 min then 1 h | disks, 2 h then 1 h | disks, 1 h then 2 min | backup, 2 h then 1 h |
| --- | --- | --- | --- | --- | --- |
| Marking once | 99 | 73 | not run | not run | not run |
| Marking again | 0 | 0 | 73 | 99 | 36 |
| Also marking times below the fence, and raising the fence with them. Not landed. | 0 | 0 | 2 | 3 | 4 |

**Still open** if the second wrong times are below the first. The clock must be wrong again, by less, before it has reached the first wrong time. Marking those times alone would let a backup from between the two errors replace them, so the attempt raised the fence too. It still failed the histories above. It also moves the fence before any client's time has confirmed the correction, so a clock that steps from right to behind would demote correct backups.

**Cost.** No bytes. A marked row whose wrong times were all imported is now also lowered when they are under 5 minutes ahead.

**Tests.** `RestoredCopyTest.earlierWrongClockChangesNoResult`, which passed 5,000 seeds once, and `WrongClockTest.backupFromAfterASecondCorrectionRestoresLostUpdates`. `backupFromAfterASecondCorrectionOfALowerTimeRestoresLostUpdates` is expected to fail.
