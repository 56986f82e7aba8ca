# N63: a backup that ended early restored with exit code 0

Found by an independent tester, a model. Half of the lines gave half of the fleet, without a message.

## Cause

The format had no end marker.

## Fix

Each line of a JSON Lines export, of the command and of the HTTP API, has white space before its closing brace that says whether it is the last (`BackupMarkers`). A file with continuation markers and no end marker is an error. The order of the lines does not matter.

A header line, a trailer line and a new field were rejected: programs read each line as one update, and the API refuses unknown fields.

## Cost

Two bytes per line. Importing a filtered part of a backup exits with 1. Older backups, a file truncated to 0 bytes, and a truncated backup that is concatenated with a whole one cannot be checked.

## Tests

`BackupIT.truncatedBackupOfTheCommandFails` and `truncatedBackupOfTheHttpApiFails`.
