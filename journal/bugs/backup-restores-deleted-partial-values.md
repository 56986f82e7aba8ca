# A backup restores replaced values of a deleted incomplete truck

The bug is open. A fix was on the main branch and was undone before any release, because it lost data.

**Found by** a reviewer, a model, as a lead. An independent tester, also a model, showed it on a real node.

**How it shows.** A backup has only `available: false` of one truck, and only a price of another. Updates replace both values, and both trucks are deleted as incomplete. After they are created again, the import makes the first unavailable, and completes the second with the old price.

**Cause.** A directory remembers removals, but no time of a truck that was never removed. A late plain update with the old price has the same effect.

## Tried and failed

Each attempt dropped values of a backup that no update had replaced. That is worse than the bug: it hits the restore of a lost cluster, and a second import does not help.

1. **The newest time of a deleted row, as an expired removal.** An empty cluster takes a truck's positions and deletes them a day later, and then the backup's complete truck is superseded.
2. **That time, only against lines of incomplete trucks** (cb698df5 and d74c9d4b). The directory kept it for the last 24,000 trucks, about 1 MB. Grants brought it to the truck's next row, in 8 bytes, and exports had it as `field_times_ms.deleted_values`. It fixed the case above. But another tester, a model, restored a backup of two incomplete trucks into an empty cluster that had deleted one position of each. The import exited with 0 and dropped both lines: one truck was never completed, and a booked one was in the answer.
3. **That time with the mask of the deleted fields, superseding only those.** A prototype, with the union of the masks over repeated deletions, passed the second tester's case and the tests of attempt 2. But a field in the mask need not have replaced the backup's value. The backup has a price of time 10, and the cluster deletes a late price of time 5 and a position of time 900, together or in two deletions. Both cases lost the backup's price.

Attempt 2 also left the bug in three cases: beyond its 24,000 trucks, in a cluster restored from a backup from before the truck returned, and if the older backup is imported before the newer one. These extensions for the first two ran in one simulated partition that deleted the truck and then 100,000 stray ids. Attempt 2 alone ended with 1.2 MB.

| attempt | the old line | why not |
| --- | --- | --- |
| One bound for all evicted times, as format 5 had for removals | superseded | It lost a truck: the backup's price of another id, which the cluster had never deleted, was superseded too, so live updates did not complete that truck. |
| Beyond the table, keep a row without values | superseded | 12.3 MB for good, and 76,001 lines without a value in every export. |
| Keep such a row for every deleted truck, which also gives it a line | superseded | 15.2 MB for good, and 100,001 such lines. |

The validator refused those lines as empty updates. It could accept them, but they are not the updates that readers of an export expect. And the rows count against the limit of new trucks, so one flood of stray ids would refuse new trucks for good, where it now does so until the tombstones expire.

## Considered, not built

| design | why not |
| --- | --- |
| The mask with the oldest time of its fields | With right clocks it drops only replaced values. But one old field lets the replaced values of the others return, and a deleted time from a wrong clock would supersede right values. |
| The time of each deleted field | With right clocks it is exact. It needs six times in the directory, the grant, the row and the export, and a correction of wrong times for each. There was no time left to build that and have it tested. The three cases above would remain. |

**Cost.** None: the rules are those from before the attempts.

**Tests.** In `OldBackupTest`, `replacedValueOfADeletedIncompleteTruckCompletesNoTruck` is expected to fail. One guard fails under each attempt:

| attempt | guard |
| --- | --- |
| 1 | `lostTruckIsRestoredAlthoughItsNewerPartialValuesWereDeleted` |
| 2 | `lostIncompleteTruckIsRestoredAlthoughItsNewerPositionWasDeleted` |
| 3 | `lostIncompleteTruckIsRestoredAlthoughAnOlderPriceWasDeletedToo` |
