# A corrupt snapshot made a sole replica discard a complete log

**Found by** an independent tester, a model.

**How it showed.** One bit of a snapshot was flipped in a cluster of one whose log still began at index 1. After the advised forced recovery, none of about 86,000 trucks remained. Deleting the file instead kept all.

**Cause.** The replay skipped the entries that the snapshot's header claimed to cover, and discarding the snapshot dropped every entry, also of a log that did not depend on it.

**Fix.** The start verifies each snapshot before the replay, and a corrupt one covers nothing. A log that starts at index 1 is kept. The group still counts as damaged, because the snapshot may have held later entries than the log.

The first verification missed bytes after the last chunk and a wrong group id. A second tester, also a model, padded the file with zeros and lost all trucks again. The verification and the read now share `readChunks`.

**Cost.** Each snapshot is read twice at a start.

**Tests.** `SnapshotFilesTest.fileWithACorruptChunkCoversNoEntryAtTheStart` and `paddedOrRenamedFileCoversNoEntryAtTheStart`, `LogRecoveryTest.corruptSnapshotDiscardsNoLogThatStartsAtTheFirstEntry`.
