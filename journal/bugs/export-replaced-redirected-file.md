# `export -o /dev/stdout >> file` replaced the file

Found by an independent tester, a model. The earlier content was lost. The same tester saw with a system call trace that an export did not sync its directory.

## Cause

The path resolved to a regular file, which the export replaces by a rename. Nothing synced that rename.

## Fix

A path of a file descriptor is opened for appending. The directory is synced after a rename.

## Cost

One more sync.

## Tests

`BackupIT.exportToStandardOutputByPathKeepsTheFileThatTheShellOpened`. The sync has no test in the project.
