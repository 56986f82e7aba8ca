# Open: a backup with wrong times undoes later updates once the clock has reached them

Found by an independent tester, a model, in the fix of N8. A single node's clock was 340 s ahead. Its backup, imported into the same cluster 40 s after the correction, undid a removal, a booking and a price.

## Cause

`FutureTimes.correctRow` lowers a row's times and forgets the originals. `correctBackup` recognizes their copies only while they are over 5 minutes ahead.

## Design, not built

The row keeps the range of the times that it lowered, and `correctBackup` lowers exported times in that range too. That changes the row format.

## Tests

`WrongClockTest.backupWithWrongTimesUndoesNoUpdateAfterTheClockHasReachedThem` is expected to fail.
