# Where the time goes

**The main job is not held.** With 5,000,000 trucks and 150,000 queries on 51 machines of 8 cores, 572,000 of 1,000,000 updates/s were
acknowledged, and every query was late all the time. The servers used 126 of 408 cores, and half of the cores were idle. It is the
tail and the coordination, not the amount of work: one coordinator in 20 lacks CPU time, and admission slows all writers for it.

The build is c98f798e, early in 0.7.0, with the engine and the admission of 0.6.0. [Profiling](../docs/dev/profiling.md) has the command that
prints these tables, and [Benchmark](../docs/dev/benchmark.md#phases) defines the phases. Every figure is of a single run.

## The question for several machines

This was written before the machines were borrowed. `realtime` at scale 0.1 holds on one 32-core machine with 10.5 server cores, and scale 0.2 does
not (162,000 of 200,000 updates/s in an earlier run). The main job is ten times the first, so one machine cannot say:

**Does today's design hold 5,000,000 trucks, 1,000,000 updates/s and 150,000 queries? If not, which rate does it hold with that fleet
and those queries, and which limit breaks first?**

The size came from the run at scale 0.1. Gateways took 2.1 cores, partition nodes 2.8, coordinators 5.6 and drivers 2.3. Times ten,
plus 5 µs for each of about ten zones that an update reaches, plus larger zones, that is about 35, 80 and 110 cores, and 25 for the
drivers. Ticks arrive in bursts and the network takes cores too, so the machines should stay near half of their CPU time: 10 gateways,
18 partition nodes, 23 coordinators, 8 drivers and a verifier, with 8 cores each.

That sizing was wrong twice. It ignored bytes, so runs A to C had too few gateways and drivers for this network. And it overestimated
the partitions, which take about 50 cores.

## The runs

The machines were AMD EPYC virtual machines of 8 vCPUs in one site, on shared hosts: 60, and then 72, for 32 minutes and 279 core-hours in all.
They are poor hardware, in two ways that shaped the result:

- **Steal time moves from machine to machine.** The mean was 5 to 13% of the cores, and single machines lost 3 to 5 of their 8 for minutes. The worst were
  left out before each start, and others took their place. A fixed loop took from 10 to 27 ms. Our own machines may share hosts, so our ticks may cause part of this.
- **The network is a tunnel.** One TCP stream carried 163 to 176 MB/s, and processes other than ours took 6 to 18% of each machine. That share follows the bytes, so it is presumably the tunnel.

All runs are `realtime` at scale 1.0 with seed 4201, `-Dskyline.gatewayThreads=4`, 143 or 144 partitions, 64 to 69 busy zones, one evaluator per zone,
no TLS, and a Java profiler sampling every 20 ms. Each raised the rate in steps (`--rate-factors`), and then measured 30 s at 1,000,000/s.
Delays in the last 10 s of a run that is not held are lower bounds.

| run | gateways, partition nodes, coordinators, drivers | admission | acknowledged/s | end to end p50 / p99 / max, s | late | server cores | reconnects | answers verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 10, 18, 21, 7 | on | 557,000 | 17 / 28 / 39 | 100% | 122 | 107,000 | no verifier |
| B | the same processes again | on | 419,000 | 16 / 27 / 40 | 100% | 98 | 231,000 | **60, none wrong** |
| C | 9, 16, 21, 7 | off | 213,000 | 25 / 40 / 41 | 100% | 92 | 1,227,000 | stopped after 11 or more, none wrong |
| D | 18, 13, 20, 14 | off | 836,000 | 3.8 / 18 / 22 | 100% | 157 | 26,000 | stopped before the first |
| **E** | 18, 13, 20, 14 | on | **572,000** | **16 / 37 / 40** | **100%** | **126** | 13,000 | no verifier |

"Off" is `-Dskyline.ignoreLag=true`. Verifying takes 4.5 minutes at this size, during which the machines idle, so D and E were given that time instead.
Their answers are unchecked. In E, 476 updates failed for good after their retries.

**The largest rate that is held.** These are the last 10 s of each step of 20 s. The percentiles are the medians of the drivers' progress lines.

| offered/s | E: acknowledged | p50 / p99 / max, s | D: acknowledged | p50 / p99 / max, s | cores of gateways, partition nodes, coordinators (D) | MB/s to clients (D) |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | 250,000 | 0.27 / 0.51 / 3.7 | 251,000 | 0.30 / 1.0 / 8.0 | 35, 23, 42 | 970 |
| 500,000 | 501,000 | 3.2 / 6.2 / 15 | 500,000 | 1.0 / 2.6 / 7.5 | 31, 31, 57 | 1,410 |
| 750,000 | 748,000 | 0.96 / 3.5 / 27 | 814,000 | 0.40 / 3.4 / 12 | 32, 44, 81 | 1,900 |
| 1,000,000 | 591,000 | 5.3 / 7.8 / 23 | 907,000 | 0.86 / 5.8 / 11 | 36, 45, 88 | 2,140 |

So the throughput is held up to **750,000/s**, at least for 20 s, and the p99 of about 500 ms up to **250,000/s**. **No rate kept the maximum under 2 s** on these machines: B had 5 s at
100,000/s. The best 10 s were 948,000/s on 175 cores, in D.

The whole reports of [D](where-the-time-goes/run-d.md) and [E](where-the-time-goes/run-e.md) are kept for comparison. The layout of E, for `bench/profile/run`, with the hosts left out:

    {"nodes": [{"roles": ["gateway"], "hosts": []}, {"roles": ["partition"], "hosts": []}, {"roles": ["coordinator"], "hosts": []}],
     "bench_options": ["--workload=realtime", "--seed=4201", "--rate-factors=0.25,0.5,0.75,1,1"], "driver_count": 14,
     "warmup_seconds": 80, "duration_seconds": 30, "partition_count": 143, "node_java_options": "-Dskyline.gatewayThreads=4"}

## 1. The time, beside the limit

| | measured | limit | how the limit is counted |
| --- | --- | --- | --- |
| one update at 250,000/s (E) | p50 272 ms, p99 511 ms | 9.8 ms | Seven hops (client, gateway, leader, follower, leader, zone, gateway, client) at half of the measured round trip of 2.7 ms, and one synchronized write of 0.3 ms. An update's computing, about 0.1 ms, is left out. |
| one update at 1,000,000/s (E) | p50 16 s, and growing | 9.8 ms | the same |
| rate (E) | 572,000/s | about 1,450,000/s with today's bytes | The 18 gateways carry about 170 MB/s each. Clients get 540 MB/s at any rate and 1.73 kB per update (a fit of the steps above). |
| | | about 2,400,000/s with today's code | The 408 cores, less 20% for steal and the tunnel. The servers take 70 cores at any rate and 107 µs per update (the same fit). |
| loading the fleet (E) | 21 s, and 77 s until the regions are even | 5 s | The drivers' 5,000,000 updates at the target rate. |
| opening the queries (E) | 22 s | 5 s | 150,000 first answers of 9,400 members, at about 10 bytes each (an estimate), over those gateways. |

The typical update takes 28 times the limit even at a quarter of the rate. With ticks of 50 ms the limit is not the aim, but three timers
alone (proposal, seal, cut) take 95 ms, and the clients' flush 29 ms more.

## 2. The phases

Run E in its measured window, in ms. Single updates are sampled. The last three columns are over the means of the nodes, partitions or zones.
The first column is the same run at 250,000/s.

| phase | p50 / p99 at 250,000/s | p50 | p99 | over | median | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in the driver, behind 100,000 unacknowledged updates | | **15,458** | **35,521** | | | | |
| admission, with refusals | 0.5 / 1 | **114** | **1,749** | 18 gateways | 198 | 242 | 275 |
| write: routing until the response | 200 / 495 | **314** | 681 | 18 gateways | 323 | 345 | 346 |
| – of which: wait for the proposal | 25 / 46 | 26 | 49 | 13 nodes | 26 | 28 | 28 |
| – of which: commit | 13 / 145 | 20 | 194 | 13 nodes | 20 | 66 | **93** |
| wait for the partition's tick | 20 / 64 | 17 | 85 | 143 partitions | 19 | 30 | 46 |
| the partition's tick | 4 / 52 | 9 | 95 | 143 partitions | 11 | 31 | 53 |
| wait for the zone's tick | 49 / 99 | 52 | 324 | 68 zones | 50 | 65 | **192** |
| the zone's tick | 29 / 82 | 40 | 476 | 68 zones | 41 | 103 | **301** |
| from the response until the gateway has the zone's cut | 1 / 189 | 1 | 666 | 18 gateways | 40 | 43 | 45 |
| wait for the write to the client | 14 / 122 | 1 | 119 | 18 gateways | 21 | 22 | 23 |
| end to end, as gateways see it | 261 / 591 | 477 | 2,211 | 18 gateways | 590 | 657 | 1,087 |
| **end to end, at the client** | 272 / 511 | **16,040** | **36,667** | | | | |

- The engines' phases run while the response is still outstanding. In over half of the pairs the query held the update before its
  acknowledgement. The end-to-end delay ends only when both have happened, so for those pairs it is an upper bound.
- The gateways' metric is right at 250,000/s, and misses the backlog inside the clients at the full rate. It still crosses 2 s.
- Without admission (D), the zone's tick has a p50 of 65 ms and a p99 of 2,501 ms, and the zones' means are 73, 687 and 1,134 ms.

Loading and opening, in seconds from the first driver's start:

| step | over | median | 90% | last | single requests, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| the fleet is acknowledged | 14 drivers | 20.1 | 20.7 | 20.8 | 497 / 1,274 ms |
| | 13 partition nodes | 20.3 | 21.3 | 21.3 | |
| a partition has its final size | 143 partitions | 54 | 73 | 77 | |
| the queries have answers | 14 drivers | 19.6 | 20.3 | 21.8 | 73 / 6,128 ms, at most 11.8 s |
| | 18 gateways | 19.1 | 19.1 | 19.1 | |
| | 68 zones | 20.1 | 20.1 | 20.1 | |

## 3. Computing, sending, disk and waiting

Percent of the machines' cores in run E. Loading and opening count until 90% of the drivers had finished. A thread counts by its job, so
"sending" includes encoding, and "other" is other processes, presumably the network tunnel.

| step | machines | computing | sending | other | disk and I/O wait | steal | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | gateways | 4.6 | 14.9 | 14.8 | 0 | 10.0 | **53.9** |
| | partition nodes | 25.1 | 5.2 | 6.8 | 2.9 | 11.8 | **47.9** |
| | coordinators | 36.1 | 3.6 | 6.6 | 0 | 7.0 | **46.1** |
| | drivers | 11.0 | 11.9 | 17.9 | 0 | 13.3 | 43.4 |
| loading | gateways | 10.7 | 4.4 | 3.6 | 0 | 11.8 | 70.2 |
| | partition nodes | 20.1 | 3.6 | 5.4 | 2.0 | 15.1 | 55.1 |
| | coordinators | 1.1 | 0.3 | 0.7 | 0 | 1.1 | 97.3 |
| opening | gateways | 8.6 | 10.1 | 9.5 | 0 | 14.2 | 57.1 |
| | partition nodes | 13.8 | 2.6 | 4.1 | 0.2 | 5.8 | 74.7 |
| | coordinators | 30.0 | 4.0 | 4.9 | 0 | 9.5 | 51.7 |

Under load, the idle cores wait for updates that admission holds back. Of an update's 585 ms at a gateway, on average:

| it waits for | ms |
| --- | --- |
| admission | 198 |
| the other updates of its request, their redirects, the gateway's send timer and the network: the write, less the next two rows | 269 |
| the proposal's timer | 26 |
| replication. The disk's part is a sync of 1.8 ms. | 31 |
| its zone and the write to the client, after the response | 61 |

Opening waits for zones that load at their first query, with 250 subscriptions outstanding per driver. The same cluster with loaded zones and warm JVMs (B) opened the queries
in 12 s instead of 31 (A), with a p99 of 1.3 s instead of 6.1.

The 157 cores of run D, at 836,000/s, by thread and by the profiler's shares:

| work | cores |
| --- | --- |
| zones: certificates, their events, the index and the rest | 40 |
| zones: comparing certificates with queries | 15 |
| zones: pickup moves and openings | 6.5 |
| zones: assembly, and encoding changes | 5 and 5 |
| partition engines: **work per (truck, zone) pair** (reach, hide, ship, filters) | **17** |
| partition engines: the rest | 8 |
| Raft and applying, on one thread per node, of which the busiest took 0.62 cores | 6.8 |
| log, snapshots and feed (the log alone writes 340 MB/s over all replicas) | 2.8 |
| gateways' event loops: about 30% writes to clients, 22% update requests, 12% zone frames | 19 |
| routers | 3.8 |
| peer transport, for 167,000 messages and 3.3 GB a second | 16 |
| collectors, compilers and the rest | 12 |

## 4. Why the last were last

| the last | cause | evidence |
| --- | --- | --- |
| zones, with admission | **a slower machine, with more work** | The four slowest zones of E were the four zones of one coordinator. It had 2.5 cores stolen and 1.0 idle, and 9,500 queries against a median of 7,200. Coordinators with as many queries and no steal had ticks of 43 to 72 ms. It kept all four through the window. In A and B the slowest zone's machine had over 1.5 cores stolen in 45 of 46 intervals of 5 s. |
| writers | **waiting for others** | With 0 to 4 of 68 zones over 300 ms, the gateways limited 21 to 37 of 143 partitions. Every request has updates for those, so all writers slowed. The same machines took 836,000/s without admission. Even at 500,000/s, with no zone over 300 ms, up to 13 of 14 writers were limited. |
| commits and partitions' ticks | **a slower machine** | Commits took 18 to 20 ms on the 8 nodes with at most 0.5 cores stolen, 29 to 31 ms at 1.1 to 1.3, 65 ms at 2.6 and 93 ms at 3.6. The slowest partitions hold about as many trucks as the median one. |
| responses | **waiting for others** | A request of about 1,200 updates spans nearly all partitions, and 2.3% of the updates are redirected. Over 22 intervals, the mean write took 132 ms + 1.74 × the *slowest* node's commit (r = 0.95; in D, 120 + 1.93 ×). That fits two rounds through the slowest node. |
| zones, without admission | **more work, which grows once a zone is late** | In D up to 21 zones had ticks over 300 ms. Most began under steal, but some stayed at 1 to 3 s for 10 to 20 s with under 0.5 cores stolen and 1 to 2.6 idle. At this rate a fifth of the trucks change per second, so a tick of 1.25 s reaches the rebuild from scratch: one node's events fell from 600,000 to 27,000 a second at a higher CPU use. Refetches rose from 3 to 46. On slow nodes, 57% of a zone's own thread is serial work. |
| gateways, in A to C | **the network, and then a fault** | In C, a gateway's writes took 1 to 5 s once it sent about 190 MB/s, also without steal. Clients were told that it "does not reach a partition", and moved 20,000 to 30,000 queries a second to the others, which overloaded those. It did not recover. Twice the gateways and drivers (D) cut the reconnects 47-fold. A gateway that its clients had left during the opening of A still had 560 queries instead of 16,700 over a minute later. |
| partitions, when loading | **more work** | The first region map assumes the US population, so 1,780,000 trucks changed partition afterwards, with the machines mostly idle. |

## One machine

Three runs on a 32-vCPU Xeon, without steal. Other programs took 46 to 52% of its cores during each, so they show a machine that is too
small, and are no baseline. The limit is 0.4 to 0.5 ms. Each verified 60 answers, none wrong.

| | `anticorrelated` 1.0 (a3b75fcf) | `anticorrelated` 1.0 | `realtime` 0.1 |
| --- | --- | --- | --- |
| acknowledged of offered updates/s | 60,700 of 60,000, behind since the start | 48,100 of 60,000 | 100,000 of 100,000 |
| end to end p50 / p99 / max, s | 4.9 / 10.3 / 14.9 | 25 / 39 / 40 | 0.24 / 0.59 / 1.0 |
| late | 100% | 100% | 0 |
| freshness p99, s | 1.0 | 0.78 | 0.52 |
| admission, p50 / p99 ms | 384 / 1,446 | 236 / 1,484 | 0.5 / 24 |
| write | 529 / 1,447 | 240 / 888 | 45 / 113 |
| partition's wait, and tick | 37 / 239, 13 / 283 | 35 / 188, 8 / 188 | 22 / 64, 6 / 40 |
| zone's wait, and tick | 74 / 615, 94 / 673 | 57 / 363, 51 / 394 | 51 / 203, 58 / 253 |
| wait for the client's write | 20 / 279 | 40 / 261 | 53 / 126 |
| zones' mean ticks: median, 90%, last | 133, 198, 218 | 79, 98, 130 | 73, 99, 99 |
| computing, sending, disk, other programs, idle, % | 33, 13, 0.5, 46, 8 | 30, 12, 0.5, 52, 5 | 28, 12, 1, 46, 14 |
| server cores; zone threads waiting for a core | 11.8; 18.6 | 11.0; 15.5 | 10.5; 5.4 |
| loading; regions even; opening, s | 20; 84; 24 | 17; 75; 28 | 8; 57; 9 |

The second run shows what freshness hides: 0.78 s, while answers were 25 s behind the trucks. In its first 30 s, under 4,000 updates/s were
acknowledged, while the servers used 7 to 9 cores.

`dispatch` has no usable figure yet. At scale 0.02 on 4 CPUs it held, with a p99 of 254 ms, holds of 51 ms at p99, and 14 KB/s for five windows with only
4 partitions in the cut. At scales 1.0 and 0.5 it was 100% late, while other programs took about 60 and 76% of the cores. At 1.0, 22,386 queries failed, and the driver
then read all sockets on one thread. That run was not repeated with several. At 0.5 none failed and 60 answers were right. In its profile, refilling windows
(`WindowUpdater.fillPrefix`, mostly for moves) took 45% of the zones' time, and JSON encoding 46% of the gateways' event loops.

## What to change, in order

1. **Admission must not slow everyone for one machine's zones.** It is the limit that breaks first: 572,000/s with it and 836,000/s without, and
   a p50 of 16 s against 3.8 s. Removing it is not enough, because of item 3.
2. **Tolerate a slow machine.** It caused every long tail at every rate, and no rate met the maximum of 2 s. Repeat a zone's work on a second evaluator, or move it
   within seconds, and move leaders off a node whose commits take three times the median. Balance coordinators by work: they had 3 or 4 zones, and 5,500 to 10,400 queries.
3. **A late zone must catch up faster than it falls behind.** Make assembly, regrouping and the index refresh parallel, and avoid the rebuild from scratch and the
   refetches that a long tick causes. Reproduce it first in the engine benchmark, with one pause of 1.5 s at the full density.
4. **Send fewer bytes.** Clients get 2.1 GB/s, and gateways receive as much. Windows remove most of it for clients that use them. Cuts as differences and shared blocks
   would help the others. Keep probes and update replies from queueing behind answers, and do not move clients off a gateway that is only saturated.
5. **Acknowledge without a second round.** Route without redirects: the owner cache has 4,194,304 entries for 5,000,000 trucks, and every gateway sees every truck.
   At 250,000/s the write is 220 of 273 ms, and the log needs 46 of them.
6. **Shorten the timers,** which are about 125 ms of the typical update's path.
7. **Then the CPU time.** It is not the limit: about 180 cores would do for the full rate, against the allowed 300. A second evaluator per zone adds up to 90. So cut the zones' cost first, and
   then the partitions' work per (truck, zone) pair. That term is 17 cores, not the 100 that was estimated.
8. **Draw the first regions from the data,** and load zones before their first query. Both only shorten the start.

For the next table: size gateways and drivers for at most 130 MB/s each, keep a sixth of the machines spare for steal, and allow 5 minutes for the verifier.
