# Runs during the work on version 0.2.0

Each section names its commit. [The manual](../docs/performance.md) has the latest figure for each workload, and [earlier-runs.md](earlier-runs.md) the runs of 0.1.0 and before.
In the load runs no sampled answer was wrong, no cut decreased, no update failed and no node exited.

## Method

    bin/skyline bench --workload anticorrelated --scale 1 --seed 21121 --url "$GATEWAYS" --warmup 45 --duration 60 --json

- **Load:** 2,000,000 trucks, 60,000 updates/s and 30,000 standing queries. Each row is one run on a new cluster, with one node per machine, all roles, default settings and no TLS.
- **Hardware:** AMD EPYC virtual machines with 8 vCPUs, 32 GB and AVX-512, on shared hosts. The driver has one more such machine. A core below is a vCPU.
  Processor speed can differ by a factor of 2 between machines, and steal time was up to 11% where it was sampled.
- **Network:** the machines are joined by tunnels, which use the machines' own CPU time in addition to *server cores*. They also lose packets: the interfaces
  of the drivers that received over 100 MB/s dropped 10,000 to 15,000 each. That may explain some maxima of several seconds; it was not established.
- Times are in ms. *Held* is `load_held`, which does not include freshness. Freshness starts at the acknowledgement, so read it together with *ack p99*.
  *Shipped* is candidate changes per update. Cores and memory are sums over the nodes.

## Final runs on one machine

Three nodes and the driver share an otherwise idle AMD EPYC machine of 32 vCPUs and 128 GB. Warm-up and window are 35 and 30 s. For the variants they are 45 and 60 s,
so that the window is one whole period. *Host wait* is the time for which the vCPUs waited for their host, over the whole run.

| workload, commit | seed | host wait, s | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `overlap`, `6fa477f` | 40710 | 28 | yes | 170 / 6,463 / 9,096 | 301 | 4,432 | 5,509 | 22.1 | 24.4 | 2.9 | 20 / 0 |
| `overlap --port-pickups 10000`, `6fa477f` | 40711 | 13 | no | 14,541 / 39,027 / 40,153 | 25,444 | 39,617 | 36,569 | 24.4 | 22.4 | 0.1 | 12 / 0 |
| `depot`, `6fa477f` | 40712 | 281 | no | 152 / 1,307 / 3,210 | 5,181 | 296 | 1,492 | 16.5 | 18.7 | 2.5 | 18 / 0 |
| `resurface`, `6fa477f` | 40713 | 27 | yes | 126 / 398 / 1,195 | 165 | 373 | 442 | 15.7 | 22.3 | 2.7 | 27 / 0 |
| `anticorrelated --variant burst`, `6fa477f` | 40714 | 35 | no | 152 / 555 / 1,665 | 8,929 | 536 | 622 | 19.3 | 22.9 | 2.8 | 27 / 0 |
| `anticorrelated --variant repricing`, `6fa477f` | 40715 | 33 | no | 259 / 1,341 / 2,737 | 28,328 | 1,002 | 1,160 | 24.0 | 23.2 | 3.1 | 24 / 0 |

- `overlap` had a p99 of 4.3 to 7.0 s in five of the window's six intervals of 5 s, and 507 ms in the other.
- With 10,000 pickups at the port, 6,407 queries failed, 154 were reset, and 42,600 updates/s were acknowledged. The p99 per interval was near 1 s for 20 s, and then grew until the end.
  Operations were outstanding 10 s after the window, so the latencies are lower bounds.
- `depot` acknowledged 54,900 updates/s. Its host wait was 8 or more times that of the other runs, and the driver lagged by 2.1 s at the p99.
- `resurface` had a p99 of 229 to 237 ms in four intervals, and 690 and 327 ms in the last two. It had 29 refetches.
- `burst` acknowledged 81,900 updates/s and `repricing` 93,300. Most of their ack latency is the wait in the driver (p99 7.8 and 28.3 s). Updates of `repricing` were outstanding 10 s after the window.

### Alternating with version 0.1.0

Each seed ran first on 0.1.0 (`edc39c7`) and then on the later commit, each with its own driver. The six runs of a workload shared one machine.

