# On slow disks, a gateway discarded a result that was about to arrive

**Found by** `HandoffAvailabilityTest`, after an unrelated change had shifted its random draws. It failed in 4 of 100 seeds before that change.

**How it showed.** With syncs of 1.1 s on all nodes, an update that waited behind another entry got `UNAVAILABLE`, although it committed within its 5 s.

**Cause.** `BatchStream` cancelled its call after 3 s without a reply. The resent batch is a new log entry, whose commit took longer than the remaining 2 s.

**Fix.** The batch is still resent after 3 s, but the old call stays open for 2 s more, and its result counts.

The test was first changed to allow a second attempt. That is undone.

**Cost.** One more open call per node for 2 s after a timeout.

**Test.** `HandoffAvailabilityTest.handoffEndsAlthoughEveryCommitTakesOverOneSecond`, as it was. Its update passes in all of the first 40 seeds. In 2 of them its final read exceeds the 4 s of a read, which was not traced further.
