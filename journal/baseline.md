# The baseline

Commit `c204c1d846bf537e77c556319efcf778b2e305d5`, tagged `baseline`, is the first version with the whole design. Later
versions are measured against it.

Except in the last section, all runs are single runs on AMD EPYC (family 26) virtual machines, one node per machine, after 60 s of warm-up. Many ran
at the same time on shared hosts, which costs up to twice the CPU time: see [scale-out.md](scale-out.md). Times are in ms.

## With default flags

Scale 1.0 ran on 5 machines of 8 vCPUs with one driver, and scale 0.1 on 3 of 4 vCPUs, for 120 s. Scales 0.25 and 0.5 ran
on 9 of 4 vCPUs, for 90 s.

| workload | scale | seed | held | updates/s | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| independent | 1.0 | 4101 | no | 64,977 | 790 / 19,612 / 64,847 | 9,691 | 18,760 | 21,037 | 27.4 | 18 / 0 |
| anticorrelated | 1.0 | 4102 | no | 69,451 | 4,391 / 39,387 / 91,706 | 11,706 | 39,256 | 52,396 | 27.4 | 15 / 0 |
| resurface | 1.0 | 4103 | no | 6,471 | 1,003 / 49,349 / 133,070 | 156,762 | 54,362 | 51,872 | 16.0 | 1 / 0 |
| hotspot | 1.0 | 4104 | no | 33,626 | 3,537 / 30,540 / 131,755 | 102,498 | 33,980 | 35,160 | 23.4 | 1 / 0 |
| independent | 0.5 | 4207 | no | 35,668 | 638 / 12,771 / 35,165 | 18,842 | 12,493 | 13,656 | 15.2 | 5 / 0 |
| anticorrelated | 0.5 | 4208 | no | 38,306 | 6,005 / 53,543 / 100,882 | 25,952 | 56,328 | 57,377 | 17.7 | 1 / 0 |
| resurface | 0.25 | 4209 | no | 14,998 | 83 / 982 / 2,361 | 593 | 1,021 | 1,115 | 12.1 | 84 / 0 |
| hotspot | 0.25 | 4210 | yes | 14,989 | 76 / 194 / 551 | 247 | 123 | 124 | 12.3 | 92 / 0 |
| independent | 0.1 | 4122 | yes | 6,005 | 100 / 191 / 371 | 91 | 51 | 49 | 3.9 | 401 / 0 |
| anticorrelated | 0.1 | 4121 | yes | 5,999 | 97 / 191 / 391 | 144 | 75 | 85 | 4.6 | 389 / 0 |

Scale 0.1 holds with a maximum freshness under 2 s, and `hotspot` holds 0.25. `resurface` missed 0.25 only by the driver's
lag of 130 ms. The collapse at 0.5 and 1.0 was largely the driver's: ZGC touches new heap pages slowly on these machines.

## With pre-touched heaps and two G1 drivers

On 5 machines of 8 vCPUs, for 90 s. The next two rows are commit `78a4dc8`, at the same time on other machines.

| workload | scale | seed | held | updates/s | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| independent | 1.0 | 4301 | yes | 60,040 | 115 / 2,290 / 24,702 | 334 | 2,546 | 3,434 | 24.3 | 31 / 0 |
| anticorrelated | 1.0 | 4302 | no | 60,065 | 4,985 / 27,329 / 74,707 | 519 | 33,260 | 24,592 | 29.3 | 44 / 0 |
| independent, `78a4dc8` | 1.0 | 4301 | yes | 60,024 | 211 / 5,689 / 13,395 | 478 | 5,706 | 7,037 | 27.2 | 40 / 0 |
| anticorrelated, `78a4dc8` | 1.0 | 4302 | yes | 60,038 | 172 / 2,992 / 33,646 | 393 | 8,118 | 7,287 | 25.9 | 25 / 0 |

The update rate holds, but single zones fall behind, because a zone is one thread. The two versions differ by less than
the machines do, so these pairs prove no gain.

## Variants

`anticorrelated` on 3 machines of 4 vCPUs, with default flags, for 120 s.