| workload, commit | seed | host wait, s | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `anticorrelated`, 0.1.0 | 40720 | 11 | yes | 121 / 228 / 450 | 114 | 54 | 61 | 13.9 | 15.3 | 3.2 | 23 / 0 |
| | 40721 | 3 | yes | 119 / 226 / 413 | 120 | 51 | 55 | 14.6 | 15.3 | 3.5 | 23 / 0 |
| | 40722 | 176 | yes | 130 / 258 / 508 | 152 | 104 | 111 | 16.3 | 15.4 | 3.3 | 18 / 0 |
| `anticorrelated`, `fb090c3` | 40720 | 22 | yes | 124 / 245 / 474 | 209 | 84 | 79 | 16.5 | 21.4 | 2.7 | 23 / 0 |
| | 40721 | 28 | yes | 137 / 281 / 614 | 181 | 170 | 213 | 19.0 | 21.9 | 2.9 | 20 / 0 |
| | 40722 | 9 | yes | 124 / 241 / 409 | 126 | 65 | 70 | 17.4 | 21.6 | 2.9 | 23 / 0 |
| `independent`, 0.1.0 | 40730 | 45 | yes | 120 / 240 / 570 | 128 | 51 | 109 | 14.4 | 13.7 | 2.0 | 30 / 0 |
| | 40731 | 128 | yes | 129 / 260 / 691 | 134 | 75 | 66 | 16.3 | 14.0 | 2.1 | 26 / 0 |
| | 40732 | 61 | yes | 119 / 238 / 609 | 137 | 48 | 49 | 14.9 | 14.3 | 2.1 | 29 / 0 |
| `independent`, `9688e6f` | 40730 | 148 | yes | 116 / 233 / 479 | 160 | 88 | 108 | 12.8 | 16.5 | 1.3 | 27 / 0 |
| | 40731 | 18 | yes | 116 / 221 / 399 | 127 | 42 | 43 | 11.8 | 17.0 | 1.4 | 29 / 0 |
| | 40732 | 5 | yes | 116 / 219 / 378 | 113 | 37 | 39 | 11.9 | 17.0 | 1.4 | 30 / 0 |
| `hotspot`, 0.1.0 | 40740 | 8 | yes | 119 / 226 / 378 | 115 | 52 | 53 | 15.1 | 16.5 | 3.6 | 23 / 0 |
| | 40741 | 296 | yes | 162 / 1,030 / 3,495 | 260 | 660 | 432 | 18.1 | 16.6 | 3.6 | 14 / 0 |
| | 40742 | 16 | yes | 119 / 226 / 370 | 122 | 49 | 45 | 15.6 | 15.7 | 3.3 | 21 / 0 |
| `hotspot`, `d1621e0` | 40740 | 96 | yes | 137 / 534 / 5,292 | 307 | 777 | 1,203 | 18.8 | 22.6 | 2.9 | 19 / 0 |
| | 40741 | 212 | yes | 180 / 895 / 6,767 | 277 | 1,549 | 1,437 | 21.0 | 22.9 | 3.0 | 15 / 0 |
| | 40742 | 135 | yes | 176 / 786 / 7,594 | 241 | 1,283 | 3,742 | 20.8 | 23.0 | 2.9 | 16 / 0 |

The later commits take more cores than 0.1.0 on every seed of `anticorrelated` (1.1 to 4.4) and `hotspot` (2.9 to 5.2), and fewer on `independent` (1.6 to 4.6).
On `hotspot` they exceed 2 s in every run, and reset 140, 381 and 218 queries. The p99 per interval was highest in the first 10 s of each window, and 255 to 403 ms in the last 5 s.

### With the final thread priorities

`b7faa94` changes the priorities of the compiler's and the zones' threads. These runs shared one machine, in this order. The driver of 0.1.0 lacks `metro`, so that of `b7faa94` drove its cluster with `--url`.

