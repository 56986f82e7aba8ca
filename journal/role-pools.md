# Role pools

## Problem

With default roles every node held replicas and zones, and the US had a zone per coordinator. Messages grew with the square of the
node count, and larger clusters held their load only with roles assigned by hand ([scale-out.md](scale-out.md), item 8).

## Decision

| option | verdict |
| --- | --- |
| Pack by measured CPU time | Not built. A cold JVM is busy whatever its load, so a start would spread the work and add pairs. |
| A pool per role, sized by the partition and zone counts | Chosen. The cores per partition and zone are estimates from the runs on 24 × 2. |
| Forward clients from idle gateways | Not built. The status names the gateway pool, and the operator points clients at it. |

Zones are now divided across their longer side, because a 1:65 tile held 334,000 candidates at scale 10, and compact ones 150,000 to 280,000.
The gains of that and of the pools were not measured by themselves.

## Runs

`anticorrelated` at scale 1.0, on one-core VMs of 4 GB in three sites, with default roles, `-Dskyline.tickFactor=4`, and two drivers on the
gateway pool. Traffic passes through tunnels that use each machine's core.

| machines | partition, coordinator, gateway, spare | runs | result |
| --- | --- | --- | --- |
| 48 | 13, 20, 13, 2 | 2, on one cluster | About 78,000 updates of the initial fleet timed out in each. |
| 100 | 22, 30, 20, 28 | 1 | 94,505 timed out. |

During the second load on 48 machines, partition nodes were 83 to 100% busy, with 10 to 25% steal and only 39 to 46% in the JVM. Each sent 7,600 to
10,800 TCP segments a second, and about 2,200 when idle. The suspected cause is the router's early flush: every new truck is redirected, a redirect
flushes to all nodes after 1 ms, and each reply starts another flush.

**Failed:** sending redirects only at the tick among more than 8 partition nodes. In one run on 47 machines the initial fleet timed out again, so that
is not the whole cause. Its segments were not counted. The drivers keep 200,000 updates outstanding, and control redrew the regions during the first load; neither was isolated.

Longer ticks have since ended these timeouts: see [tick-schedule.md](tick-schedule.md).
