# A backup that is older than the tombstones undoes removals

Open.

**Found by.** An independent tester, a model.

**How it showed.** A backup was imported after 50 hours. It restored 20 trucks that had been removed since. Its tombstones also removed 20 trucks that partial updates had created since.

**Cause.** A deleted tombstone leaves no time, and a truck from partial updates has no full update that outranks an old removal.

**Options.** None was built.

| option | why not |
| --- | --- |
| Keep the newest time of any deleted tombstone, and refuse older creations | It cannot tell a removed truck from a lost one, so a restore after a disk loss, or any file of old positions, would lose trucks. |
| Count the completion of a truck as a full update | The result would depend on the order of arrival. |
| Never delete a tombstone | Exact, but memory grows with every id ever used. |

**Test.** `OldBackupTest.removalHoldsAfterItsTombstoneHasExpired` is expected to fail.