| workload, commit | seed | host wait, s | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `metro`, 0.1.0 | 40750 | 3 | no | 14,238 / 37,716 / 40,403 | 3,383 | 38,371 | 38,142 | 28.5 | 31.7 | 4.6 | 21 / 0 |
| `metro`, `b7faa94` | 40750 | 26 | yes | 129 / 255 / 458 | 157 | 82 | 89 | 17.5 | 18.9 | 1.9 | 29 / 0 |
| `hotspot`, `b7faa94` | 40742 | 21 | yes | 173 / 3,381 / 8,576 | 313 | 1,377 | 1,404 | 22.1 | 22.7 | 2.9 | 20 / 0 |
| `depot`, `b7faa94` | 40752 | 170 | yes | 147 / 381 / 1,190 | 235 | 266 | 311 | 18.3 | 18.8 | 2.8 | 23 / 0 |
| `overlap`, `b7faa94` | 40753 | 53 | no | 361 / 33,980 / 40,257 | 24,478 | 26,296 | 21,709 | 22.8 | 28.2 | 3.2 | 9 / 0 |
| `anticorrelated`, `b7faa94` | 40721 | 196 | yes | 142 / 290 / 896 | 184 | 188 | 240 | 18.1 | 21.7 | 2.9 | 20 / 0 |
| `resurface`, 0.1.0 | 40754 | 37 | yes | 123 / 521 / 1,389 | 221 | 498 | 504 | 14.4 | 17.2 | 3.3 | 25 / 0 |
| `resurface`, `b7faa94` | 40754 | 9 | yes | 125 / 458 / 1,363 | 190 | 451 | 462 | 17.1 | 22.3 | 2.8 | 27 / 0 |

