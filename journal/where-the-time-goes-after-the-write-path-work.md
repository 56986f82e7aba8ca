# Where the time goes after the work on the write path

**The main job is still not held.** Two runs acknowledged 1,033,000 and 906,000 of 1,000,000 updates/s, against 683,000 in [the last table](where-the-time-goes-after-the-speed-work.md), with a p99 of 9.5 and 15.6 s. The target is 0.5 s.
**No role is short of cores on average. The delay follows the slowest machine,** and the hosts took up to 5 of a machine's 8 cores, on other machines every half minute. No run on dedicated cores exists.

## The question for several machines

This was written before the machines were borrowed. In [the last table](where-the-time-goes-after-the-speed-work.md) the zones kept up, and updates queued in the clients at 683,000/s.
[Three causes](write-latency.md) were reproduced with six nodes on one machine, and changed. One machine takes 174,000 updates/s, so it cannot show whether they were the limit at the full rate.

**Does `realtime` at scale 1.0 now hold in three sites? If so, what do a burst and the loss of a machine or a site cost?**

The cluster has the last run's 18 gateways, 33 coordinators and 14 drivers, with 8 cores each. It has 18 partition nodes instead of 9: by that run, 15 would take 0.72 of a core on their Raft thread, and 18 share the 162 replicas evenly.

## The question for the second run

This too was written before the machines were borrowed. The first run acknowledged the full rate, but two writers' windows stayed small after each stall, and control shed second evaluators at each step of the rate. Both have been changed since.

**Does the same cluster hold the load with those changes, and what do 30 ms between the sites cost now?**

## The runs

Both had default settings except for the roles, the sites and 54 partitions. The machines were AMD EPYC virtual machines of 8 vCPUs on shared hosts, behind a network tunnel.
[A patch](write-latency/cluster-harness.patch) made each writer log its state, moved the burst, and made the verifier export the fleet 7 s before the end and sample only after that. So **only answers of a load's last seconds were verified,**
of queries that had been open since its start. The export also loaded the cluster in those seconds.

| | [run J](where-the-time-goes-after-the-write-path-work/run-j.md) | [run K](where-the-time-goes-after-the-write-path-work/run-k.md) |
| --- | --- | --- |
| build, seed | 8764fbba, 5303 | 0fec9825 and two changes for one-core machines, 7505 |
| core-hours | 132, with the faults below | 82 |
| round trip to a node | 1.8 ms | 5.6 ms |
| steal on partition nodes, gateways, coordinators | 12, 9 and 8% | 18, 17 and 10% |
| verified answers, none wrong | 38. Two more met the next load's faults. | At least 31 of 40, when the machines were given back |
| server cores; queries reset in the window | 203; 5,361 | 191; 8,080 |
| evaluators, of 132 | 111 to 118 | 78 to 98 |

**Run K had worse machines and a worse result, so it shows no gain of the changes between them, and cannot rule out a loss.** The whole reports were made before the verifiers had ended.
Each row has the medians of the drivers' percentiles in [intervals of 5 s](where-the-time-goes-after-the-write-path-work/intervals.txt), and the highest maximum.

| offered/s | run | seconds | acknowledged/s | end to end p50, ms | p99, ms | maximum, s |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | J | 0 to 15 | 248,000 | 215 to 259 | 417 to 576 | 0.9 |
| | K | 0 to 15 | 246,000 | 398 to 711 | 1,777 to 2,418 | 8.5 |
| 500,000 | J | 15 to 30 | 482,000 | 363 to 644 | 802 to 2,440 | 4.8 |
| | J, second load | 20 to 40 | 502,000 | 222 to 269 | 376 to 569 | 2.4 |
| | K | 15 to 30 | 477,000 | 522 to 1,265 | 1,730 to 3,126 | 11 |
| 500,000, sites 30 ms apart | K | 35 to 50 | 496,000 | 497 to 683 | 1,354 to 1,907 | 11 |
| 750,000 | J | 30 to 45 | 759,000 | 315 to 611 | 1,072 to 1,865 | 5.6 |
| | K | 60 to 75 | 730,000 | 434 to 635 | 1,092 to 2,096 | 8.4 |
| 1,000,000, all drivers merged | J | 60 to 90 | **1,033,000**, with a backlog | 883 | 9,470 | 20 |
| | K | 90 to 120 | **906,000** | 4,674 | 15,589 | 35 |

In run J, 12 of the 14 drivers had a p50 of 0.8 to 1.0 s and a p99 of 2.6 to 6.3 s. The last 5 s had 387 and 830 ms. Clients got 1.05 GB/s.

## 1. The time, beside the limit

| | measured | limit | how the limit is counted |
| --- | --- | --- | --- |
| one update at 500,000/s | p50 about 240 ms at best | 6.6 ms | Seven hops at half of the round trip, and one synchronized write |
| 30 ms between the sites | 50 ms more per commit. The steal hides the rest. | 30 ms | One round trip. MicroRaft has one append in flight per follower. |
| rate | 1,070,000 to 1,280,000/s for 20 s, in the burst below | about 1,500,000/s | The last table's fit for the zones. The busiest Raft thread took 0.63 of a core at 1,000,000/s. |

## 2. The phases at the full rate

In ms. The last three columns are over the means of run J's nodes, partitions or zones.

