# Reads of leaderless partitions delayed the feeds of healthy ones

**Found by** an independent tester, a model, as a regression of [the queue of page reads](reads-delay-answers.md). With 2 of 5 nodes killed and four consumers polling all 40 feeds, reads of healthy partitions took 4 to 5 s or were refused.

**Cause.** A read held a slot of `PageReadQueue` from its first attempt to its last: 3 s without a leader. An empty page held one during its quorum round.

**Fix.** A read first sends a probe (`FeedRequest.probe`), outside the queue. It has the retries and the quorum round of a read, but returns no blocks. If it confirms an empty page or fails, that is the response. Otherwise the read enters the queue, and starts at the replica that answered the probe.

| rejected, not built | reason |
| --- | --- |
| Queueing only decoding and encoding | Each waiting read would hold a page of 512 KiB. |
| One started read per slow partition | 16 leaderless partitions would still fill the queue, and empty pages would still take turns. |

**Result.** 4 shared vCPUs of a very busy machine, one run each. The first two rows count reads of healthy partitions.

| | before | after |
| --- | --- | --- |
| 2 of 5 nodes killed | median 4.0 s, 74 of 462 refused | median 0.29 s, none of 989 refused |
| 3 new nodes, no fault | median 2.2 s | median 0.28 s, and 1.1 s in a run beside a build |
| Slowest acknowledgement beside 256, 3,000 and 3,000 readers of full pages | 0.58, 0.65, 0.59 s | 0.80, 0.80, 0.36 s |
| Pages served in those three bursts | 327, 186, 111 | 270, 196, 176 |

A heap of 512 MB still survives 3,000 readers, and 400 in 8 rounds.

**Cost.** One more round trip for a page with changes. As the first reads of a cold JVM, a burst of 3,000 got 18 and 57 pages, against 218 before.

**Slow replicas.** A page with changes keeps its slot through its retries, for up to 23 s if its replica is on a slow link or fails after the probe. 16 of those filled the queue.
A node now starts no page while it has as many unread ones as slots are free, and exports count as one node. Of 16 slots, the first slow node gets at most 8, the second 4, and so on.
A client's pages from other nodes pass its waiting ones. This was shown on virtual time only.

It costs a single slow node half of its concurrent reads. Five or more slow nodes can still fill 16 slots.

**Tests.** `FeedIsolationTest` and `PageReadQueueTest`, on virtual time.
