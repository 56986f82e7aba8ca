# A backup restored replaced values of a deleted incomplete truck

**Found by** a reviewer, a model, as a lead. An independent tester, also a model, showed it on a real node.

**How it showed.** A backup had only `available: false` of one truck, and only a price of another. Updates replaced both values, and both trucks were deleted as incomplete. After they were created again, the import made the first unavailable, and completed the second with the old price.

**Cause.** A directory remembered removals, but no time of a truck that was never removed.

**Tried and failed.** The directory recorded the newest time of every deleted row as an expired removal. That lost a truck: an empty cluster takes a truck's positions and deletes them a day later, and then the backup's complete truck is superseded. `lostTruckIsRestoredAlthoughItsNewerPartialValuesWereDeleted` failed, and stays as a guard.

**Fix.** The directory keeps that time apart (`DeletedValues`), and its grant brings it to the truck's next row. It supersedes only exported lines of an incomplete truck that are no newer. The row stores it in its backup fence, below every real time, so the layout is unchanged.

**Cost.** Up to about 1 MB per partition, by the layout. A backup no longer recovers the values of an incomplete truck in the cluster that deleted them, as for a removed truck.

**Still open.** The time is missing in three cases, and the old behaviour remains:

- An export lacks it, so a restored cluster does not have it. A deleted truck has no line, and a line without a value is no update. That was not tried.
- A directory keeps the last 24,000, because stray ids would otherwise take memory without end.
- A row whose fence holds a clock correction or an earlier version's eviction has no room for it.

**Tests.** In `OldBackupTest`, the `replacedValueOfADeletedIncompleteTruck…` tests and `deletedValuesSupersedeNoPlainUpdateAndNoNewerBackup`. The one with a restored cluster is expected to fail.
