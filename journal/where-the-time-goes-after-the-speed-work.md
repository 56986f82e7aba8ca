# Where the time goes after the speed work

**The main job is still not held, and the rate fell:** 683,000 of 1,000,000 updates/s were acknowledged, against 729,000 in [the last table](where-the-time-goes-after-the-redesign.md). Every query was late.
**The limit has moved from the zones to the write path.** All zones kept both evaluators, no writer waited for admission, and the freshness p99 was 0.75 s. But a request took 438 ms, and the drivers' updates queued before they reached a gateway.

## The question for several machines

This was written before the machines were borrowed. In [the last table](where-the-time-goes-after-the-redesign.md), zones were too large to spread, control moved them once a second, and the slowest held back all writers.
Since then, control sizes and places evaluators by their CPU time, admission limits each partition on its own, and the zones are cheaper. One machine takes 174,000 updates/s, and its three nodes share their CPUs, so it cannot show whether 33 coordinators are loaded evenly.

**Which rate does `realtime` at scale 1.0 hold now in three sites, what do 30 ms between them cost, and which limit breaks first?**

The cluster has the last run's size: 18 gateways, 9 partition nodes, 33 coordinators, 14 drivers and a verifier, with 8 cores each.

## The run

The build is 61abcc5e, with default settings except for the roles, the sites and 54 partitions. The machines were AMD EPYC virtual machines of 8 vCPUs on shared hosts, behind a network tunnel.
75 were held for 10 minutes, which is 99 core-hours. A third of that was spent after the load, waiting for the verifier. The load is `realtime` at scale 1.0 with seed 4202, raised in steps of 20 s and then measured for 25 s.
It is a single run, and its [whole report](where-the-time-goes-after-the-speed-work/run-i.md) lacks the verifier, which was stopped after 41 of 60 answers. None of those was wrong.

The sites had no delay between them, except for 30 ms from second 45 to 67. Each row has the medians of the drivers' percentiles in intervals of 5 s, and the highest maximum.

| offered/s | seconds | acknowledged/s | end to end p50, ms | p99, ms | maximum, s | run G: p50 / p99 / maximum, s |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | 10 to 20 | 250,000 | 199 to 211 | 1,126 to 2,121 | 5.7 | 0.22 / 0.45 / 7.2 |
| 500,000 | 30 to 45 | 505,000 | 232 to 283 | 454 to 999 | 4.2 | 0.27 / 0.58 / 17 |
| 500,000, sites 30 ms apart | 50 to 60 | 497,000 | 527 to 575 | 1,017 to 1,308 | 5.3 | |
| 750,000 | 70 to 80 | 611,000 | 639 to 657 | 1,617 to 3,663 | 18 | 587,000/s |
| 1,000,000, all drivers merged | 100 to 125 | **683,000** | 12,280 | 33,407 | 35 | 729,000/s; 14 / 38 / 40 |

The servers took 178 cores, as in run G. 4 queries were reset, against 41,000. Clients got 0.72 GB/s. Loading the fleet took 20 s, and the regions were even after 31 s instead of 71.

## 1. The time, beside the limit

| | measured | limit | how the limit is counted |
| --- | --- | --- | --- |
| one update at 500,000/s | p50 about 250 ms | 6.9 ms | Seven hops at half of the round trip of 1.9 ms, and one synchronized write |
| 30 ms between the sites | 290 ms more at the median | 30 to 60 ms | A commit, and a hop each to the leader and to the evaluator |
| rate | 683,000/s | about 1,500,000/s for the zones | Coordinators took 68, 95 and 115 cores at 250,000, 500,000 and 680,000/s: 41 cores and 110 µs per update with both evaluators, where run G took 150 µs. They have 211 cores, after 20% for steal and the tunnel. |

By that fit the full rate needs 151 cores for the coordinators, and about 225 in all.

## 2. The phases at the full rate

In ms. The last three columns are over the means of the nodes, partitions or zones.

| phase | p50 / p99 | run G | over | median | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| in the driver, behind unacknowledged updates | **12,206 / 33,817** | 12,706 / 37,159 | | | | |
| admission | 1 / 6 | 4 / 1,797 | 18 gateways | 1 | 2 | 2 |
| write | **424 / 937** | 277 / 1,028 | 18 gateways | 428 | 526 | 545 |
| – of which: wait for the proposal | 23 / 68 | | 9 nodes | 27 | 32 | 32 |
| – of which: commit | 69 / 297 | 45 / 262 | 9 nodes | 76 | 146 | **146** |
| the partition's tick | 5 / 33 | 3 / 89 | 162 replicas | 6 | 11 | 23 |
| wait for the zone's tick | 48 / 176 | 74 / 986 | 132 evaluators | 55 | 57 | 89 |
| the zone's tick | 48 / 198 | 87 / 1,181 | 132 evaluators | 45 | 73 | 138 |
| wait for the write to the client | 8 / 127 | 39 / 4,923 | 18 gateways | 21 | 33 | 44 |
| end to end, as gateways see it | 532 / 985 | 773 / 7,258 | 18 gateways | 522 | 657 | 659 |

## 3. Computing, sending, disk and waiting

Percent of the machines' cores at the full rate.

| machines | computing | sending | other processes | disk and I/O wait | steal | idle |
| --- | --- | --- | --- | --- | --- | --- |
| drivers | 7.1 | 11.1 | 15.9 | 0 | 12.2 | **52.1** |
| gateways | 3.4 | 18.4 | 14.4 | 0 | 14.7 | **47.5** |
| partition nodes | 33.3 | 6.5 | 9.2 | 3.8 | 3.8 | **42.0** |
| coordinators | 40.3 | 3.4 | 5.6 | 0 | 6.1 | **44.3** |

Zones took 103 cores, partition engines 16, Raft and applying 6.2, and the gateways' event loops 22.

## 4. Why the last were last

| the last | cause | evidence |
| --- | --- | --- |
| writers | **Waiting, for a cause that is not established** | Each driver had its limit of 100,000 updates pending, which took 1 to 2 s to drain. Gateways held only about a fifth of them, in requests of about 1,400 updates. In one interval the drivers' rates ranged from 25,000 to 91,000/s. Two gateways had 4 of 8 cores stolen, and the client gives each gateway equally many requests, so those may hold the rest in their sockets. |
| a request | **Waiting for the slowest of 54 partitions** | A request has updates for every partition. Its mean was 438 ms, where the proposal and the commit took 113 ms, and 146 ms for the commit alone on the slowest node. The router also spaces a partition's batches by a third of its oldest one's age. How the other 300 ms divide was not measured. |
| commits | **One thread per node** | The busiest Raft thread took 0.82 of a core at 683,000/s, so 9 partition nodes would not reach the full rate. |
| single answers at 250,000/s | Not found | The freshness p99 reached 1.5 s for 5 s, while control was still moving single zones. Node 43, a coordinator, had 3 cores stolen. |

## What to change, in order

1. Time an update from the client's queue to the gateway's handler. Then let the client send to the gateways with the fewest pending updates, if that is the cause.
2. Use 15 partition nodes, as run F did, or apply the groups of a node on several threads.
3. Split the router's 300 ms into its waits. It also multiplies the sites' 30 ms by ten.
4. Find the late answers at a quarter of the load.
