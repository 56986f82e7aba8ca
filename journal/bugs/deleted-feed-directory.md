# Open: a deleted feed directory stops the replica until a restart

**Found by** an independent tester, a model.

**How it showed.** After `rm -r feed/0` on a running single node, no change and no snapshot was stored. With 8 MiB of changes queued, all writes got `RESOURCE_EXHAUSTED`, and `status` advised a restart. That repaired it, and nothing was lost.

**Cause.** Only the opening of a feed creates its directory.

**Tried and undone.** `ChangeFeed` created a missing directory before each new segment. Writes went on, and with three nodes the feed was complete. But on a single node the deleted changes were then gone,
because snapshots resumed and compacted the log. Without the change, the restart replays those that are still in the log. A loss is worse than the outage. A right fix would replay the log into the new directory, as a start does.

**Cost.** None; no code changed.

**Test.** `ChangeFeedTest.writeSucceedsAfterTheDirectoryWasDeleted` is expected to fail.
