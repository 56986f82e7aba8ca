# A second sync was trusted after a failed one (B4)

**Found by** a model that read the code. `PageCacheDisk` models Linux: a failed sync marks the pages clean, and they read as zeros after an eviction. Three tests with it and two of snapshots failed before the fix.

| place | what happened | fix |
| --- | --- | --- |
| The log, after a restart | The last frame was only in the page cache. The new process synced it again, counted it as durable, and lost it at the next power loss. | Recovery writes the last frame again. No earlier one can be unsynced. |
| The feed, after a restart | The replay found equal blocks and skipped them. A snapshot then deleted their entries. | A file in which the replay finds blocks is written again, once, before the next snapshot. |
| The feed, after a failed sync | The retry rewrote what it read from the file, which is zeros after an eviction. | The retry indexes what it read, and fails while changes are missing. The log keeps them until another replica or a restart restores them. |
| A snapshot's read | `Files.exists` is false after any error, so the replica started without its snapshot. | Only a missing file of a group without a known snapshot is an absence. |
| The log's segment list, the feed's marker | The same use of `Files.exists` | Both use what they have already read. |
| A new directory | After a failed sync of its parent, the retry found it and skipped the sync. | The failed attempt deletes it. Not tested: the model has no directories. |

**Ruled out.** The log's writer rewrites the whole frame at each attempt. A snapshot and `AtomicFiles.replaceContent` start again with a new or truncated file.

**Not covered.** A second sync of a directory is still trusted: there is no way to dirty its entries again, and ext4 and XFS stop writing after a failed journal commit.
Blocks that an earlier process copied from another replica are not written again. If they are lost, the background verification copies them again.

**Cost.** A start writes one frame again, and per partition the feed files since its last snapshot. `replayKeepsIntactFilesAndWritesOnlyWhatTheyLack` forbade that, and now allows each entry once.
