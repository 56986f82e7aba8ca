# Standing queries with details ended a node when trucks moved

Found by an independent tester, a model: 500 queries with 5,000 members each, all of which moved.

**Cause.** A zone encodes all deltas of a cut before it sends one, and its count of pending changes ignored details. Here they took about 750 MB, before the copy in the log.

**Fix.** `DetailBudget` charges deltas with details while they are encoded. Beyond a 32nd of the heap, a delta is discarded and its query closed. The gateway learns
that in a frame at the previous cut, because a frame's cut holds for every open query. It opens the query again, and its window paces the resets.

**Not built.** Counting the bytes in the zone's usage would fail the whole zone, with its light clients.

**Cost.** Such a query gets a reset in place of a delta: 480 of the 500 in that case. One answer with details of over an eighth of the heap, or 256 MB, is refused.

**Tests.** `DetailBudgetTest` and `WatchResumeTest.reopensAQueryThatItsZoneDropsForLackOfMemory`.
