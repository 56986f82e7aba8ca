# A backup of 0.1.0 undid later updates

Found by an independent tester, a model. A tracker was 120 s ahead at the backup. Its import undid a later price and a later removal.

**Cause.** A line of 0.1.0, or in CSV of 0.2.0, has only the truck's newest time, which every field then got.

**Fix.** `import --old-export` sends that time also as `field_times_ms.upper_bound`. If the row has reached it, all of the line's times go below the row's, so the line only fills missing fields.

**Still open.** Without the option no fix is possible: the line has the same bytes as a user's full update, which must apply. A [guess](own-file-taken-for-old-export.md) would drop that update.

**Cost.** A row that has reached the time through another update keeps its values even if the line's are newer, so several old exports must be imported newest first.

**Tests.** `OldBackupTest.lineWithAnUpperBoundUndoesNoUpdateBelowIt`; `lineWithoutFieldTimesUndoesNoUpdate` is expected to fail.
