# N8: a backup with future times did not restore

**Found by.** An independent tester, a model.

**How it showed.** After N7, `import` refused lines of the cluster's own export.

**Cause.** The limit of 5 minutes also applied to exported times.

**Fix.** An update with `field_times_ms` may have any time. An unknown truck stores it as it is, and the fix of N7 lowers it later. For a known truck the wrong times are lowered first, so the backup undoes no correct update. The export gives a bare tombstone an empty `field_times_ms`, and `import` does so for an older backup.

**Cost.** A sender that sets `field_times_ms` is no longer told that its clock is ahead.

**Tests.** `UpdateValidatorTest.exportIsAcceptedWithAnyStoredTime`, `WrongClockTest.backupWithWrongTimesRestoresWholeAndUndoesNoLaterUpdate`, `CommandsIT.onlyABackupMayHaveTimesFarAheadOfTheClock`.
