# Runs of version 0.1.0 and before

These runs are of older commits; [the manual](../docs/performance.md) has the current ones. At that time, one 32-vCPU machine held the full load with a p99 freshness of 232 to 238 ms on `anticorrelated` and `independent`, but on 13 to 14 cores, where
the goal is 12. `resurface` and failovers missed their targets. Contention on the machine's host can cost seconds, and once cost a hot spot minutes. No sampled answer was wrong.
[comparisons.md](../docs/dev/comparisons.md) gives the gain of each engine mechanism, and [benchmark.md](../docs/dev/benchmark.md) defines the fields.

## Method

    SKYLINE_JAVA_OPTS=-Xshare:auto bin/skyline bench --workload anticorrelated --scale 1 --seed 9211 --warmup 45 --duration 300 --json

- **Hardware:** AMD EPYC virtual machines with 4 GB per vCPU and AVX-512, on shared hosts. A core below is a vCPU. The first touch
  of memory takes 3 to 4 s per GB on them.
- `-Xshare:auto` keeps the one-time build of a class archive out of the window. Other settings are the defaults, without TLS, unless stated. Each row is one run. Times are in ms.
- *Held* is `load_held`, which does not include freshness. *Shipped* is candidate changes per update.

## Scale 1.0

2,000,000 trucks, 60,000 updates/s and 30,000 queries for 300 s. Three nodes and the driver, which takes 4.3 to 4.8 cores, share one
otherwise idle machine of 32 vCPUs. The commit is `66703a0`. *Host wait* is the time for which the vCPUs waited for their host during the whole run.

| workload | seed | host wait, s | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| independent | 9212 | 7 | yes | 121 / 238 / 769 | 105 | 41 | 40 | 13.3 | 14.6 | 2.2 | 168 / 0 |
| anticorrelated | 9211 | 118 | yes | 124 / 232 / 510 | 111 | 53 | 56 | 13.7 | 15.3 | 3.2 | 117 / 0 |
| resurface | 9214 | 31 | yes | 123 / 504 / 1,762 | 190 | 490 | 537 | 13.8 | 18.3 | 3.3 | 137 / 0 |
| hotspot | 9213 | 1,728 | no | 145 / 878 / 7,266 | 545 | 1,106 | 1,303 | 15.5 | 17.5 | 3.5 | 86 / 0 |

`resurface` is near 225 ms, except in the 5 s after all dominant trucks vanish, where its p99 is 0.8 to 1.2 s, and about 450 ms in the next 5 s.
`hotspot` has no run on a quiet host at this commit. Its p99 was 0.5 to 4 s for the first 140 s, and 223 to 301 ms for the rest.

Three more runs with the same seeds met contended hosts:

| workload | host wait, s | held | freshness p50 / p99 / max | verified / wrong |
| --- | --- | --- | --- | --- |
| independent | 2,338 | yes | 153 / 391 / 2,052 | 125 / 0 |
| anticorrelated | 3,853 | no | 183 / 586 / 2,011 | 68 / 0 |
| hotspot, with the nodes of `4cce8c5` | not measured; steal time was 4 to 17% just after it | no | 238 / 21,676 / 226,274 | 58 / 0 |

In the last, some queries did not advance for 226 s, and 6 failed. The cause is not known.

