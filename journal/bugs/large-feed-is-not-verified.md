# Blocks of a large feed expired before their verification (K14)

**Found by** a model that checked the limit in [unread-corrupt-feed-block.md](unread-corrupt-feed-block.md).

**Cause.** The scrubber read a constant 5 MB per second, so a cycle over more than 3 GB outlasted the default retention.

**Fix.** Each cycle chooses a step with which it takes a quarter of the files' lifetime, and at least the old one.

**Cost.** Above 0.8 GB of feed per node, with the default retention, it reads four times the feed's write rate. By calculation that is 15 MB per second for the 2.4 GB of the full load, instead of 5. It is off the write path, and was not timed.

**Not covered.** The loss of all three disks before a replica has copied the feed.

**Test.** `ChangeFeedTest.scrubberFindsTheLastBlockOfALargeFeedWithinItsRetention`.
