# A backup of 0.1.0 undid later updates

Found by an independent tester, a model. A tracker was 120 s ahead at the backup. Its import undid a later price and a later removal.

**Cause.** A line of 0.1.0, or in CSV of 0.2.0, has only the truck's newest time, which every field then got.

**Fix.** `import --old-export` sends that time also as `field_times_ms.upper_bound`. If the row has reached it, all of the line's times go below the row's, so the line only fills missing fields.

**Fix without the option.** The line has the same bytes as a user's late full update, so no rule is right for both, and a [guess](own-file-taken-for-old-export.md) would drop that update. But the two readings differ only if the truck has reached the line's time and the line would change it.
`import` sets `must_be_newest` in the rows that have the exact serialization of those exports, and the partition refuses just that case. The error names both readings and their options.

| considered, not built | why not |
| --- | --- |
| Refuse the whole file by its form | It breaks restores into an empty cluster, and users' files that have no late row. |
| Let `import` read the truck first | A read has no field times and no tombstone, and an update can come in between. |

**Limits.** An export that a spreadsheet has saved again, or that is sent to the API directly, has nothing left to recognize.

**Cost.** A row that has reached the time through another update keeps its values even if the line's are newer, so several old exports must be imported newest first. A user's own late row in exactly that form needs `--no-old-export`. One more field in the API.

**Tests.** `OldBackupTest.lineWithAnUpperBoundUndoesNoUpdateBelowIt` and `lineWithoutFieldTimesUndoesNoUpdate`, which now sends what `import` sends, and `BackupIT.oldExportUndoesAnUpdateOnlyIfItIsStatedToBeNone`.