| phase | run J: p50 / p99 | run K | the last table | over | median | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in the driver, behind unacknowledged updates | 1 / 8,049 | 2,335 / 14,451 | 12,206 / 33,817 | | | | |
| admission | 1 / 1,696 | 3 / 2,072 | 1 / 6 | 18 gateways | 61 | 81 | 103 |
| write | **482 / 1,440** | **618 / 2,222** | 424 / 937 | 18 gateways | 504 | 528 | 690 |
| – of which: wait for the proposal | 14 / 69 | 23 / 73 | 23 / 68 | 18 nodes | 19 | 34 | 49 |
| – of which: commit | 24 / 473 | 55 / 624 | 69 / 297 | 17 nodes | 31 | 165 | **192** |
| the partition's tick | 6 / 87 | 7 / 126 | 5 / 33 | 162 replicas | 8 | 18 | 40 |
| wait for the zone's tick | 54 / 452 | 65 / 955 | 48 / 176 | 132 evaluators | 64 | 108 | 556 |
| the zone's tick | 63 / 987 | 64 / 1,633 | 48 / 198 | 132 evaluators | 86 | 180 | **1,280** |
| wait for the write to the client | 16 / 256 | 14 / 223 | 8 / 127 | 18 gateways | 37 | 39 | 42 |
| end to end, as gateways see it | 731 / 2,502 | 1,067 / 4,418 | 532 / 985 | 18 gateways | 773 | 809 | 969 |

## 3. Computing, sending, disk and waiting

Percent of the machines' cores at the full rate, in run J and run K.

| machines | computing | sending | other processes | disk and I/O wait | steal | idle |
| --- | --- | --- | --- | --- | --- | --- |
| drivers | 8.8, 13.5 | 11.1, 11.6 | 16.7, 16.8 | 0 | 11.7, 9.7 | **50.2, 47.2** |
| gateways | 5.7, 7.3 | 19.6, 19.8 | 15.3, 14.2 | 0 | 9.3, 16.6 | **48.7, 41.0** |
| partition nodes | 22.9, 25.5 | 4.8, 5.2 | 6.8, 6.5 | 2.9, 2.8 | 12.1, 17.8 | **49.8, 41.6** |
| coordinators | 43.0, 36.4 | 3.7, 3.2 | 6.2, 5.6 | 0 | 8.2, 10.0 | **38.5, 44.6** |

In run J, zones took 106 cores, partition engines 21, Raft and applying 8.8, and the gateways' event loops 23. No method has more than 9% of the Raft thread's profile.

## 4. Why the last were last

| the last | cause | evidence |
| --- | --- | --- |
| a request | **Waiting for the slowest of 54 leaders, on a machine with steal** | Commits took 15 to 30 ms on most nodes, and 100 to 330 ms on two to five at a time, nearly all with 1.5 to 4.5 cores stolen. A request took 2 to 5 times the slowest node's commit, and 190 to 250 ms when that was about 50 to 100. Leaders left the worst two or three nodes, and others became slow. |
| two writers of run J | **Their own window** | After a refusal it let 15,000 updates be in flight while 80,000 waited. That is [changed](write-latency.md). In run K the logs of two writers show it reopening within 4 s. |
| all writers of run K | **Admission, for late zones** | Gateways refused 600 to 1,300 requests a second, in the writers' logs mostly because answers lagged, while the coordinators were 45% idle. |
| single zones | **One evaluator, on a machine with steal** | Control sheds the second evaluators of overloaded nodes. The slowest zone's ticks took 1.3 s in both runs. |
| 8,800 queries in the second load | **A gateway with 5 cores stolen** | It answered probes while 200 MB of frames were unsent. Writers left it, but its queries did so at about 90 a second, and were up to 23 s late. |

Choosing machines does not help: a node's steal in one half minute correlated with that in the next by 0.6, and with that three minutes later by 0.2 to 0.5.

## 5. Faults and a burst, at half the rate

No rate had held, so run J's second load offered 500,000 updates/s. Machines were cut off silently, and stayed so until second 70. **No update or query failed, and no cut went back.**
At least 31 answers of its last seconds were verified, and none was wrong. `late_percent` was 40 over the whole load, against a target of 0.01. One update that is unacknowledged for 2 s makes every query late.

| seconds of the window | event | highest p99 of 5 s, ms | maximum, s | `late_percent` |
| --- | --- | --- | --- | --- |
| 0 to 23 | none | 569 | 2.4 | 0.001 |
| 23 to 40 | a gateway is lost | 662 | 3.9 | 19 |
| 40 to 57 | also a coordinator; the starved gateway above | 7,962; about 900 at the other gateways | 17 | 62 |
| 57 to 70 | also a partition node; still that gateway | 5,996; about 1,900 at the others | 24 | 81 |
| 83 to 105 | a site is lost | 2,377 | 19 | 5.9 |
| 105 to 121 | it returns | 2,326 | 4.8 | 43 |
| 121 to 150 | 2.5 times the rate, for 20 s | 3,902 | 13 | 87 |

## What to change, in order

1. Run it on dedicated cores. Until then, the product's share of the delay is unknown.
2. Acknowledge each partition's updates on their own, in a stream. One slow leader then delays a 54th of the acknowledgements, though still every cut.
3. Keep a zone's second evaluator while its first is on a machine with steal, and slow no writer while most coordinators are idle.
4. Move all streams from a gateway whose frames are late, as from one that is silent.
