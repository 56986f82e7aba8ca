# Open: a backup of 0.1.0 with a time in seconds or a fix at 0,0 does not restore whole

Found by an independent tester, a model. `import` names those lines, restores the others and exits with 1. An upgrade in place keeps such trucks.

## Cause

Only `field_times_ms` exempts a line from the two checks, and 0.1.0 did not write it. The check of seconds came with the fix of N64. It stays, because the silent loss of every such update was worse.

## Design, not built

The reader recognizes the exact spelling of 0.1.0's lines, and gives them `field_times_ms` with a `full_update`.

## Tests

`BackupIT.firstReleasesBackupWithATimeInSecondsRestores` is expected to fail.
