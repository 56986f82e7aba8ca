# A backup that was older than the tombstones undid removals

**Found by.** An independent tester, a model.

**How it showed.** A backup was imported after 50 hours. It restored 20 trucks that had been removed since. Its tombstones also removed 20 trucks that partial updates had created since.

**Cause.** A deleted tombstone left no time, and a truck from partial updates has no full update that outranks an old removal.

**Fix.** The directory keeps the hash and the newest time of each deleted tombstone (`ExpiredRemovals`), and its grants carry that time. The truck's next row starts with it as an expired removal, which supersedes older updates but needs no full update. It is the tombstone's newest time and not the removal's, because an exported tombstone can hold all four required fields. Beyond 24,000 per directory the oldest are evicted into one bound, and an exported line up to that bound is refused instead of guessed at. An empty cluster has neither, so it restores any backup.

| considered, not built | why not |
| --- | --- |
| Only the bound | It cannot tell a removed truck from a lost one, so a restore after a disk loss would be refused for every idle truck. |
| Count the completion of a truck as a full update | The result would depend on the order of arrival. |
| Never delete a tombstone | Memory grows with every id ever used, and partial updates could never use an id again. |

**Cost.** At most 512 KiB of heap and 340 KB of snapshot per partition, by the layout. An update that is older than a removal now loses however late it is.

**Limits.** Tombstones that an earlier version deleted left no time. An export has no ids for the hashes, so a cluster that was restored from it does not know the expired removals of absent trucks, and an even older backup restores those.

**Tests.** `OldBackupTest`. The model of `FleetSimulationTest` now remembers an expired removal, where it forgot it before.
