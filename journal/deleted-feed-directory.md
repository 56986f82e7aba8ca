# A deleted feed directory stopped the replica until a restart

**Found by** an independent tester, a model.

**How it showed.** After `rm -r feed/0` on a running single node, no change and no snapshot was stored. With 8 MiB of changes queued, all writes got `RESOURCE_EXHAUSTED` until a restart.

**Cause.** Only the opening of a feed created its directory.

**Fix.** Before each new segment, for a write or a repair, `ChangeFeed` creates a missing directory and its format marker again, and logs a warning. It does not create a missing `data_dir`.
On real processes, writes went on with one node and with three. With three, the feed was complete.

**Cost.** One file lookup per segment. A deleted directory now has the same effect as the deletion of its files: without another replica, their changes are gone, and a reader gets `OUT_OF_RANGE`.
Before, the failure also blocked snapshots, so the restart replayed those of the deleted changes that were still in the log. Trucks are not affected.

**Test.** `writeCreatesADeletedDirectoryAgain` and `repairCreatesADeletedDirectoryAgain` in `ChangeFeedTest` fail without the fix.
