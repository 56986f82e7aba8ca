# A repair copied another cluster's feed blocks

**Found by** an independent tester, a model.

**How it showed.** Two nodes held a feed file of another cluster at the upgrade from 0.4.0. One deleted it, copied its blocks back from the other, and served them as a leader.

**Cause.** A replica checks its files against its applied sequence. One that has applied nothing cannot, but answers repair reads, and the requester trusted them.

**Fix.** `FeedRepair` skips a page whose sequences are of another log than the requester's. Refusing reads at the source would have hidden the history of a replica that has lost its log.

**Cost.** One comparison per page. The limits of [foreign data](foreign-data.md) remain.

**Test.** `ChangeFeedTest.repairCopiesNoBlockOfAnotherLog`.
