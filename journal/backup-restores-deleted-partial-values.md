# A backup restored replaced values of a deleted incomplete truck

**Found by** a reviewer, a model, as a lead. An independent tester, also a model, showed it on a real node.

**How it showed.** A backup had only `available: false` of one truck, and only a price of another. Updates replaced both values, and both trucks were deleted as incomplete. After they were created again, the import made the first unavailable, and completed the second with the old price.

**Cause.** A directory remembered removals, but no time of a truck that was never removed.

**Tried and failed.** The directory recorded the newest time of every deleted row as an expired removal. That lost a truck: an empty cluster takes a truck's positions and deletes them a day later, and then the backup's complete truck is superseded. `lostTruckIsRestoredAlthoughItsNewerPartialValuesWereDeleted` failed, and stays as a guard.

**Fix.** The directory keeps that time apart (`DeletedValues`), and its grant brings it to the truck's next row. It supersedes only exported lines of an incomplete truck that are no newer, or that precede a correction of the row's times.

- The first version stored the time in the row's backup fence, where a clock correction or an eviction bound displaced it. It now takes 8 bytes between the record and the trailer, only in the rows that have it.
- An export has it as `field_times_ms.deleted_values`, on the truck's line or on that of its expired removal, so a restored cluster has it too. No line is added.
- A line with at least the row's time is from after the deletion, and applies. Otherwise late updates, which are older than the deleted values, would be lost in a restore from two backups. The time therefore rises with each deletion, by at least 1 ms.

**Cost.** Up to about 1 MB per partition, and 8 bytes for each returned truck, by the layout. A backup no longer recovers the values of an incomplete truck in the cluster that deleted them, or in one restored from it, as for a removed truck. Version 0.5.0 does not know the new key, so it cannot import a line that has it.

**Still open.** The old behaviour remains in three cases:

- The truck had not returned when the newer backup was taken, and was never removed. It then has no line.
- A directory keeps the last 24,000 times.
- The older backup is imported before the newer one. The newer line would have to delete values, and cannot tell those that its cluster deleted from those that it never had. That was not tried.

**Tried and failed** for the first two, in one simulated partition that deleted the truck and then 100,000 stray ids. The present code ends with 1.2 MB.

| attempt | the old line | why not |
| --- | --- | --- |
| One bound for all evicted times, as format 5 had for removals | superseded | It lost a truck: the backup's price of another id, which the cluster had never deleted, was superseded too, so live updates did not complete that truck. |
| Beyond the table, keep a row without values | superseded | 12.3 MB for good, and 76,001 lines without a value in every export. |
| Keep such a row for every deleted truck, which also gives it a line | superseded | 15.2 MB for good, and 100,001 such lines. |

The validator refused those lines as empty updates. It could accept them, but they are not the updates that readers of an export expect. And the rows count against the limit of new trucks, so one flood of stray ids would refuse new trucks for good, where it now does so until the tombstones expire.

**Tests.** In `OldBackupTest`, those with `DeletedIncompleteTruck` or `DeletedValues` in their names. One for each open case is expected to fail.
