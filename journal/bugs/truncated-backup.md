# N63: a backup that ended early restored with exit code 0

Found by an independent tester, a model. Half of the lines gave half of the fleet, without a message.

## Cause

The format had no end marker.

## Fix

Each line of a JSON Lines export, of the command and of the HTTP API, has white space before its closing brace that says whether it is the last (`BackupMarkers`). A file with continuation markers and no end marker is an error. The order of the lines does not matter.

A header line, a trailer line and a new field were rejected: programs read each line as one update, and the API refuses unknown fields.

## Cost

Two bytes per line. Importing a filtered part of a backup exits with 1. Older backups and a file truncated to 0 bytes cannot be checked.

## Concatenated backups

A tester, a model, showed that the end marker of a whole backup hid a truncated one in the same file. A missing start or middle was not noticed either. The last line now also states the
number of lines, in binary white space before the marker of 0.3.0. `BackupVerifier` compares the sum of those numbers with the marked lines, so their order still does not matter.
A backup of 0.3.0 has no number, and keeps the gap. Test: `ExportRestoreTest.incompleteBackupFailsEvenIfTheFileHasALastLine`.

Another tester, a model, saw that an export with `?cut=body` that ended after its cut line passed for an empty one. That line now has a marker if updates follow. Test: `ExportRestoreTest.backupThatEndsAfterItsCutLineFailsUnlessTheFleetIsEmpty`.

## Tests

`BackupIT.truncatedBackupOfTheCommandFails` and `truncatedBackupOfTheHttpApiFails`.
