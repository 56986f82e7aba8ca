# A new shard follows its sibling for ever

**Found by** an independent tester, a model. With 800 queries at one depot, dividing the zone into shards made up to half of them stale for 9 to 29 s.

**Cause.** A new shard follows its sibling's log. It evaluated all the sibling's queries at every cut, because they share a tile, and so [fell behind](stalled-queries.md).
It also followed for as long as the sibling had clients, which never ends on the node of the sibling's standby.

**Fix.** A shard opens none of its sibling's logged queries. It logs a query from its deferred opening on, as any zone does. A zone follows another zone's log for at most 5 s after the map has changed.

**Result.** The tester's script on 5 shared vCPUs, one run each: a shard followed for 8 s instead of 27 s, and the longest time without a fresh frame was 10.2 s instead of 18.7 s.

**Open.** Answers are still late during that division. It was not profiled. One known cause is that [a successor subscribes only after its queries have moved](hotspot-lags.md#open).

**Cost.** A query that moves to a new shard needs a second opening to resume.

**Test.** `SlowZoneTest.newShardStopsFollowingASiblingThatKeepsItsClients`.
