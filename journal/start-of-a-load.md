# The start of a load with two evaluators

## Problem

With default settings, the first seconds of the full load were 5 to 10 s late on `anticorrelated`, and the backlog of `metro` lasted for 20 s.
Control then shed second evaluators, and restored them slowly. [An earlier entry](cold-start.md) had removed the heap's growth as a cause.

## Method

Three nodes and the driver shared 32 AMD EPYC vCPUs. A sampler read each thread's CPU time and the nodes' metrics once a second. The nodes logged safepoints, compilations and deoptimizations,
and async-profiler sampled all threads with timestamps. The profiler and the logs cost about 2 cores, so profiled runs are later than others.

## Causes

The steady load leaves about 5 usable cores: nodes and driver take 24 of 32, and this kernel keeps 2 to 3 idle while 70 threads wait. Whatever the start adds beyond that becomes a backlog.

| cause | `anticorrelated` | `metro` |
| --- | --- | --- |
| **The optimizing compiler.** The path from an update to an answer first runs with the load, and each node deoptimizes about 200 methods. | 8.0, 5.1, 2.9, 2.1 and 2.1 cores in the first five seconds, and 2.8 in the driver's first | 3 to 5 cores for 4 s |
| **Promotions without a fault.** On busy cores two healthy evaluators often differ by 200 ms, and each promotion is undone after 5 s. | 3,300 to 5,100 a second for 5 s, and bursts of 2,000 later. They took about 1 core in the zones and 0.5 in the gateways. | up to 6,800 a second |
| **Certificates built without pickups.** They are complete, and the first events make them partial. | none | 3 times the steady events, and 13 to 15 cores in the zones |
| **New arrays for certificates.** The JVM clears an array without a safepoint, and the first touch of a page is slow on this VM. | One stall of 180 ms in 30 s | Six stalls of a whole node, of 250 to 500 ms, in the first 4 s |

**Wrong guesses.** Interpreted and quickly compiled code took only 1.1 cores in the first 3 s, so it is the compiler that costs time, and not the code that waits for it.
Collections did not exceed 60 ms once they had reached their safepoint. On `anticorrelated`, no writer waited for admission.

## Scheduling options

One cluster ran `anticorrelated` for 150 s, and all nodes changed seven settings every 5 s in a balanced design ([patch](start-of-a-load/live-settings.patch)).
The table has the least-squares effects, with a term for the host's drift, which was larger than any of them. The median interval had a p50 of 137 ms, a p99 of 217 ms and 18.2 cores.

| change | p50, ±4% | p99, ±7% | cores, ±2% | verdict |
| --- | --- | --- | --- | --- |
| Slices of 20 ms for zones and the compiler, against the kernel's default | +4% | +6% | +2% | Deleted |
| Slices of 0.5 ms for the other threads | -1% | -3% | +1% | Deleted |
| A lag of 600 ms before a promotion, against 200 | -5% | -9% | -4% | Kept, unless the source's node is silent |
| 10 threads for zones per node, against 16 | -3% | -6% | -1% | Within the noise, and a hot zone needs the threads |
| A further worker per 10 ms, against 3 | +5% | +8% | +2% | No |
| Zones only at even epochs | -1% | +3% | 0% | No |
| Zones at nice 10, against 5 | -3% | +1% | -3% | Within the noise |

`-XX:PerMethodTrapLimit=0` would prevent the deoptimizations, but made the evaluation 20% slower in the engine benchmark.

## Shedding

| change | evidence |
| --- | --- |
| A compiling node sheds early only after 3 s of late cuts. | In the simulation, a stall of 3 s had cost 6 evaluators, and now costs none. A load that does not fit is shed about 2 s later. |
| The nodes of one host keep 12% of their cores in reserve, instead of 20%. | A simulated machine that had held all evaluators before a burst got 5 of 17 never back, and now gets all. |
| **Rejected:** a mild overload of most warm nodes must last 3 s instead of 1.5 ([patch](start-of-a-load/widespread-overload.patch)). | It survives a simulated stall of 3 s, but a load that fits only with one evaluator was then late for 13 s instead of never. |

## Compiler threads and the young generation

Each JVM started 15 compiler threads, as if it had the machine alone. These runs alternated on an idle machine of 32 vCPUs, with a warm-up of 15 s and a window of 25 s.
The build had the changes above, with the lag of 600 ms also for silent nodes, and made every first certificate partial that this spared 16 rivals. No run shed an evaluator, and no verified answer was wrong.

| | `anticorrelated`: p99, ms | maximum in the warm-up, s | cores | GB | `metro`: p99, maximum in the warm-up |
| --- | --- | --- | --- | --- | --- |
| 15 compiler threads | 801, 583 | 1.9, 3.3 | 24.7, 22.9 | 24.3, 23.7 | 403 ms, 3.3 s |
| **4 compiler threads** | 444, 390 | 1.6, 2.5 | 23.1, 22.6 | 23.5, 23.3 | 308 ms, 3.7 s |
| The same with a young generation of 384 MB instead of 768 | 646, 511 | 2.4, 2.0 | 22.7, 23.4 | 22.0, 21.9 | |

So the larger young generation stays: it lowers the p99 by a quarter, for 1.5 GB. Why fewer compiler threads also help after the warm-up is not established.

## The heap's expansion under load

Each heap shrank 4 to 8 s into the load, grew by about 15 MB/s, and expanded to its maximum once that added up to 128 MB. That pause took 96 to 111 ms, once per node between seconds 13 and 86,
and the young generation then touched 600 MB of new pages. Growth of up to 64 MB/s is now left to the collector's own steps.

