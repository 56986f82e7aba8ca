# N68: the backup of an empty cluster was refused

Found by an independent tester, a model. `import` exited with 2.

## Cause

The format was taken from the content, and an empty file counted as CSV without a header.

## Fix

An empty file takes its format from its name, as in `export`. An empty CSV file or pipe is still an error.

## Cost

None.

## Tests

`BackupIT.emptyBackupRestores`.
