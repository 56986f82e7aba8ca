# A start without one file made the loss permanent

**Found by** an independent tester, a model.

**How it showed.** A cluster of one started once without a snapshot file. The partition was fenced, and `status` advised to restore the files. With the file back it stayed fenced, and after a forced recovery 600 of 2,600
acknowledged trucks were missing or older.

**Causes.**

1. Entries that do not link are dropped in memory, so the group seemed to need no segment, and compaction deleted the only copy of its log.
2. Every start wrote the flag `damaged` into the new segment, and only a catch-up cleared it. So a restored file ended nothing, even if no segment had been deleted.

**Fix.** No segment is deleted while a group is damaged and has not continued. The segments then keep the evidence, so the flag is written only before the group's next entry, and compaction waits until it is synced.

Copying the unlinked entries forward would bound the log. It was rejected: a crash during the copy can leave an entry of an earlier term as the last record, which truncates later ones.

**Cost.** While a damaged group waits, the node's log grows by all that its other groups write. A disk that fills is reported as such. The format is unchanged.

**Tests.** `LogRecoveryTest.entriesBehindAMissingSnapshotAreKeptUntilTheGroupContinuesWithoutThem` and `segmentThatIsBackEndsTheDamage`.
