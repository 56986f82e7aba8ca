# A backup of 0.1.0 with a time in seconds or a fix at 0,0 did not restore whole

Found by an independent tester, a model. `import` named those lines, restored the others and exited with 1.

**Cause.** Only `field_times_ms` exempts an update from the two checks, and 0.1.0 did not write it. Nor did the CSV export of 0.2.0, which accepted times in seconds.

**Fix.** `LegacyExports` recognizes the four serializations: JSON Lines of the command and of the HTTP API of 0.1.0, and CSV of 0.1.0 and 0.2.0. Their updates get
`field_times_ms` with a `full_update`. The first design knew only the command's JSON Lines, although CSV was the default of 0.1.0. Field order, number format and white
space must match in every line so far, or in every row of a CSV file, which must also have one time per truck.

**Cost.** Those exports have no marker, so a file of another program with the same text cannot be told from one, and escapes the check of [N64](n64-misread-times.md). `import` prints a
note whenever it takes a file for such an export. A reformatted export is still refused in those lines.

**Tests.** `ExportRestoreTest`, and `BackupIT.firstReleasesBackupWithATimeInSecondsRestores`, which was expected to fail. With the built releases, fleets with such times, fixes and
unusual ids were exported in all three ways by 0.1.0 and by 0.2.0. All six files restored with exit code 0 and equal trucks.
