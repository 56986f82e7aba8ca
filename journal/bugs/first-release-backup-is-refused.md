# A backup of 0.1.0 with a time in seconds or a fix at 0,0 did not restore whole

Found by an independent tester, a model. `import` named those lines, restored the others and exited with 1.

**Cause.** Only `field_times_ms` exempts an update from the two checks, and 0.1.0 did not write it. Nor did the CSV export of 0.2.0, which accepted times in seconds.

**Fix.** With `import --old-export`, the updates get `field_times_ms` with a `full_update`. Without the option, those lines are refused with their cause, and the error names the option if the row has the exact form of such an export.

**Failed attempt.** Recognizing the exports by their exact serialization [turned validation off for users' files](own-file-taken-for-old-export.md). The files have no marker, so no fix without the user's statement is possible.

**Cost.** One option, which turns the two checks and that of future times off for the whole file. Without it, such a backup needs a second run.

**Tests.** `ExportRestoreTest`, `BackupIT.firstReleasesBackupWithATimeInSecondsRestores` and `secondReleasesCsvWithATimeInSecondsAndAFixAtTheOriginRestores`.
