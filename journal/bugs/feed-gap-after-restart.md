# N5: a clean restart deleted changes from the feed

Found by an independent tester, a model. After all nodes restarted, 680,000 of 1,000,000 recent changes were in no feed.

## Cause

The replay of the log deleted all feed files above the snapshot, and then produced entries faster than the writer's thread took them. `addEntry` dropped what exceeded
200,000 rows, on the assumption that another replica had it. All replicas did the same.

## Fix

- No entry is dropped. Above 8 MiB of queued changes, the group's thread writes the queue itself.
- The replay compares its entries with the stored blocks, and writes only those that are missing. It deletes later files only where a block differs, which means that the log has lost that history.

Skipping replayed entries by sequence alone was rejected: after a lossy recovery the files could hold other changes under the same sequences.

## Cost

A replay reads the feed above the snapshot once instead of writing it. In a burst of over 8 MiB of changes per partition in 200 ms, the Raft thread waits for an unsynced write. Not measured.

## Tests

`ChangeFeedTest.fullQueueIsWrittenByItsProducer`, `replayKeepsIntactFilesAndWritesOnlyWhatTheyLack` and `replayOfAnotherHistoryReplacesTheFiles`.
