# A new shard follows its sibling for ever

**Found by** an independent tester, a model. With 800 queries at one depot, dividing the zone into shards made up to half of them stale for 9 to 29 s.

**Cause.** A new shard follows its sibling's log. It evaluated all the sibling's queries at every cut, because they share a tile, and so [fell behind](k16-stalled-queries.md).
It also followed for as long as the sibling had clients, which never ends on the node of the sibling's standby.

**Fix.** A shard opens none of its sibling's logged queries. It logs a query from its deferred opening on, as any zone does. A zone follows another zone's log for at most 5 s after the map has changed.

**Cost.** A query that moves to a new shard needs a second opening to resume.

**Test.** `SlowZoneTest.newShardStopsFollowingASiblingThatKeepsItsClients`.
