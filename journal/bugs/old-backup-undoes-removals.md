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

## A restored cluster had forgotten them

The author of the fix, a model, listed this limit. An export had no ids for the hashes, so an even older backup restored those trucks in a cluster that was restored from it.

**Fix.** In format 5 a directory also keeps the id (`RemovalRecords`). The export lists it as a removal with `field_times_ms.expired_removal`, which any reader takes for an absent truck. Three details make that safe:

- A returning truck starts in its directory. The directory then knows by itself whether the truck has a row, so each id is in the export once and the counts are exact.
- The row that an import creates is already past its retention, so the next scan moves it into the table.
- These lines come last. In a cluster with fewer partitions, they could otherwise cause an eviction, whose bound would refuse the idle trucks of the same backup.

| considered, not built | why not |
| --- | --- |
| Lines with the hashes | They are no updates, so programs that read an export would break. |
| A plain removal line | It would remove a truck that live partial updates have created. |
| Keep the tombstone's row | About 130 bytes each, up to 125 MB for 40 partitions. |

**Cost.** Per expired removal, 1.5 times (id + 12 bytes) of heap, and a line in every backup. That is at most 0.7 MB per partition for ids of 8 bytes, and 2.8 MB for 64, by the layout. A returning truck takes one handoff. Version 0.4.0 refuses the new lines and imports the others.

**Limits.** No fix is possible for tombstones that earlier versions deleted: 0.3.0 kept nothing, and 0.4.0 only a hash.

## Removals beyond 24,000 per partition were in no backup

The author of the export, a model, listed this limit. An even older backup restored those trucks in a restored cluster, and the original refused the lines of lost trucks up to its bound.

**Cause.** Eviction. To tell n removed ids from lost ones takes memory that grows with n, so no bounded table is right.

**Fix.** Format 6 evicts nothing. Once the table is full, an expired tombstone becomes an overflow row with only the id, the removal's time and the fence. Rows already have chunked snapshots, captures without a copy, memory admission and an export. A mark in the row keeps the scan from proposing it again. A bound from an earlier eviction stays in force in its cluster.

| considered, not built | why not |
| --- | --- |
| Export the bound | It refuses every older line without a row, also that of an idle truck after an import that skipped lines. That trades a returning truck for a lost one. |
| A table without a limit | It is sorted and copied on the group's thread for each snapshot, in one chunk. |
| Evict when memory is short | The same wrong answer, at a moment that no operator chooses. |

**Cost.** Each removal beyond the table keeps about 130 bytes on every replica for good, by the layout, and counts against the limit of new trucks. With 40 partitions that starts at 960,000 removed ids. A cluster that uses new ids without end needs more memory in time, or a restore without those lines. Removals that earlier versions evicted are gone.
A model tester replaced 25,000 trucks every 50 hours on a node of 256 MB with 2 partitions. It refused new trucks after about 350,000 ids, where 0.5.0 took all 550,000.

**Tests.** `OldBackupTest` (`removalsBeyondTheTableHoldAndLoseNoTruckInAClusterThatWasRestoredSince` replaces the expected failure; the test of the bound now evicts under format 5; `removalThatFormatFiveEvictedHoldsInAClusterThatWasRestoredSince` is expected to fail), `FleetClientTest.exportListsEachExpiredRemovalOnce`, and `FleetSimulationTest`, which requires each removed truck once in every export. The model of `FleetSimulationTest` now remembers an expired removal, where it forgot it before.