- **`hotspot` is a regression against 0.1.0, and host wait does not explain it.** With the same seed and a similar host wait, on another machine, 0.1.0 had 226 / 370 ms on 15.6 cores.
  This run reset 626 queries. The cause is not known. [One run at `799d7a7`](#one-machine), with another seed, had 243 / 733 ms.
- `overlap` acknowledged 36,300 updates/s; 5 queries failed and 1,073 were reset. On `metro`, 0.1.0 failed 48 queries and reset 8,896.
  In both runs operations were outstanding 10 s after the window, so the latencies are lower bounds.
- The zone map of `depot` was still changing when the driver's wait for it ended.
- Not run: the second and third pairs of `metro` and `resurface`; 0.1.0 on `depot`, `overlap` and the variants; and the baseline `c204c1d`.

### Short windows

These earlier runs have one window of 15 s after 20 s of warm-up, with the worst events of each workload.

| workload | freshness p99 / max | ack p99 | move p99 | server cores | resident GB |
| --- | --- | --- | --- | --- | --- |
| `resurface` | 642 / 1,415 | 237 | 471 | 16.4 | 22 |
| `anticorrelated --variant dominant-churn` | 1,339 / 2,796 | 366 | 1,300 | 21.6 | 25 |
| `anticorrelated --variant repricing` | 2,167 / 3,459 | 19,120 | 1,188 | 23.3 | 23 |

## One machine

Three nodes and the driver share an otherwise idle machine of 32 vCPUs, which is the hardware of the targets. The commit is `799d7a7`, with 35 s of warm-up and a window of 30 s.

| workload | seed | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `metro` | 30601 | yes | 120 / 235 / 557 | 204 | 72 | 54 | 16.1 | 21.4 | 2.0 | 27 / 0 |
| `depot` | 30602 | yes | 127 / 263 / 2,269 | 218 | 127 | 169 | 18.8 | 22.0 | 3.7 | 29 / 0 |
| `hotspot` | 30604 | yes | 119 / 243 / 733 | 206 | 113 | 181 | 17.2 | 23.3 | 2.8 | 22 / 0 |

`metro` and `hotspot` meet their freshness targets here, and `depot` misses only the maximum. None had a refetch.

`resurface`, with [shared changes](shared-changes.md), has a p99 of 331 ms and a maximum of 1,036 ms on 12.5 cores and 21.9 GB, in one run beside other jobs.
Another run, at a load average of 107, gave 2.6 and 6.9 s.

## Against version 0.1.0

The two versions run alternately on one such machine. `anticorrelated` has seed 30411, 40 s of warm-up and a window
of 45 s; `independent` has seed 30517, 35 s and 30 s. *Host wait* is the time for which the vCPUs waited for their host. Every run held the load.

| workload, version | host wait, s | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `anticorrelated`, 0.1.0 | 26 | 119 / 232 / 517 | 270 | 69 | 83 | 14.8 | 15.6 | 3.4 | 29 / 0 |
| | 15 | 119 / 227 / 379 | 129 | 55 | 54 | 15.7 | 16.0 | 3.4 | 27 / 0 |
| | 51 | 118 / 222 / 374 | 128 | 48 | 51 | 14.0 | 15.4 | 3.3 | 30 / 0 |
| `anticorrelated`, `f1c1550` | 5 | 121 / 237 / 725 | 133 | 59 | 56 | 14.8 | 21.7 | 2.7 | 35 / 0 |
| | 207 | 137 / 290 / 666 | 181 | 142 | 183 | 16.8 | 21.4 | 2.6 | 29 / 0 |
| | 116 | 120 / 237 / 423 | 121 | 59 | 58 | 15.5 | 21.5 | 2.6 | 33 / 0 |
| `independent`, 0.1.0 | 198 | 121 / 245 / 590 | 138 | 73 | 79 | 14.8 | 14.1 | 2.1 | 30 / 0 |
| | 97 | 121 / 245 / 562 | 109 | 58 | 73 | 14.2 | 14.2 | 2.0 | 32 / 0 |
| | 49 | 120 / 240 / 630 | 102 | 48 | 58 | 14.2 | 14.0 | 2.0 | 32 / 0 |
| `independent`, `799d7a7` | 43 | 118 / 230 / 575 | 151 | 60 | 81 | 11.1 | 17.9 | 1.3 | 31 / 0 |
| | 99 | 115 / 222 / 388 | 118 | 44 | 52 | 12.4 | 18.1 | 1.3 | 27 / 0 |
| | 28 | 117 / 220 / 372 | 102 | 37 | 40 | 11.0 | 18.3 | 1.3 | 32 / 0 |

`f1c1550` hides a truck with two filters instead of three. It takes 6 GB more than 0.1.0, which includes the standbys and the heap that is kept resident for a takeover.
One more run, at `a75a016` with seed 30412 on a machine that also ran other jobs and a profiler, did not hold the load: its p99 was 1,775 ms and its maximum 5,472 ms.

## Seven machines

The commit is `43f1b0c`.

| workload | seed | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | 21133 | yes | 113 / 223 / 533 | 181 | 70 | 66 | 15.5 | 19.2 | 1.3 | 37 / 0 |
| `metro` | 21120 | yes | 126 / 272 / 704 | 215 | 159 | 252 | 21.1 | 22.9 | 1.9 | 42 / 0 |
| `anticorrelated` | 21121 | yes | 114 / 456 / 3,893 | 651 | 494 | 455 | 23.8 | 25.3 | 2.8 | 31 / 0 |
| `depot` | 21122 | yes | 129 / 280 / 997 | 184 | 150 | 191 | 23.7 | 25.3 | 3.0 | 39 / 0 |
| `hotspot` | 21131 | yes | 123 / 1,513 / 8,286 | 400 | 1,705 | 2,404 | 25.5 | 26.2 | 2.7 | 31 / 0 |
| `resurface` | 21132 | no | 126 / 1,854 / 13,574 | 2,650 | 2,296 | 2,689 | 21.9 | 28.8 | 2.6 | 27 / 0 |
| `overlap` | 21123 | no | 131 / 24,920 / 68,445 | 538 | 19,939 | 23,495 | 26.5 | 34.3 | 3.2 | 26 / 0 |
| `overlap --port-pickups 10000` | 21130 | no | 35,553 / 69,665 / 70,598 | 16,179 | 69,140 | 69,992 | 18.4 | 25.9 | 0.2 | 27 / 0 |
| `anticorrelated --variant repricing` | 21141 | no | 185 / 7,541 / 17,829 | 34,603 | 4,907 | 6,181 | 29.7 | 34.6 | 3.2 | 18 / 0 |
| `anticorrelated --variant burst` | 21142 | no | 130 / 1,436 / 7,774 | 8,237 | 1,320 | 2,107 | 24.1 | 27.4 | 2.8 | 23 / 0 |
| `anticorrelated --variant dominant-churn` | 21143 | no | 153 / 8,978 / 22,704 | 60,097 | 9,650 | 9,437 | 17.1 | 36.8 | 2.8 | 2 / 0 |

- In both `overlap` runs some queries did not advance during the whole window, so the maxima are lower bounds. In the first, ticks of two zones took 10 to 13 s. 9 and 154
  queries failed; those that the driver logged were one-shot queries that timed out. The 10,000 pickups took 105 s to subscribe.
- The zone map of `depot` was still changing when the driver's wait for it ended.
- `hotspot` had a p99 of 1.8 to 3.0 s in the first 25 s of its window, and 279 to 422 ms in the last 30 s.
- `dominant-churn` acknowledged 28,900 updates/s, and sent 327 MB/s to the driver. In the three variants the driver's own lag reached 7 to 57 s at the p99,
  so these runs do not separate the limit of the cluster from that of one driver and its network.
- The cluster of seed 21123 may have received a few seconds of updates from the preceding run's driver before its fleet was loaded. It would then have been verified from the change feeds, which adds to its cores.

## Four machines

The commit is `f1c1550`, which precedes small changes of the engine, the writer throttle and the heap reserve. Except on `independent`, most servers were 65 to 85% busy, tunnels included.

| workload | seed | held | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | resident GB | shipped | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | 21100 | yes | 98 / 223 / 567 | 501 | 69 | 72 | 12.3 | 18.5 | 1.3 | 47 / 0 |
| `metro` | 21101 | no | 128 / 1,122 / 4,306 | 1,082 | 652 | 1,177 | 17.7 | 22.1 | 1.9 | 38 / 0 |
| `anticorrelated` | 21102 | no | 137 / 1,496 / 9,394 | 2,384 | 1,271 | 1,620 | 17.9 | 25.9 | 2.8 | 21 / 0 |
| `depot` | 21103 | no | 145 / 2,804 / 6,104 | 5,460 | 2,322 | 2,677 | 19.1 | 23.5 | 2.6 | 24 / 0 |
| `hotspot` | 21104 | no | 136 / 895 / 6,910 | 2,165 | 949 | 993 | 17.7 | 26.6 | 2.7 | 25 / 0 |
| `resurface` | 21105 | no | 152 / 2,830 / 9,638 | 1,428 | 2,460 | 3,525 | 18.7 | 27.7 | 2.9 | 27 / 0 |
| `overlap` | 21106 | no | 196 / 42,893 / 70,248 | 28,951 | 44,564 | 55,345 | 17.9 | 31.2 | 2.7 | 15 / 0 |
| `anticorrelated --variant repricing` | 21110 | no | 142 / 1,726 / 8,290 | 52,396 | 1,226 | 1,435 | 16.2 | 28.8 | 3.4 | 17 / 0 |
| `anticorrelated --variant burst` | 21111 | no | 125 / 816 / 10,542 | 20,316 | 781 | 834 | 17.2 | 27.2 | 2.6 | 20 / 0 |
| `anticorrelated --variant dominant-churn` | 21112 | no | 124 / 6,824 / 22,848 | 77,595 | 7,053 | 6,046 | 10.8 | 31.6 | 2.6 | 4 / 0 |
| `anticorrelated`, on eight machines | 21102 | yes | 126 / 689 / 9,730 | 902 | 835 | 862 | 18.9 | 27.0 | 2.8 | 28 / 0 |
| `anticorrelated`, with version 0.1.0 as a control | 21102 | no | 117 / 1,112 / 8,053 | 4,903 | 1,351 | 1,448 | 16.0 | 16.0 | 3.4 | 13 / 0 |

- Version 0.1.0 does not hold `anticorrelated` on these four machines either, although it does on [one machine of 32 vCPUs](earlier-runs.md#scale-10). It takes 1.9 cores and 10 GB less here.
- `overlap` acknowledged 41,500 updates/s, and 15 of its queries failed. `dominant-churn` acknowledged 17,000.
- `overlap --port-pickups 10000` (seed 21113) took 184 s to subscribe, and was stopped before its load began.

## Targets

The targets are set for one machine of 32 cores, and the figures are those of the seven machines. More nodes take more cores and memory in sum.

| workload | target: freshness p99 / max | met | target: server cores | met |
| --- | --- | --- | --- | --- |
| `independent` | 250 / 1,000 | yes | 10 | no |
| `metro` | 250 / 1,000 | only the maximum | 10 | no |
| `anticorrelated` | 250 / 1,000 | no | 12 | no |
| `depot` | 300 / 1,000 | yes | 14 | no |
| `hotspot` | 300 / 1,000 | no | 14 | no |
| `resurface` | 300 / 1,000 | no | 12 | no |
| `overlap` | 500 / 1,000 | no | 18 | no |
| `overlap --port-pickups 10000` | maximum 2,000 | no | | |
| `repricing`, `burst` | 1,000 / 2,000 | no | | |

| other target | met |
| --- | --- |
| 16 GB for all nodes | no |
| Move p99 within 100 ms | only on `independent` |
| First answer p99 within 250 ms, or 500 ms at the port | only on `independent` and `depot` |
| The worst of 200 draws of the [sweep](../docs/dev/engine-benchmark.md#sweep) costs at most 5 times the median | [no](partial-certificates.md#results) |
| `resurface`: no refetch when one dominant truck vanishes | not measured by itself; all events of the window caused 55 |
| `overlap`: twice the trucks cost at most 2.5 times the CPU time | not measured on a cluster |
| Scale 3 and scale 10 | not measured at these commits |

## Faults

Seven runs at commit 799d7a7 cover every fault kind, 4.4 million acknowledged updates, 11.2 million frames and 8,050 answers compared with the oracle.
Each had its nodes and the driver on one 8-vCPU AMD EPYC VM, with `anticorrelated` or `metro`. One of them added and drained nodes under `external`.
[The journal](independent-check.md) has each run, the checks of upgrades, backups and power loss, and what was not checked.

No run lost an update, gave a wrong answer or decreased a cut. **Two verdicts failed, and above scale 0.02 answers miss the 2 s target after a kill.**

- **`listing`**, 515 times in six runs. The reported gaps were 1.6 to 9.4 s, nearly all at the start of the load or after a restart, while the JVMs compile.
- **`rejoin_freshness`**, 2,512 times in two runs. The reported violations follow `old-disk-lagging` and `overlap`.

Five runs at scale 0.02 injected 59 faults, of which 8 reset over 1% of the queries. Times are the median and the maximum, in seconds.

| fault | count | writes resume | every query is fresh |
| --- | --- | --- | --- |
| `kill` | 6 | 0.3 / 0.6 | 0.7 / 1.3 |
| `restart` | 2 | 0.1 / 0.1 | 0.3 / 0.3 |
| `pause` | 4 | 0.8 / 1.0 | 1.8 / 2.6 |
| `partition`, `one-way-partition`, `link-loss` | 8 | 0.8 / 1.6 | 3.5 / 8.6 |
| `empty-disk`, `old-disk`, `corrupt-disk` | 12 | 0.2 / 0.5 | 0.6 / 1.1 |
| `clock-jump`, `slow-client` | 4 | 0.1 / 0.1 | 0.3 / 0.3 |
| `node-loss` | 4 | 0.4 / 0.6 | 1.6 / 1.9 |
| `control-loss` | 3 | 0.1 / 0.1 | 0.3 / 0.3 |
| `full-disk`, `overlap`, `overload`, from the repair | 6 | 0.2 / 0.4 | 0.4 / 1.1 |
| `majority-loss`, `old-disk-lagging`, from the restart | 6 | 7.8 / 12.3 | 12.9 / 19.0 |
| `region-loss`, from the restart | 2 | 8.7 / 9.1 | 14.3 / 14.6 |
| `restart-all`, from the restart | 2 | 14.2 / 14.6 | 23.5 / 23.5 |

At scale 0.1, every query was fresh 2.6 and 2.8 s after a kill, 3.6 and 4.3 s after a pause, and 7.3 and 9.4 s after the start of a partition.
At scale 1.0 on six such VMs, [two kills](zone-log.md#scale-10) delayed answers by up to 3.9 and 4.1 s, without the history checker.

The engine's simulation passed seeds 500,000 to 599,999 at commit f1c1550, with assertions on. The server has [its own simulation](../docs/dev/simulation.md).

## Command line

Wall time by `time bin/skyline ...` against 3 local nodes with 40 partitions, from one to three runs. The machine had 32
cores and was oversubscribed by other work (load average 30 for the small fleet, 60 to 80 for the large one). About 1.4 s of
each command is JVM start-up.

| command | 4 trucks | 2,000,000 trucks |
| --- | --- | --- |
| `query` (4,340 trucks in the large answer) | 1.5 s | 2.1 s |
| `watch` to its first answer, `explain`, `status` | | 2.0 s, 1.8 s, 1.7 s |
| `cluster start` on a new directory | 8 s | |
| `cluster stop` | | 3 s |

Single runs on the same machine and cluster, at a load average near 50:

| command | 4 trucks | 500,000 trucks (235 MB) |
| --- | --- | --- |
| `import` of CSV | 1.6 s | 16.8 s |
| `import` of a JSON Lines backup into an empty cluster | | 15.0 s |
| `export` to CSV, to JSON Lines | | 4.7 s, 3.6 s |
