# K18: answers are late after all nodes are back

**Admitted by** the repository: [3.5 to 13 s after a rejoin](../cold-gateways.md#what-is-left). [The fix of K10](hotspot-lags.md) may add about 2.5 s.
**Two defects are fixed. The time that zones need to load in a new JVM is not.**

## Ready before the zones had loaded

A zone started at its first query, and a gateway's readiness counted only its own stale queries. Behind a load balancer no query arrives before the gateway is ready.
All nodes were then ready with no zone loaded, and every answer waited for the whole load. A node without a gateway never waited.

**Fix.** The cluster state lists the zones that have been loaded. After its rejoin, a coordinator loads those that are its own, and is ready when they are live and keep up, or after 30 s.
It skips a zone that a fallback serves, since returning queries need the fallback's log. Loading every assigned zone was rejected: a change of a loaded zone needs a warm-up, which would slow a first import.

**Cost.** A later readiness, one state version per planning round in which a zone is first used, and zones that nobody uses any more are loaded again. Zones for one equipment type still load at their first query.

## Loads of no use after a network partition

An isolated gateway falls back to its own coordinator for every zone. That subscribed to them all, loaded them after the repair, and dropped them 1 to 6 s later, because the queries had returned to their owners.
This showed in a simulation's log, in the search for repeated work for [K21](slow-failover.md). It fits the takeovers "after the repair" [on six machines](../independent-check.md#on-separate-machines), but was not run there.

**Fix.** A fallback does not load from the partitions while it reaches no other partition node, and for 1.5 s afterwards.

**Left.** It still takes over the zones of which it has standbys. In several simulated runs, it also began to follow a healthy owner's zone 1 to 3 s after the repair, and dropped it again. The cause of that was not traced.

## Tests

All are in `RecoveryFreshnessTest`: `answersAreFreshOnceAllNodesAreReadyIfClientsConnectOnlyThen`, `nodesBecomeReadyIfTheirZonesNeverLoad` and `isolatedNodeLoadsNoFallbackZoneFromThePartitions`.

`answersAreFreshAfterARejoinWithColdLoads` is still expected to fail. It injects the measured 5.5 s into each load, and counts from the replicas' rejoin, as `rejoin_freshness` does.
Delaying the rejoin would pass it, but make no answer earlier. Only a faster load would.

A failed attempt at a test restarted simulated nodes at a fortieth of their speed. Answers were then 1.8 to 3.7 s old, but about as old 25 s later, so that showed slow nodes and not the rejoin.
