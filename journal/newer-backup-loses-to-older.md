# A newer backup lost to an older one with wrong times

Found by an independent tester, a model, in [another fix](aged-backup-undoes-updates.md). An empty cluster imported a backup with times of a clock that was 120 s ahead, and then one from after the correction. The second changed nothing, and the restored cluster's export undid updates in the original.

**Cause.** A line with a higher `lowered` gave the row its fence, but left the times that the fence is meant to outrank.

**Fix.** A row records which of its times were imported. A line with a higher fence first drops those that it replaces or removes, if none is above that fence.

| considered, not built | why not |
| --- | --- |
| Demote every time of the row up to the fence | A fence can be a month ahead, and live updates since the restore would lose. |
| One flag for a row that has only imported times | A single position between the two imports would clear it. |

**Cost.** One byte per row.

**Still open.** Wrong times that were not imported, as on a disk copy from before the correction, still win once the clock has passed them: the row is then the same as after a correct live update. Before the clock has passed them no fix was tried. Imported times also stay if the restored cluster has itself lowered them and so reached the same fence, or if a live full update precedes them.

**Tests.** `BackupOrderTest`, a seeded property test that failed before the fix, and `WrongClockTest.newerBackupReplacesImportedWrongTimesButNoLiveUpdate`. `backupFromAfterACorrectionRestoresLostUpdatesInACopyFromBeforeIt` is expected to fail.
