# K16: some queries did not advance for 226 s

**Admitted by** the repository: [one run of `hotspot`](../hot-zones.md#a-stall-that-is-not-explained), whose logs were not kept.

**One way to starve was found by reading the code, and is fixed. That it caused that run is not shown,** but it fits: the stall began when control divides the port's zone, on a contended host, and the median stayed low.

## Cause

The successor of a divided or moved zone follows its predecessor's log, and evaluates every cut of it. A live zone merges its backlog into one cut, but a follower cannot. It also ran on one
thread, although the zone was divided because it needs more. A follower that is slower than the log falls behind geometrically, and each step opens more logged queries.
It had reported itself ready with its first cut, so queries moved to it, and waited until it had replayed everything. The predecessor and all other zones went on.

## Fix

- A follower whose step took over 700 ms, and whose backlog has not shrunk by a fifth, stops following and subscribes to the partitions. Queries that move to it may then be reset.
- A zone is ready only after a tick of under 300 ms, or after it has been live for 4 s.
- A zone shares its batches between threads until it has been live for 4 s.

The first version discarded such a successor as superseded when the map changed, and followed again. Its test missed that, because no time passed between its checks. The zone is now kept until it has had a client.

Merging the log's entries was rejected without a run: a batch must not reuse a slot for another id, and consecutive entries do.

Read without a find: the holds and deferrals of a relocation, the window of openings, chains of refetches, and the rotation of openings among gateways. Each has a bound.

**Cost.** A follower that leaves the log resets the queries that move to it. A move can take up to 4 s longer, and a new zone uses several threads meanwhile. None of that was measured apart.

**Tests.** `SlowZoneTest.queriesDoNotStarveOnASuccessorThatIsSlowerThanTheLog` and `successorIsReadyOnlyWhenItHasCaughtUp`, on virtual time.
