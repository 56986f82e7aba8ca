# Where the time goes after the redesign

[The first table](where-the-time-goes.md) found that admission, one slow machine and zones that never catch up kept the main job at 572,000 of 1,000,000 updates/s.
Admission, failover, routing, the partitions' pruning and the zones' ticks have all been replaced since.

**The main job is still not held.** 729,000 of 1,000,000 updates/s were acknowledged, and every query was late. 500,000/s had a typical p99 of 581 ms, where it was 6.2 s,
but single answers were up to 17 s late. The write path and the partitions are not the limit. **The zones are:** they need more CPU time than before, now that each runs twice,
and the slowest one holds back all writers while half of the coordinators' cores are idle.

## The question for several machines

This was written before the machines were borrowed. One machine holds at most a fifth of the main job. There, all nodes share their CPUs, so a second evaluator
cannot hide a slow machine, and no gateway lacks a local replica.

**With epochs, two evaluators per zone and one admission window, which rate does `realtime` at scale 1.0 hold, and which limit breaks first now?**

The last run needed 18 gateways and 14 drivers for its bytes, and those have not shrunk. Its partition nodes took 45 cores and its coordinators 88, and both kinds of engine now run
twice at a lower cost each. So the cluster has 18 gateways, 15 partition nodes, 24 coordinators, 14 drivers and a verifier, with 8 cores each, and a few spares for machines with much steal time.

## The runs

The build is 5671ddd5, with default settings except for the partition count. The machines were AMD EPYC virtual machines of 8 vCPUs in one site, on shared hosts behind a network tunnel, as in the first table.
77 were held for 16 minutes, which is 167 core-hours. The load is `realtime` at scale 1.0 with seed 4202, raised every 20 s, and then measured for 30 s at the full rate.
Run G gave the spares and six partition nodes to the coordinators, and had a Java profiler on. Each is a single run; the whole reports are [F](where-the-time-goes-after-the-redesign/run-f.md) and [G](where-the-time-goes-after-the-redesign/run-g.md).

| run | gateways, partition nodes, coordinators | partitions | acknowledged/s | end to end p50 / p99 / max, s | late | server cores | queries reset | answers verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| E, before | 18, 13, 20 | 143 | 572,000 | 16 / 37 / 40 | 100% | 126 | | no verifier |
| F | 18, 15, 24 | 60 | 727,000 | 17 / 29 / 39 | 100% | 147 | 17,000 | stopped after 21, none wrong |
| **G** | 18, 9, 35 | 54 | **729,000** | **14 / 38 / 40** | **100%** | **177** | 41,000 | **60, none wrong** |

The last 10 s of the two lowest steps, with the medians of the drivers' percentiles and the highest maximum, in seconds. G has 11 servers more than E.

| offered/s | E | F | G | cores of partition nodes, gateways, coordinators (G) |
| --- | --- | --- | --- | --- |
| 250,000 | 0.27 / 0.51 / 3.7 | 0.20 / 0.46 / 1.2 | 0.22 / 0.45 / 7.2 | 15, 32, 76 |
| 500,000 | 3.2 / 6.2 / 15 | 1.4 / 4.5 / 11 | 0.27 / 0.58 / 17 | 20, 34, 116 |

At 750,000/s, E acknowledged 748,000/s, F 529,000/s and G 587,000/s. So **at that step the new design is worse.** The second evaluators are still running then, and being shed.

## 1. The time, beside the limit

| G | measured | limit | how the limit is counted |
| --- | --- | --- | --- |
| one update at 500,000/s | p50 273 ms, p99 581 ms | 4.2 ms | Seven hops at half of the measured round trip of 1.1 ms, and one synchronized write |
| one update at 1,000,000/s | p50 14 s, and growing | 4.2 ms | the same |
| rate | 729,000/s | about 1,200,000/s with today's code | With both evaluators, coordinators take about 38 cores at any rate and 150 µs per update (from the two steps above). They have 224 cores, after 20% for steal and the tunnel. |
| loading the fleet | 17 s (F: 13 s; before: 21 s), and 71 s until the regions are even | 5 s | 5,000,000 updates at the target rate |
| opening the queries | 17 s (before: 22 s), with a p99 of 1.0 s for one (before: 6.1 s) | 5 s | as in the first table |

By that fit the full rate needs 190 cores for the coordinators and about 260 in all. That is within the allowed 300, but only if the work is spread almost evenly.

## 2. The phases

Run G, in ms. The last three columns are over the means of the nodes, partitions or zones at the full rate.

