# N6: a full disk left a permanent gap in the feed

Found by an independent tester, a model. After a shared file system was full for 3 s, acknowledged updates were in no page.

## Cause

`flushEntries` discarded its entries after an `IOException`. `syncEntries` only logged a failure, so the next snapshot removed the entries from the log too.
The simulation missed it because the feed did not write through the simulated disk.

## Fix

- Entries stay queued until they are written, and reads are served from the queue meanwhile.
- No snapshot, the replica's own or the leader's, is stored unless the feed was synced first.
- With 8 MiB of unwritable changes the replica is silent in its group, as with an unwritable log. That bounds the queue.
- The feed uses the same `Disk` as the log, so the simulation's full disk reaches it.

Reading the same code showed four more faults of the kind:

- A file counted as synced before its sync had ended, so a snapshot could overtake a repair's sync.
- A failed sync was never repeated. The file is now written again first, because Linux marks its pages clean.
- A read error, such as a lack of file descriptors, gave `OUT_OF_RANGE`. It gives `UNAVAILABLE`.
- A block that was corrupted while the node ran still counted as a copy. The read that finds it now starts a repair. A block that nobody reads is verified at the next start only.

An independent tester, a model, read the first version and saw that a failed deletion of an expired file would block all writes. It is now only logged.

## Cost

A node whose feed cannot be written keeps its log, and leaves a group's majority once that queue is full. A cluster of one then refuses writes.

## Tests

`FeedRetentionTest.logKeepsTheEntriesThatNoFeedCouldWrite`, `DiskFaultTest.leaderThatCannotStoreItsHistoryIsReplacedAndAppliesNothing`, and in `ChangeFeedTest` the
tests of a full disk, a failed sync, a corrupted block and an unreadable file.
