# The runs of 0.7.0

**Problem.** The manual had figures of five versions, no comparison with the first version, and no run of three variants.

**Result.** 0.7.0 is 5 to 14 times faster than the first version on `anticorrelated`, and **with default settings still slower than 0.6.0**. With one evaluator per zone it is faster than both.
Six workloads held the full load, and the others did not. No verified answer was wrong. **Only `anticorrelated` has three runs of one build.**

## Method

The method is that of [the first comparison](cost-of-the-first-changes-of-0.7.0.md#method), with a warm-up of 15 s and a window of 25 s. Each group of runs had a new virtual machine of 32 AMD EPYC vCPUs and 128 GiB.
[The script](runs-of-0.7.0/run.py) ran the lines of a plan, and the five plans are beside it. Lines without a row below were skipped for lack of time. No run was discarded.
The first version refuses the fields that number updates, so its driver had [a patch](runs-of-0.7.0/driver-for-first-version.patch) that omits them.

Times are in ms, and rows are in the order of the runs. A variant's name stands for `anticorrelated` with it. *Warm* is the maximum delay of the warm-up.
*Degraded* is the number of zones without a second evaluator, every 5 s, usually of 16. *Wait* is the seconds for which the vCPUs waited for the host in the whole run. **Above about 50, a run measures the host as much as the build.**

## 1. Against the first version

| build | workload | seed | held | updates/s | p50 / p99 / max | late % | warm | move p99 | cores | GB | degraded | resets | verified | wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c204c1d8` | `anticorrelated` | 810101 | yes | 60,024 | 442 / 5,902 / 9,871 | 6.2 | 7,173 | 6,074 | 25.0 | 30.6 | | 0 | 17 | 33 |
| `2d715ef0` | `anticorrelated` | 810101 | yes | 59,991 | 174 / 434 / 809 | 0 | 10,018 | 232 | 19.7 | 23.2 | 12 16 16 16 13 12 10 9 | 0 | 16 | 16 |
| `2d715ef0` | `replay` | 810104 | no | 67,220 | 210 / 1,354 / 2,878 | 2.5 | 4,900 | 540 | 20.4 | 23.4 | 0 0 9 8 14 14 14 11 | 0 | 16 | 2 |
| `c204c1d8` | `anticorrelated` | 810102 | yes | 59,931 | 291 / 2,094 / 3,698 | 1.4 | 10,183 | 2,045 | 24.5 | 28.7 | | 0 | 15 | 7 |
| `2d715ef0` | `anticorrelated` | 810102 | yes | 59,953 | 174 / 426 / 1,849 | 0 | 2,818 | 242 | 21.3 | 23.0 | 0 0 0 0 9 9 8 8 | 4 | 16 | 4 |
| `2d715ef0` | `carrier-repricing` | 810105 | no | 75,079 | 4,063 / 8,315 / 12,248 | 78 | 21,824 | 1,185 | 21.5 | 25.6 | 0 9 17 17 17 17 17 17 | 1,273 | 7 | 1 |
| `c204c1d8` | `anticorrelated` | 810103 | no | 70,834 | 12,050 / 25,379 / 36,031 | 100 | 46,315 | 23,609 | 20.9 | 33.4 | | 88 | 1 | 577 |
| `2d715ef0` | `anticorrelated` | 810103 | no | 48,747 | 11,780 / 16,024 / 20,416 | 100 | 16,313 | 1,077 | 15.6 | 23.8 | 10 12 16 16 15 16 16 16 | 0 | 6 | 825 |
| `2d715ef0` | `dominant-pickups` | 810106 | no | 50,299 | 9,945 / 15,688 / 29,215 | 100 | 16,175 | 1,611 | 18.0 | 21.7 | 10 12 12 12 16 15 15 14 | 292 | 4 | 717 |
| `2d715ef0` | `burst`, 55 s | 810107 | no | 54,817 | 24,117 / 32,997 / 38,590 | 100 | 16,324 | 1,028 | 16.2 | 23.4 | 2 12 15 16 … 16 | 0 | 10 | 874 |

`2d715ef0` precedes the changes to [the start of a load](start-of-a-load.md). On the contended host both versions collapsed, and the first version acknowledged more updates. It also had 3 failed updates and 7 failed queries.

## 2. Compiler threads and the young generation

`9aa77c7d` is a trial branch. A has no extra flags, B has `-XX:CICompilerCount=4`, and C adds a young generation of 384 MB to B. B had the lowest p99 with each seed, and became the default.

| build | workload | seed | held | updates/s | p50 / p99 / max | late % | warm | move p99 | cores | GB | degraded | resets | verified | wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9aa77c7d` A | `anticorrelated` | 820101 | yes | 60,031 | 279 / 801 / 2,136 | 0.00 | 1,929 | 595 | 24.7 | 24.3 | 0 | 0 | 15 | 8 |
| `9aa77c7d` B | `anticorrelated` | 820101 | yes | 60,069 | 242 / 444 / 1,241 | 0 | 1,608 | 290 | 23.1 | 23.5 | 0 | 0 | 15 | 5 |
| `9aa77c7d` C | `anticorrelated` | 820101 | yes | 59,800 | 317 / 646 / 1,510 | 0 | 2,380 | 508 | 22.7 | 22.0 | 0 | 0 | 14 | 20 |
| `9aa77c7d` A | `anticorrelated` | 820102 | yes | 59,934 | 286 / 583 / 1,318 | 0 | 3,261 | 451 | 22.9 | 23.7 | 0 | 0 | 15 | 13 |
| `9aa77c7d` B | `anticorrelated` | 820102 | yes | 59,926 | 226 / 390 / 830 | 0 | 2,452 | 226 | 22.6 | 23.3 | 0 | 0 | 16 | 2 |
| `9aa77c7d` C | `anticorrelated` | 820102 | yes | 60,099 | 261 / 511 / 1,226 | 0 | 1,987 | 337 | 23.4 | 21.9 | 0 | 0 | 15 | 3 |
| `9aa77c7d` A | `metro` | 820104 | yes | 60,036 | 209 / 403 / 883 | 0 | 3,334 | 211 | 23.3 | 21.2 | 0 | 0 | 18 | 1 |
| `9aa77c7d` B | `metro` | 820104 | yes | 59,873 | 176 / 308 / 578 | 0 | 3,709 | 131 | 21.9 | 20.7 | 0 | 0 | 19 | 1 |
| `9aa77c7d` B | `highway` | 820105 | no | 72,551 | 2,302 / 6,111 / 10,283 | 67 | 18,154 | 2,507 | 24.3 | 28.0 | 0 16 … 16 | 1 | 8 | 3 |

## 3. Admission and thread priorities

`9c5a53a2` is a trial branch, run with 4 compiler threads. **Admission was worse than none in both pairs,** and that is not fixed. The holds of `dispatch` had a p99 of 393 ms with it, and 462 ms without.

| build | workload | seed | held | updates/s | p50 / p99 / max | late % | warm | move p99 | cores | GB | degraded | resets | verified | wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9c5a53a2` | `dispatch` | 830101 | no | 67,836 | 4,813 / 8,139 / 11,541 | 100 | 12,371 | 826 | 23.0 | 19.1 | | 0 | 11 | 23 |
| `9c5a53a2`, no admission | `dispatch` | 830101 | yes | 60,413 | 374 / 2,628 / 4,690 | 4.4 | 16,195 | 2,099 | 23.2 | 24.1 | | 5,605 | 11 | 7 |
| `9c5a53a2` | `hotspot` | 830103 | yes | 59,945 | 205 / 399 / 1,247 | 0 | 2,227 | 223 | 23.7 | 23.5 | 0 | 0 | 16 | 0 |
| `9c5a53a2` | `resurface` | 830104 | yes | 60,001 | 209 / 1,215 / 3,576 | 0.1 | 1,658 | 1,085 | 23.3 | 25.6 | 0 0 0 0 0 10 10 8 | 0 | 16 | 1 |
| `9c5a53a2` | `carrier-repricing` | 830105 | no | 70,996 | 242 / 4,751 / 13,315 | 9.8 | 19,645 | 3,119 | 21.0 | 25.1 | 0 0 9 16 16 13 16 15 | 1,720 | 13 | 0 |
| `9c5a53a2`, no admission | `carrier-repricing` | 830105 | yes | 64,022 | 195 / 1,187 / 2,594 | 0.00 | 2,815 | 776 | 21.7 | 25.0 | 0 0 0 0 9 9 7 16 | 0 | 17 | 1 |
| `9c5a53a2` | `anticorrelated` | 830106 | yes | 59,992 | 218 / 371 / 1,001 | 0 | 1,917 | 199 | 24.0 | 22.6 | 0 | 0 | 16 | 1 |
| `9c5a53a2`, 3 compiler threads | `anticorrelated` | 830106 | yes | 60,090 | 213 / 378 / 819 | 0 | 2,375 | 197 | 24.0 | 23.5 | 0 | 0 | 15 | 1 |
| `9c5a53a2`, zones at nice 12 | `anticorrelated` | 830106 | yes | 60,028 | 234 / 465 / 1,008 | 0 | 2,029 | 335 | 23.8 | 22.9 | 0 | 0 | 16 | 1 |
| `9c5a53a2` | `world` | 830107 | no | 56,316 | 12,878 / 17,154 / 28,367 | 100 | 39,985 | 8,544 | 25.6 | 30.2 | 0 8 29 … 29, of 31 | 1,250 | 4 | 1 |

## 4. Against 0.6.0

| build | workload | seed | held | updates/s | p50 / p99 / max | late % | warm | move p99 | cores | GB | degraded | resets | verified | wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `02ecdbc1` | `anticorrelated` | 840101 | no | 59,777 | 695 / 1,721 / 5,079 | 23 | 7,137 | 1,232 | 19.0 | 21.6 | | 0 | 9 | 163 |
| `17ddaea9` | `anticorrelated` | 840101 | yes | 62,892 | 224 / 1,358 / 2,427 | 1.8 | 8,460 | 591 | 20.1 | 23.9 | 0 0 16 16 16 13 13 10 | 0 | 12 | 56 |
| `02ecdbc1` | `anticorrelated` | 840102 | yes | 60,037 | 286 / 593 / 1,293 | 0 | 7,325 | 427 | 18.8 | 21.1 | | 0 | 12 | 129 |
| `17ddaea9` | `anticorrelated` | 840102 | yes | 60,024 | 260 / 455 / 972 | 0 | 2,730 | 317 | 23.0 | 22.9 | 0 | 0 | 14 | 5 |
| `02ecdbc1` | `anticorrelated` | 840103 | yes | 60,091 | 203 / 370 / 856 | 0 | 1,755 | 145 | 17.8 | 21.3 | | 0 | 17 | 12 |
| `17ddaea9` | `anticorrelated` | 840103 | yes | 59,988 | 260 / 472 / 996 | 0 | 3,460 | 309 | 23.7 | 23.0 | 0 | 5 | 15 | 12 |
| `17ddaea9` | `independent` | 840106 | yes | 59,967 | 129 / 200 / 409 | 0 | 950 | 55 | 16.9 | 19.5 | 0 | 0 | 20 | 1 |
| `17ddaea9` | `depot` | 840107 | yes | 59,910 | 153 / 270 / 485 | 0 | 1,900 | 90 | 19.9 | 19.2 | 0 | 0 | 21 | 1 |

The host favoured 0.7.0 in the first two pairs, so their lower p99 is no gain. In the third, with equal waits, 0.6.0 was faster and took 6 cores less. `metro` and `highway` were not compared.

## 5. The last measured build

Two later commits change the server, for large clusters. They did not run here.

| build | workload | seed | held | updates/s | p50 / p99 / max | late % | warm | move p99 | cores | GB | degraded | resets | verified | wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2396fe86` | `anticorrelated` | 850101 | yes | 59,886 | 214 / 650 / 1,525 | 0 | 5,775 | 421 | 21.3 | 23.1 | 0 10 16 16 14 13 10 9 | 0 | 15 | 7 |
| `2396fe86`, one evaluator | `anticorrelated` | 850101 | yes | 60,026 | 133 / 207 / 354 | 0 | 1,111 | 65 | 15.1 | 15.5 | | 0 | 18 | 1 |
| `2396fe86` | `metro` | 850102 | yes | 59,965 | 196 / 344 / 808 | 0 | 2,295 | 151 | 22.8 | 20.6 | 0 | 0 | 17 | 1 |
| `2396fe86` | `highway` | 850103 | no | 63,840 | 6,504 / 9,306 / 12,863 | 100 | 18,948 | 1,331 | 23.2 | 24.8 | 0 8 13 16 … 16 | 11 | 7 | 1 |
| `2396fe86` | `dominant-pickups` | 850104 | no | 60,073 | 416 / 3,076 / 9,458 | 34 | 1,921 | 3,158 | 24.7 | 26.7 | 0 0 0 0 0 0 10 16 | 54 | 13 | 1 |
| `2396fe86` | `repricing`, 55 s | 850105 | no | 85,732 | 15,114 / 28,000 / 30,403 | 91 | 1,619 | 2,877 | 24.6 | 26.8 | 0 0 0 0 16 … 16 | 462 | 17 | 1 |
| `2396fe86` | `burst`, 35 s | 850106 | no | 94,293 | 5,124 / 11,821 / 13,313 | 65 | 2,052 | 2,361 | 24.4 | 24.9 | 0 0 0 0 0 9 14 16 16 16 | 114 | 15 | 1 |
| `2396fe86` | `resurface` | 850108 | no | 34,601 | 18,792 / 28,312 / 35,205 | 100 | 48,458 | 1,875 | 15.5 | 22.7 | 7 16 … 16 | 975 | 3 | 654 |
| `2396fe86` | `long-burst` | 850109 | no | 97,041 | 1,710 / 4,155 / 6,159 | 58 | 5,362 | 793 | 21.1 | 23.7 | 0 0 13 16 16 16 16 15 | 0 | 10 | 104 |
| `2396fe86` | `overlap` | 850110 | no | 43,484 | 12,214 / 15,843 / 27,736 | 100 | 46,944 | 3,135 | 24.1 | 26.6 | 0 8 13 18 … 18, of 19 | 728 | 3 | 1 |

- **The start of a load is not cured.** On a quiet host, `anticorrelated` was 5.8 s late and lost all its second evaluators. Nine were still missing after 40 s.
- `highway` was not held, although [an earlier run](first-builds.md) on another machine was. Its writers were still 8 s behind at the end, while the nodes and the driver took 27 of 32 cores.
- `repricing` lasts from second 20 to 30, and its backlog was gone at second 76. That of `burst`, from second 20 to 25, was gone between seconds 45 and 50.
- 25 updates failed in the contended run of `resurface`, and 3 in `overlap`.

## Faults

[Faults at the full load](faults-at-the-full-load.md) has the rows of the seeds 820103, 830102, 840104 and 840105. None of those runs held its load, and the first two had waits of 16 and 3, the others of 44 and 7.
The warm-up of 840105 had a maximum of 9.9 s. One more run, of `2396fe86` with seed 850107, slowed one node while every zone had both evaluators. It held its load, with a maximum of 3,170 ms, 30 resets and 24 verified answers.

## Roofline

This estimate is from the design of 0.7.0, for `anticorrelated` at scale 0.5 with one evaluator per zone. The full load has about twice these cores. The profile by stage was not repeated on the last build.

| stage | cores before the redesign | floor |
| --- | --- | --- |
| ingest and routing | 0.97 | 0.09 |
| Raft, log, apply, feed | 0.73 | 0.14 |
| peer transport | 0.95 | 0.11 |
| engines | 3.74 | 1.15 |
| pickup moves | 0.77 | 0.16 |
| delta encoding and fan-out | 1.59 | 0.38 |
| collector, compiler and others | 1.01 | 0.10 |
| total | 9.8 | 2.1 |
