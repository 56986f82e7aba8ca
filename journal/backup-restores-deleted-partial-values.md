# A backup restores a replaced value of a deleted incomplete truck

**Found by** a reviewer, a model, as a lead. Another model reproduced it on a partition's state, not on real processes, because it takes a day.

**How it shows.** A truck has only a price of 2 when a backup is taken. An update replaces it with 3, and the truck is deleted as incomplete. The import restores the 2, and partial updates then complete the truck with it.

**Cause.** A directory remembers removals, but no time of a truck that was never removed. A late plain update with the old price has the same effect.

**Tried and failed.** The directory recorded the newest time of every deleted row as an expired removal. The price stayed away, but a truck was lost: an empty cluster takes a truck's positions and deletes them a day later, and then the backup's complete truck is superseded. `OldBackupTest.lostTruckIsRestoredAlthoughItsNewerPartialValuesWereDeleted` failed, and stays as a guard.

| considered, not built | why not |
| --- | --- |
| Apply that time only to lines of incomplete trucks | It also drops a price that was never replaced, if a newer position followed it. Today a backup recovers that price. |
| Remember the time of each field | That would be exact. But a row has no time without a value, so it needs a new row layout, and export lines that are no updates. Memory would grow with every stray id. |

**Cost.** None: nothing changed.

**Test.** `OldBackupTest.replacedValueOfADeletedIncompleteTruckCompletesNoTruck` is expected to fail.