| variant or protocol | scale | seed | held | updates/s | freshness p50 / p99 / max | ack p99 | move p99 | subscribe p99 | server cores | verified / wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| coarse | 0.25 | 4110 | yes | 15,017 | 109 / 372 / 1,243 | 955 | 292 | 294 | 6.3 | 185 / 0 |
| yard | 0.25 | 4111 | no | 14,999 | 136 / 5,550 / 28,776 | 333 | 6,324 | 7,365 | 7.4 | 106 / 0 |
| wide-clouds | 0.25 | 4112 | no | 15,019 | 26,657 / 119,079 / 131,342 | 1,452 | 121,635 | 125,436 | 7.8 | 71 / 0 |
| dock | 0.25 | 4113 | yes | 15,004 | 108 / 230 / 601 | 157 | 161 | 155 | 4.9 | 141 / 0 |
| threshold-min | 0.25 | 4114 | no | 15,018 | 183 / 14,934 / 18,695 | 369 | 18,465 | 17,220 | 7.3 | 112 / 0 |
| threshold-max | 0.25 | 4115 | yes | 15,012 | 137 / 8,335 / 13,781 | 472 | 6,107 | 6,865 | 7.1 | 130 / 0 |
| repricing | 0.25 | 4116 | no | 23,363 | 13,763 / 45,679 / 105,713 | 1,661 | 47,546 | 44,663 | 7.8 | 117 / 0 |
| burst | 0.25 | 4117 | yes | 20,005 | 254 / 9,601 / 13,211 | 784 | 8,634 | 9,929 | 7.6 | 115 / 0 |
| limits | 0.25 | 4118 | yes | 15,012 | 356 / 6,750 / 11,119 | 260 | 7,418 | 8,569 | 8.5 | 172 / 0 |
| http | 0.25 | 4119 | yes | 15,009 | 117 / 410 / 1,412 | 231 | 379 | 389 | 6.8 | 136 / 0 |
| websocket | 0.25 | 4120 | no | 6,200 | 0 / 79,167 / 129,590 | 126,878 | 85,787 | 81,461 | 4.2 | 9 / 0 |

## Faults that the baseline has

- **A wrong answer.** Simulation seeds 131874 and 189900, of the range 100,000 to 199,999, give a truck probability 1
  instead of 0.94 and 0.30. No cluster run sampled it. Commit `8c32577` fixes it.
- **A failover storm.** On 16 or 24 machines of 2 vCPUs, the 30,000 subscriptions of scale 1.0 had not finished after
  4 minutes. Gateways took busy coordinators for dead about 11,000 times, and each failover loaded the zone again.

## Against a later commit

Scale 1.0 with seed 4242, on one 32-core machine with the driver, in three alternating runs of each commit.

| | `baseline` | `b998ddd` |
| --- | --- | --- |
| freshness p99 of each run | 7,418, 6,504, 18,301 | 33,112, 35,586, 35,324 |
| load held | 2 of 3 | 0 of 3 |
| server cores | 23.7 to 24.3 | 24.7 to 24.9 |
| zones | 37 | 44 to 45 |
| candidates of the largest zone | 163,347 to 190,311 | 318,093 to 348,990 |
| changes shipped per update | 4.1 to 4.4 | 5.8 to 7.4 |
| disconnects | 0 | 25,826 to 65,534 |
| verified / wrong | 29 / 0 | 12 / 0 |

The later commit is 4.8 times worse at the median when the CPUs are saturated. The cause is not isolated. Candidates are the
zone limit (`910d38d`), zone division (`b62d2ca`), shared batches (`22c25a7`) and gateway switching (`e7fc95f`).

It was not bisected, but profiles of overloaded runs showed three causes:

- Each stale connection probed other gateways with a whole one-shot query. Sorting those answers alone took 0.9 core. The probe
  now has a distance limit of 0, which the index answers.
- Zones were halved while the fleet loaded, which left 37 in the US instead of 27. Cold zones are now divided again.
- Growing heaps stalled nodes and the driver; see [memory.md](memory.md). The baseline has that fault too.

The same comparison with `09f1403` (seed 5101, 60 s after 30 s) is in [earlier-runs.md](earlier-runs.md#against-the-baseline).
Its candidate still had the early marking that memory.md describes.