## Scheduling on fewer cores

A second such run had 28 vCPUs ([patch](start-of-a-load/live-priorities.patch)). It held the load for 150 s and shed nothing. Its intervals had a p99 of 226 to 1,137 ms, which followed the host's steal time of 0 to 3.5 cores.
None of these had an effect beyond the noise of ±7% in the p50 and ±10% in the p99: zones at nice 12, gateways at nice 0, the write path at nice 0, 10 threads for zones, a further worker per 1.5 ms, and overdue flushes after 200 ms.
In single runs on the idle machine, the p99 was 371 ms by default, 465 with zones at nice 12, and 378 with 3 compiler threads.

## Segments for large stores

In that run a node took 150 to 200 ms to reach a safepoint five times, and those intervals had a p99 of 430 to 760 ms. In both profiles with such a stall, a zone was allocating a larger array for its certificates.
A `BlockStore` now consists of segments, of which only the last grows.

| option | evaluation and moves in the engine benchmark, µs per update | verdict |
| --- | --- | --- |
| One array | 43.2 and 16.2 | Replaced |
| Segments of 4 MB | 3% and 9% more than a build with one array, which also differed in other commits | No. The presumed cause is that every bounds check reads a header, and all headers share one cache set. |
| **Segments of 16 MB** | 43.0 and 16.6 | Kept. Both figures are means of six runs, side by side with those of the first row. |
| More spare elements after the first build | | Not built. It only postpones the growth, and a zone's load stalls its node too. |

Two runs with segments, of 70 and 40 s at the full load, had no time to safepoint above 70 ms on a node. The first, of `anticorrelated`, had a maximum of 1.06 s in the warm-up and a p99 of 334 ms on 20.2 cores, while the host took up to 2.7 cores.
The gain for the p99 was not measured by itself.

## Restored evaluators were shed again

A run of `carrier-repricing` showed two more causes of lost redundancy. Both changes have only simulated tests.

| observation | change |
| --- | --- |
| One zone was 1.3 s behind for 2 s after a repricing, and 10 of 17 zones lost their second evaluator. | On a host with several nodes, a mild overload must last 4 s. Other clusters keep 1.5 s, for the reason in the rejected row above. |
| Three restored evaluators were 3 s behind when they had loaded. Their nodes reported that as an overload, and control shed 8 evaluators, although no answer was then over 0.6 s late. | An evaluator with only shadows reports no backlog in its first 10 s. |
| The slower machine holds `anticorrelated` with 11% of its cores idle, so a reserve of 12% kept the last evaluators away. | The reserve of a shared host is 8%. |

## What is still late

Single runs on the idle machine, before the last two sections:

| workload | held | p99, ms | maximum in the warm-up, s | without admission |
| --- | --- | --- | --- | --- |
| `hotspot` | yes | 399 | 2.2 | |
| `resurface` | yes | 1,215 | 1.7 | |
| `carrier-repricing` | **no** | 4,751 | 19.6 | held, with 1,187 ms and 2.8 s |
| `dispatch` | **no** | 8,139 | 12.4 | held, with 2,628 ms and 16.2 s, and 5,605 resets |

**Admission was worse than none in both pairs,** and was not changed. Once a saturated machine has slowed its writers to half, their backlog drains only at the spare capacity, whereas a zone that is far behind saves work in its long ticks.
In `dispatch` admission kept the freshness under 1.9 s, against 4.7 s in the window without it. In `carrier-repricing` it did not: 13.2 s against 2.4. That tail is not explained. A later run of the same seed with segments,
on the other machine, had a p99 of 1,448 ms and a maximum of 2.8 s. It was not held either, because writers waited for 2 s after one repricing.

**`dispatch` does not fit on 32 vCPUs with two evaluators.** The guess was that refills of 22,500 windows take 100 CPU seconds at the start. A profile has about 20, with a peak of 2.5 cores in seconds 5 to 10, when the machine was long saturated.
Beyond `anticorrelated`, the gateways take 1.7 cores more for JSON and TLS, and a move scans the zone on both evaluators, for 1.5 to 1.9 cores on each. A shadow without a window needs no such scan.
Control sheds the second evaluators only after 9 to 13 s, because the nodes are compiling and admission keeps the cuts fresh. No change was made for it.

## Against 0.6.0

**The aim, to be no slower than 0.6.0, is not shown.** `anticorrelated` alternated three times at `17ddaea9`, which precedes the segments and the section on restored evaluators. All runs of that build held, and no verified answer was wrong.

| seed | 0.6.0: p99, ms | maximum in the warm-up, s | seconds waited for the host | `17ddaea9`: p99, ms | maximum in the warm-up, s | seconds waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 840101 | 1,721, not held | 7.1 | 163 | 1,358, with all second evaluators shed | 8.5 | 56 |
| 840102 | 593 | 7.3 | 129 | 455 | 2.7 | 5 |
| 840103 | 370 | 1.8 | 12 | 472 | 3.5 | 12 |

Only the last pair had a quiet host, and 0.6.0 won it, on 17.8 cores against 23.7. That machine is 89% busy with two evaluators, so the start can still tip it: one fault run of a nearby build began with a maximum of 9.9 s on a quiet host, and shed all second evaluators.
`independent` had a p99 of 200 ms and `depot` of 270 ms, with all evaluators, and with maxima of 0.95 and 1.9 s in the warm-up.
