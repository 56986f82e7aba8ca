# Compaction deleted a segment with acknowledged entries (C4)

**Found by** an independent tester, a model. A node was killed while it repaired a corrupt snapshot. After its restart it deleted a segment whose entries no snapshot covered, and compaction then stopped.

**Cause.** The repair stored a prefix of the entries a second time. The replay gave those their later addresses, and took the rest from the old segment. Compaction looks only at the first entry's address.

**Fix.** An entry that is stored twice keeps its first record, so addresses rise with indices.

**Rejected.** Comparing the lowest address of all entries. It lets compaction delete the first copy of the prefix. A replay then meets the rest before the prefix, cannot link it, and drops it.

**The same kind.** A segment could be deleted before the entries and the record that end a damage were synced. A failed deletion of a segment was not repeated, so the next start took the gap for corruption. Both are fixed, without a test.

**Cost.** After a restart between a relocation and the deletion of its segment, the entries are copied again.

**Test.** `LogRecoveryTest.compactionKeepsTheEntriesThatFollowAnInterruptedRepair`.
