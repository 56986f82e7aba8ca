# N62: an edit of an exported CSV was dropped and counted as applied

Found by an independent tester, a model. The edited price stayed, and the position became 30 minutes younger.

## Cause

The export gave all fields the newest field's time. On import the edited field lost its tie, and the older fields won with their old values.

## Fix

The export has a last column, `field_times_ms`, which counts only while the row keeps its time. Such a row changes nothing and is reported as superseded. A row whose time is cleared or raised is a new update.

Applying an edit under the unchanged time was rejected: a tie keeps the stored value, which makes retries safe.

An independent tester, a model, showed that the first version skipped trucks once a column was deleted. The times of absent fields are now dropped.

## Cost

One more column in the export.

## Tests

`DamagedFileTest.csvExportKeepsTheFieldTimesUntilTheTimeIsEdited`.
