# K14: reads of the feed delay other clients

**Admitted by** the repository: answers were [10 s late while the fleet and the feeds were read](independent-check.md#on-separate-machines). An independent tester, a model, also found that 256 feed readers delay acknowledgements by 2 to 5 s on 3 CPUs.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Reads of the feed have no budget, and are encoded on the threads that also decode updates. The lags of 2 to 4 s without such reads are not explained.

**Test.** `FeedReadBudgetTest.gatewayBoundsTheConcurrentFeedReadsOfOneClient`, expected to fail, shows the missing limit, but not the delay.
