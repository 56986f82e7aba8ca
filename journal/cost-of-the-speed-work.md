# The cost of the speed work

**Problem.** With two evaluators per zone, the full load was [slower than on 0.6.0](cost-of-the-redesign.md). Placement, admission, the heap's growth, the timers and the zones' events have changed since.

**Result.** The gap is smaller, but `f0a9906c` is still slower than 0.6.0 on `anticorrelated`, and three of six other workloads were not held. No verified answer was wrong.

The method is that of [the first comparison](cost-of-the-first-changes-of-0.7.0.md#method), with default settings, a warm-up of 15 s and a window of 25 s, on an idle machine of 32 vCPUs.
The versions alternated three times. Each round of `f0a9906c` also ran two other workloads, once each. The vCPUs waited for the host for 14 to 34 s in such a round of 290 s.

| `anticorrelated` | end to end p50, ms | p99, ms | cores | zones of 16 without a second evaluator at the end |
| --- | --- | --- | --- | --- |
| 0.6.0 | 238, 200 | 474, 335 | 18.4, 17.3 | |
| `f0a9906c` | 186, 257, 194 | 486, **1,953**, 580 | 20.0 to 20.8 | 9, 2, 7 |

The first run of 0.6.0 timed out after its window without a report; its intervals had a p99 of 340 to 537 ms. The second run of `f0a9906c` did not hold the load, and reset 226 queries.

| workload, one run | held | p99 / maximum, ms | zones without a second evaluator | note |
| --- | --- | --- | --- | --- |
| `independent` | yes | 219 / 381 | 0 | |
| `metro` | yes | 616 / 1,449 | 16 of 16 | |
| `depot` | yes | 496 / 1,159 | 10 | |
| `hotspot` | **no** | 3,607 / 6,441 | 11 | The backlog of the start was still draining. |
| `resurface` | **no** | 1,817 / 4,340 | 16 | One stall, 30 s into the load |
| `overlap` | **no** | 22,643 / 35,147 | 18 of 19 | 499 resets and 3 failed queries |

**The start of the load decides most of these runs.** Its maximum was 3.2 to 14 s, and 50 s on `overlap`. Except on `independent`, the first 5 s applied only 25,000 to 55,000 updates/s.
Control then shed second evaluators although nodes and driver took only 22 to 28 cores, and restored them slowly. So the lower CPU time is partly lost redundancy, and not a gain.
[The placement's entry](placement-by-cpu-time.md) names two rules that may cause that. The build has a slow rule for kept products, which `63750c76` corrected.

## The runs of `25258a9e`

A later build, with that correction, ran on the same kind of machine. Only this summary survives: **the seeds, the order of the runs and their other fields were lost.** One value is one run, and no verified answer was wrong.

| workload | held | end-to-end p99, ms | maximum in the warm-up, s | cores |
| --- | --- | --- | --- | --- |
| `anticorrelated`, 0.6.0 | yes | 460, 330, 317 | 2.2 to 3.3 | 17.0 to 18.7 |
| `anticorrelated` | yes | 724, 370, 334 | 5.2 to 10.3 | 20.1 to 20.7 |
| `anticorrelated`, one evaluator per zone | yes | 199, 201, 194 | 1.0 to 1.2 | 13.7 to 15.1, in 15 to 16 GB |
| `metro` | **no** | 3,203 | 10.7 | 20.7 |
| `highway` | **no** | 10,551 | 18 | 24 |
| `world` | **no** | 6,996 | 27 | 22 |
| `overlap` | **no** | 7,762 | 28 | 25 |
| `anticorrelated --variant surge` | **no** | 14,778 | 30 | 20 |
| `overlap --port-pickups 10000` | **no** | 34,898 | 50 | 25 |

The summary's row for `metro` also covered the run of `f0a9906c` above, so its warm-up and cores may be of either build. The runs with one evaluator did not alternate with another version.