| target | measured, in the order of the table | met |
| --- | --- | --- |
| Freshness p99 of 250 ms (`resurface` 300, `hotspot` 500) | 238, 232, 504, 878 | yes, yes, no, no |
| Maximum of 1 s | 769, 510, 1,762, 7,266 | yes, yes, no, no |
| 8, 12, 12 and 20 server cores | 13.3, 13.7, 13.8, 15.5 | no, no, no, yes |
| Acknowledgement p99 within 100 ms | 105, 111, 190, 545 | no |
| Move p99 within 100 ms | 41, 53, 490, 1,106 | yes, yes, no, no |
| First answer p99 within 250 ms | 40, 56, 537, 1,303 | yes, yes, no, no |
| 16 GB for all nodes | 14.6, 15.3, 18.3, 17.5 | yes, yes, no, no |
| `anticorrelated`: at most 3 changes shipped per update | 3.2 | no |
| `anticorrelated`: no zone over 10% of the fleet | 9.6%; up to 10.2% on other seeds | mostly |
| `anticorrelated`: feedback removes 35% | 47 to 49% | yes |
| `resurface`: no refetch when one dominant truck vanishes | none at a reserve depth of 3; at the default, any workload has 0.6 to 2.4 a second | no |
| `resurface`: fresh within 1 s when all vanish | 1.8 s at most | no |
| `hotspot`: doubling costs at most 2.5 times the CPU | [1.3 to 1.5 times in all, but 2.2 to 3.6 times for the hot spot's own share](engine-runs.md#hot-spot) | in all |
| Cold start within 60 s | 46 s without updates, on 22 vCPUs, with an engine from before `3143b91` | yes |
| Fresh within 2 s after a node is killed | [11 to 13 s](#faults) | no |

In a profile of `anticorrelated`, zones take about 45% of the CPU time, partitions' engines 10% and the gateways' event loops 17%. The rest is
replication, the network between nodes and the JVM. The engine is bound by cache misses and branch latency, and the gateways by one socket
write per connection every 110 ms.

At `ebe71f9`, scale 1.3 held its rate on 22.5 cores, but with a p99 of 1.3 s and a maximum of 6.6 s in 30 s. So scale 1.0 is the highest load measured
within the 2 s promise.

## Against the baseline

`anticorrelated` at scale 1.0 with seed 5101, for 60 s on that machine, in three alternating runs of each commit.

| | `baseline` | `09f1403` |
| --- | --- | --- |
| freshness p99 of each run | 18,645, 19,612, 1,291 | 759, 320, 265 |
| load held | 1 of 3 | 3 of 3 |
| server cores | 23.2 to 24.6 | 20.7 to 20.8 |
| resident GB | 32 to 33 | 26 |
| shipped | 4.0 to 4.1 | 3.5 |
| verified / wrong | 37 / 0 | 71 / 0 |

## Hard cases

`anticorrelated` at scale 0.15 with seed 9301 and `standby_zones` off, for 25 s, with the engine and nodes of `4cce8c5`. Three runs at a time shared the machine, on 10 or 11 vCPUs each.

| variant | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | one-shot p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | yes | 115 / 222 / 374 | 143 | 70 | 75 | 260 | 4.1 | 4.7 | 1.8 | 63 / 0 |
| coarse | yes | 115 / 212 / 287 | 89 | 25 | 25 | 152 | 3.7 | 4.6 | 1.4 | 113 / 0 |
| limits | yes | 117 / 215 / 300 | 82 | 26 | 35 | 160 | 4.2 | 5.0 | 3.8 | 103 / 0 |
| yard | yes | 120 / 217 / 283 | 84 | 22 | 22 | 184 | 3.5 | 4.7 | 1.8 | 78 / 0 |
| dock | yes | 120 / 216 / 298 | 80 | 28 | 34 | 156 | 3.2 | 4.5 | 0.4 | 87 / 0 |
| threshold-min | yes | 120 / 216 / 310 | 83 | 31 | 27 | 146 | 3.5 | 4.7 | 1.8 | 85 / 0 |
| threshold-max | yes | 119 / 214 / 279 | 76 | 21 | 22 | 138 | 3.4 | 4.9 | 1.8 | 89 / 0 |
| wide-clouds | yes | 138 / 300 / 630 | 263 | 249 | 326 | 383 | 5.1 | 6.0 | 1.8 | 36 / 0 |
| burst | yes | 136 / 299 / 444 | 215 | 127 | 121 | 273 | 4.5 | 4.8 | 1.8 | 67 / 0 |
| repricing | no | 696 / 2,607 / 3,521 | 384 | 2,349 | 2,687 | 2,744 | 5.9 | 5.2 | 2.5 | 57 / 0 |
| HTTP | yes | 124 / 219 / 278 | 125 | 30 | 36 | 322 | 3.6 | 4.7 | 1.8 | 74 / 0 |
| WebSocket | yes | 120 / 639 / 14,207 | 783 | 5,239 | 5,698 | 1,252 | 4.1 | 4.9 | 1.8 | 46 / 0 |

A repricing needs about 2.3 times the steady CPU time for 10 s. With 22 vCPUs its p99 was 344 ms (seed 9201); without that reserve, answers lag and then catch up.
The WebSocket run had a p99 of 234 ms for its first 10 s, and then a stall whose cause is not known. A hot spot of 100,000 trucks at scale 1.0 had a p99 of 3.7 s on 22.9 cores,
with the older engine of `d390584`.

## More machines

`anticorrelated`, with [one role per node](../docs/deployment.md#sizing), `standby_zones` off, and drivers on their own machines. The
machines are joined by tunnels with a round trip of at least 2 ms, which take up to a core more on each. Scale 1 ran for 50 s
after 70 s of warm-up, and scale 3, with 120 partitions, for 60 s after 45 s. The commits are `d3fdb68` and `9df48ec`.

| scale, machines × vCPUs | seed | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 24 × 2 | 6203 | yes | 198 / 785 / 2,764 | 444 | 323 | 365 | 18.7 | 33.2 | 3.4 | 28 / 0 |
| 3, 24 × 8 | 6205 | yes | 64 / 393 / 7,128 | 531 | 511 | 484 | 63.3 | 71.2 | 7.2 | 4 / 0 |

| target | measured | met |
| --- | --- | --- |
| Scale 1.0 within 500 ms on 32 cores of small machines | 785 ms on 48 | no |
| Scale 3: p99 within 1 s, on at most 1.5 times the cores per unit | 393 ms, 1.13 times | yes |
| Scale 3: maximum within 2 s | 7.1 s | no |
| Scale 10, and 1,000 machines | not measured | |

## Faults

[fault-tests.md](fault-tests.md) has the checked fault runs. These ran without the history checker, and no killed node was
restarted. Every verified answer was exact, and no cut decreased.

**Scale 1.0 on one machine.** One of three nodes ends 25 s into the window, at `66703a0` with seed 6402.

| run | highest freshness | highest ack p99 of a 5 s interval | verified / wrong |
| --- | --- | --- | --- |
| SIGKILL | 12.7 s | 3.7 s | 30 / 0 |
| SIGKILL | 11.1 s | 3.7 s | 32 / 0 |
| SIGKILL, on a host so contended that the load was not held before it | 54 s | 58 s | 7 / 0 |
| SIGTERM, a restart 32 s later, and the next 130 s | 1.8 s | 0.6 s | 80 / 0 |

After a kill, the survivors need about 90 s of CPU time for new leaders, zones, first answers and compilation, and the machine has about 10 spare vCPUs.
See [the journal](inventories.md). Draining and adding a node were last timed at `ebe71f9`, before moves were paced: 5.9 and 26 s.

**Scale 3 on 24 machines in three sites,** at `ebe71f9` with seed 6501, in one run with 7 verified answers. Gateways have 6 vCPUs and the
others 8. In the 40 s before the first fault it took 66 cores, with a p99 of 210 to 550 ms per 5 s and a maximum of 2.0 s. The faults follow
each other. The curve is that of one of four drivers.

| fault | highest freshness in each 5 s from the fault, in s | longest delay at any driver | target |
| --- | --- | --- | --- |
| A partition node loses power | 3.8, 6.2, 2.0, 1.7, 0.9, 0.5 | 8.3 s | 2 s |
| A coordinator is cut off | 5.4, 10, 15, 20, 25, 30, 33 | 33 s | 2 s |
| Their whole site is cut off | from 5.6 to 85 in 85 s, then 2.4, 2.9, 2.4, 4.6, 8.9 | 85 s | 10 s |

A zone of that scale holds a million filters, and takes 6 to 19 s of CPU time to load on a coordinator that is already busy. After
the site's loss, acknowledgements were up to 28 s late, and still 12 s when the run ended. In all, 53 queries failed; the 12 that the drivers logged were
one-shot queries that timed out.
