# A writer could choose two states of a truck with one digest (K25)

**Found by** a model that checked the failure model's chance of 1 in 2^64. The digest was an unkeyed chain of bijections, so one word of a record can cancel the change of another. A zone that changed its source between the two states kept the old one.

**Fix.** A zone that starts in cluster version 8 uses SipHash-1-3, with a key that follows from the cluster's id. That id is random, and no client learns it. The inventory carries the key. So a partition no longer stores digests, and computes those that an inventory asks for.

| option | verdict |
| --- | --- |
| A stronger hash without a key | A writer chooses both states, so 2^32 attempts find a collision. |
| One key for the cluster, with stored digests on both sides | Zones and partitions would disagree after an upgrade, and each failover would send all candidates. |
| The key in the inventory | Chosen. Zones of both versions can use one partition. |

**Cost.** The CPU time of one digest, in three alternating runs on a shared machine:

| fixes | old | new |
| --- | --- | --- |
| 1 | 20 to 21 ns | 38 to 49 ns |
| 8 | 71 to 72 ns | 84 to 86 ns |
| 32 | 247 to 249 ns | 155 to 223 ns |

A zone pays that for each change that it receives. A partition saves the old digest for each update, and 8 bytes per row. At a failover it computes a digest for each entry of each inventory, instead of for each row. With `bench/engine/run --scale 0.04 --partitions 4 --zones 9 --leader-changes 4`, on a saturated machine, the partitions took 0.67, 1.48 and 0.66 s before, and 0.84, 0.99 and 0.71 s now. They sent the same 96,983 bytes.

**Not covered.** A zone that started before `upgrade finalize` keeps the old digest until it is loaded again. The chance of an accidental collision remains.

**Test.** `CandidateStreamTest.keyedInventorySendsOnlyAChangedTruckEvenIfItsWriterChoseACollision`, which also shows the collision without a key.