| phase | p50 / p99 at 500,000/s | p50 / p99 at the full rate | over | median | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| in the driver, behind unacknowledged updates | | **12,706 / 37,159** | | | | |
| admission | 0.5 / 3 | 4 / **1,797** | 18 gateways | 221 | 328 | 333 |
| write | 96 / 194 | 277 / 1,028 | 18 gateways | 313 | 327 | 397 |
| – of which: commit | 18 / 47 | 45 / 262 | 9 nodes | 61 | 76 | 76 |
| wait for the partition's tick | 22 / 68 | 6 / 150 | 162 replicas | 16 | 23 | 33 |
| the partition's tick | 2 / 18 | 3 / 89 | 162 replicas | 6 | 13 | 27 |
| wait for the zone's tick | 47 / 364 | 74 / 986 | 72 evaluators | 98 | 285 | **533** |
| the zone's tick | 60 / 606 | 87 / 1,181 | 72 evaluators | 101 | 319 | **863** |
| wait for the write to the client | 18 / 206 | 39 / **4,923** | 18 gateways | 196 | 218 | 232 |
| end to end, as gateways see it | 256 / 635 | 773 / 7,258 | 18 gateways | 1,074 | 1,180 | 1,215 |

| seconds from the step's start | over | median | 90% | last |
| --- | --- | --- | --- | --- |
| the fleet is acknowledged | 14 drivers | 16.2 | 17.0 | 17.1 |
| a partition has its final size | 54 partitions | 33 | 68 | 71 |
| the queries have answers | 14 drivers | 6.9 | 16.7 | 17.4 |

## 3. Computing, sending, disk and waiting

Percent of the machines' cores in run G at the full rate. The idle cores wait for updates that admission holds back.

| machines | computing | sending | other processes | disk and I/O wait | steal | idle |
| --- | --- | --- | --- | --- | --- | --- |
| gateways | 6.7 | 15.9 | 17.3 | 0 | 5.7 | **53.1** |
| partition nodes | 29.8 | 5.7 | 7.4 | 3.0 | 3.1 | **50.4** |
| coordinators | 39.3 | 2.8 | 4.8 | 0 | 3.0 | **50.2** |

| work | cores in G, at 729,000/s | in D, before, at 836,000/s |
| --- | --- | --- |
| zones | **100** for about 61 evaluators of 39 zones | 72 for 68 zones |
| partition engines | 13, on two replicas of most partitions | 25, on one |
| Raft and applying | 5.4; the busiest thread took 0.66 | 6.8 |
| gateways' event loops | 19 | 19 |
| routers | 1.6, with under 5 redirects a second | 3.8 |

So the work per zone and update has hardly fallen on this workload. In the profiles of three coordinators, applying events to certificates took 23% of the zones' time, replacing the certificates of moved trucks 18%,
**pickup moves 16%**, and sending changes 8%. Comparing certificates with queries, which is part of the first two, took 21%.

## 4. Why the last were last

| the last | cause | evidence |
| --- | --- | --- |
| writers | **waiting for others** | The median evaluator's tick took 101 ms and the slowest one's 863 ms. Admission held every writer for a mean of 216 ms, with half of all cores idle. |
| zones | **too large for their machines** | The map had 39 or 40 zones for 24 and for 35 coordinators. An evaluator has about 300,000 candidates and needs about 2.3 of a machine's 8 cores at the full rate, so a third one or some steal time overloads a machine. More machines did not raise the rate. |
| zones, after the first lag | **control's own moves** | Control changed the map about once a second for the rest of both runs. It emptied some coordinators while others kept three or four evaluators, and every move loads a zone on a machine that is already busy. |
| single answers | **a slower machine, and probably promotions** | At 500,000/s the slowest evaluator was on the machine that had the most steal time in the measured window. On one machine, two overloaded evaluators were seen to overtake each other, so that gateways switched back and forth. That was not checked here, nor was the cause of the maximum of 17 s. |

## What to change, in order

1. **Keep control still under overload.** Shed second evaluators at once and evenly, move nothing onto a machine without room, and do not empty a machine whose zones have a twin.
2. **Size zones by their CPU time and the machines' cores,** not by their trucks alone, so that the coordinators can be loaded evenly.
3. **Make a small move cheap in zones,** as it now is in partitions. Each of the 1,000,000 moves of at most 150 m still replaces a certificate and fires its events in about 2.5 zones, twice.
4. **Pickup moves,** and whatever else makes up the 38 cores that do not depend on the rate.
5. **Bytes to clients.** They are unchanged at 1.9 GB/s, which is why 18 gateways use 33 cores.

Three changes to admission and promotions landed after this build, and have not run at this size.
