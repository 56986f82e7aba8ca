# K14: reads of the feed delay other clients

**Admitted by** the repository: answers were [10 s late while the fleet and the feeds were read](../independent-check.md#on-separate-machines). An independent tester, a model, also found that 256 feed readers delay acknowledgements by 2 to 5 s on 3 CPUs.

**Cause.** Every feed read started at once. A page takes tens of milliseconds to decode and encode, on virtual threads, which are not preempted. An update waited behind all of them, at each of its steps.

**Fix.** `PageReadQueue` admits one page of a feed or an export per two cores, fairly among clients, until the page is encoded. [Only pages with changes](leaderless-feeds-block-healthy-feeds.md) enter it.

| rejected | reason |
| --- | --- |
| The rate budget of one-shot queries | It allows 6,250 detailed members per core and second, so one consumer could not follow the full load. |
| A plain semaphore | Reads of a partition without replicas take 3 s or more, and would stop all other feeds. A read therefore stops counting while it has waited over 100 ms for its replica. |
| Holding the share until the client has read the page | A client that does not read would stop all feeds. `ResponseBudget` bounds those bytes. |

**Result.** Three nodes with 1 GB heaps and the clients shared 4 vCPUs of a busy machine. 256 HTTP readers asked for full pages for 15 s, beside one writer. One run each:

| | acknowledgements | slowest | pages served | refused |
| --- | --- | --- | --- | --- |
| before | 2 | 16.1 s | 413 | 0 |
| after | 94 | 0.40 s | 183 | 631 |

Another tester, a model, found that such reads also exhaust a heap of 512 MB, with 3,000 readers or with 400 in 8 rounds. With the fix, the node survived both.

**Cost.** Fewer pages per second on a small machine, and refusals after a wait of 5 s. With a round trip of R between nodes, each admitted share serves at most one page per R, or per 100 ms.

**Not explained.** The lags of 2 to 4 s on six machines without such reads. Those runs were not repeated.

**Tests.** `FeedReadBudgetTest`, and `PageReadQueueTest` on virtual time.
