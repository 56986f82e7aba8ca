# F29, F34: an edited row of a CSV export deleted fixes, or stayed expired

Found by an independent tester of 0.7.0, a model. A new time in one row of a truck made that row an update of its own, which replaced all fixes with one. A new position in an expired truck's row kept the cell `expired`.

**Cause.** A row did not say how many rows its truck had, or which position had expired.

**Fix.** The cell `field_times_ms` has the number of fixes, and the mean of expired ones. `ExportedRows` adds a truck's unedited rows to its edited ones if the counts add up, and refuses a truck that lacks rows,
as after a filter in a spreadsheet or a truncation. `expired` counts only while the mean is unchanged. An export of 0.7.0 has no count, so a partly edited truck is refused.

**Rejected, by reasoning.** Ignoring `expired` in every edited row would revive an old position when only the price is edited. Merging without a count would add the old position to an appended copy of a row.

**Cost.** 12 bytes per row. Deleting a row no longer deletes a fix unless `field_times_ms` is emptied. 0.7.0 cannot import the new cell.

**Tests.** Four cases of `CsvExportTest`, from `editOfOneRowKeepsTheOtherFixes` on, failed.
