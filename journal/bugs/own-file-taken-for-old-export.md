# A user's own file was taken for an export of 0.1.0

Found by an independent tester, a model, in [another fix](first-release-backup-is-refused.md). A CSV file with the old export's columns stored a fix at 0,0 and times 6 hours ahead, with exit code 0. The corrected file then changed nothing.

**Cause.** `LegacyExports` guessed from the serialization, and added `field_times_ms`. That turns validation off, and the wrong time raised the truck's backup fence. JSON Lines had the same guess.

**Fix.** Both guesses are gone, and such files import as in 0.3.0. `--old-export` states what the text cannot. Limiting the guess to lines with seconds or 0,0 was not built: those are the lines that validation exists for.

The serialization is now used again, but [only to refuse a row](first-release-backup-undoes-updates.md). It never turns validation off.

**Cost.** The user must pass `--old-export` to restore a time in seconds or a fix at 0,0 from an old export.

**Tests.** `ExportRestoreTest.fileWithTheTextOfAnOldExportGetsFieldTimesOnlyOnRequest`, `BackupIT.fixAtTheOriginRestoresOnlyFromAnExport`.
