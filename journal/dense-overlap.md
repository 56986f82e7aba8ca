# Trucks whose clouds overlap

## Problem

At the port of `overlap`, 50,000 clouds of 8 to 32 fixes cover each other, so almost no truck has a witness. A certificate proves
every (truck, pickup) pair separately, and again after each change of a rival in its proof. With 15,000 trucks and 300 pickups,
partial certificates took 5.5 cores; delegating the trucks to shared proofs took that to 1.3 in the same pair of runs.

A truck there has 213 rivals on average, but the members have few: of 2,600 per query, 950 have none, and 130 have over 32. The
work is in proving that the other 47,000 trucks are not members.

All figures are single runs on shared AMD EPYC machines with AVX-512, where equal runs differed by up to 40% and once by 2.5
times. The work counts are exact. Unless a row names a benchmark, it is the evaluator alone on one thread, in a throwaway driver:
50,000 trucks, 1,500 updates/s, 1,000 queries with thresholds from 0.05 to 0.9, 33 moves/s and a tick of 200 ms.

## Options

| option | result | verdict |
| --- | --- | --- |
| Exact sums of the rivals' weight in 32 rings around each tile, updated per changed rival | 1.9 cores in a planar C++ model, with about 4 million pairs. Its rings and tiles fit one port; a distant pickup or a second port needs others, and each tile costs 3 MB. | Chosen second; see [Ring sums](#ring-sums) |
| Bounds with headroom, for cells of a quadtree and for single pairs | 5.5 to 7.4 cores, 13 million pairs, 1.1 GB. Nothing in it depends on the scale or on where the pickups are. | Built first, then replaced |
| Radii around each fix, by direction, for any pickup | By an estimate, 2.5 times fewer pairs for trucks with over 64 rivals | Not built |

The sections up to Admission describe the first design. A cell's bound must give up twice the cell's radius,
so a truck with 200 rivals has a mean ceiling of 0.2 although its mean probability is 0.005, and every query below that needs a pair
proof. Ring sums screen each pickup again without reading a rival.

## What each change gained

| change | gain by itself |
| --- | --- |
| Stored products for members with 8 or more factors, instead of computing them again | 30 to 7 million factors/s |
| Fixed cells with a column of ceilings, instead of balls around the current pickups in each truck | A move reads a fifth of the trucks instead of all. With the row above, 14 to 23 cores became 8 to 9. |
| Crediting arrivals to the headroom | Cell proofs fell by about a quarter and pair proofs by a tenth. Half as many renewals were expected. |
| One int per rival fix | Loading fell from 32% to 20% of the time, but its square root doubled the summing. No gain was measurable. It did replace a second kernel for witnesses. |
| Moves in batches of 6, and of 333 | 70 ms per move became 50, and 15 (with 10,000 queries) |
| Rivals ordered by strength or by slot, for the cache | None |
| Storing every product that needed a search of the index | 5% fewer factors at the port and none beside yards, so it was first dropped. With independent criteria, 93 million factors/s became 29, and 66 cores 22. |
| Smaller cells, other headrooms, finer steps of rivals | Within 10% of each other: fewer pairs cost as many more cells |
| Leaving trucks with over 160, or over 48, overlapping rivals to their certificates | 4.2 and 9.8 cores instead of 1.9 (`bench/engine/run`, 25,000 trucks, 500 pickups) |

## Roofline

The estimate before the first line of code was 1.5 to 3 cores, from vector operations alone. It was wrong by a factor of three, because
the work is bound by memory: a cache line from beyond the L3 cache costs a core 17 ns on these machines, with or without prefetching
reads. Loading a rival takes 22 ns from the cache and 105 to 145 ns from memory; an exact factor 45 ns and 200 ns. Each second has 1.5
million pair proofs, 0.5 million cell proofs, 19 million loaded rivals and 6.5 million factors. The output, 0.5 million changed
entries, needs about 1.5 million factors, or 0.2 cores. So the remaining gain is in the number of pairs, not in the kernels.

| trucks | queries | tick | cores | heap |
| --- | --- | --- | --- | --- |
| 25,000 | 1,000 | 200 ms | 3.2 to 3.8 | 0.7 GB |
| 50,000 | 1,000 | 200 ms | 5.5 to 7.4 | 1.1 GB |
| 100,000 | 1,000 | 200 ms | 17 to 21 | 1.9 GB |
| 50,000 | 10,000 | 1 s | 28 | 5.4 GB |
| 50,000 | 10 at threshold 1e-6 | 200 ms | 3.9 | 0.2 GB |

These five ran at once on 8 cores. From 50,000 to 100,000 trucks the events grow 3.4 times, since both the updates and each truck's rivals double.

With independent criteria a truck has 6,000 rivals, and the port took 22 cores. A truck with
any exact product sees every change of every rival, and each of its products takes them all. Filtering those events per product is the next step.

## On a cluster

Three nodes and the driver on 32 vCPUs, at a load average of 25 to 48 with other work. One run each, with no wrong answer.

| `bench --workload overlap` | freshness p50 / p99 / max | server cores | memory | notes |
| --- | --- | --- | --- | --- |
| `--scale 0.005 --port-pickups 1000 --seed 7` | 1.2 / 2.3 / 2.6 s | 9.4 | 7.3 GB | A tick took 0.7 s, and the 1,000 openings 46 s. Moves waited for two ticks, and now run before the next. |
| `--scale 0.025 --seed 8` | 0.14 / 3.8 / 10.5 s | 9.0 | 6.0 GB | The port has 25 pickups, too few for delegation, which gains nothing there (2.5 against 2.2 cores in process). Its zone lagged by 1 to 2 s, and by 10 s while control divided it. |

In process, scale 1.0 took 34 cores in its 40 zones at a tick of 100 ms, before the credits and the rule on pickups.

## Failures

- Delegating by cost alone made `depot` over ten times slower. Beside a yard, float bounds cannot use rivals on equal fixes, so each proof
  fell back to a search of the index, and listed every truck of every group. A group is now one factor, and only a cloud that
  holds many pickups, with not too many rivals for them, is delegated. Ties remain the weak case: such a proof ends at any departure of a rival.
- Control divided the port's zone, because it used more than one core. Each part repeats the work per truck and must delegate all trucks
  again, so a dense zone is now divided only if it lags and has 2,500 queries.
- A zone that opened 1,000 queries between two cuts evaluated all of them by certificates, which took minutes. Openings now delegate too.
- A check against dividing by a factor of 0 survived its planted fault, because it was redundant: the truncation check covers that case.
- Nothing warms these kernels up. On 8 cores that three nodes and the driver shared, half the port lagged by 8 s, while the compiler took 1.4 cores.

## Admission

A query at 1e-6 has 25,000 members there and takes about 0.2 cores. Evaluating it once to learn that takes a second, so the cost is estimated
from the fixes of the clouds around the pickup, times the logarithm of the threshold. That gives 0.17 cores for this case.

## Ring sums

Three additions make the model general. Trucks form *sites*, each with its own tiles. A pickup joins the tile in which a sample of fixes loses
the least radius. The tile of a distant pickup lies near the site, since the triangle inequality is tight for all pickups behind a tile.

Figures are cores of ticks plus moves, in process, on a shared AMD EPYC with AVX-512, where equal runs differed by 30%:
`bench/engine/run --workload overlap --scale 0.005 --port-pickups 1000 --zones 1 --partitions 4 --zone-tick-ms 200`.

| change | runs | ticks | moves | CPU seconds to load and open |
| --- | --- | --- | --- | --- |
| First design | 6 | 3.6 to 4.3 | 1.8 to 2.3 | 108 to 113 |
| Ring sums and stored partial products | 1 | 2.3 | 1.4 | 91 |
| Delegation from an index sample, with a benchmark that batches openings and moves as a coordinator does (not separated) | 3 | 1.7 to 2.1 | 0.6 to 0.9 | 15 to 20 |
| The same with AVX2 | 1 | 2.7 | 1.0 | 26 |
| 25,000 trucks | 1 | 0.7 | 0.3 | 11 |
| 100,000 trucks | 2 | 4.3 to 4.8 | 1.4 to 1.5 | 31 to 41 |
| 25 pickups; certificates took 0.62, 0.10 and 8.5 | 2 | 0.35 to 0.44 | 0.03 to 0.05 | 6 to 7 |
| 10,000 pickups, 1 s tick | 1 | 9.3 | 2.9 | 118 |

Twice the trucks take 2.1 times the factors, and 1.9 to 2.9 times the CPU time. Summing 64, 128 or 256 rivals gave 6.3, 5.8 and 5.6 million
factors/s, and a tile slack of 0.2, 0.3 or 0.4 gave 5.8, 6.3 and 6.8. Their times were within the noise.

At scale 1.0 (seed 21123, 40 zones, one run each), ticks plus moves took 14.6 + 6.8 cores with the first design, 12.1 + 4.6 with ring sums and
batched moves, and 10.4 + 3.3 with witnesses for the pickups outside the port.

## Why the cluster collapsed

| scale 1.0, one run each | freshness p99 | opening | notes |
| --- | --- | --- | --- |
| 4 machines of 8 vCPUs, before witnesses and short tasks | 32 s | 33 s | 26 refetches and 5 failed queries. Two of the port's zones shared a node. |
| One machine of 32 vCPUs, at a load average of 85 | 19 s | 34 s | 4 queries failed. |
| 7 machines of 8 vCPUs | 23 s | 95 s | 19,504 disconnects and 4,900 updates/s. Its logs were not kept. |
| 24 vCPUs at a load average of 80, with the port in one zone | 18 s | 38 s | One query failed, and some lagged by over 30 s. |

A profile of the last run shows no deadlock and no chain of refetches: the port's zone computed throughout its 12 s and ended one tick, on about seven
threads that together got 0.9 cores. The failures that the driver logged, there and in a repetition of the second run, were one-shot queries that reached their deadline.
The runs on several machines were not repeated.

Other zones catch up because a longer batch costs less per update. A dense zone hardly does: its factors stay at 8 million a second, since each moved
rival changes each product once. With less CPU time than the last column, each batch is longer than the one before, until it is a rebuild of about 25 CPU seconds.

| tick | 200 ms | 1 s | 3 s |
| --- | --- | --- | --- |
| cores | 5.3 | 3.8 | 2.7 |

These figures and the following are from a throwaway driver: one evaluator with the trucks, updates, queries and moves of scale 1.0 around the port. The machine had a load
average of 50 to 130, which about doubles CPU times, so only runs that were made at the same time are compared. Each is one run.

## A zone for the port

| zone | queries | cores |
| --- | --- | --- |
| Two zones, with a divider through the port (`bench/engine/run`) | 2,077 | 5.8 + 4.6 |
| The port and its metro area | 2,589 | 11.5 |
| The port and 8 km around it (another seed) | 1,169 | 7.1 |
| The metro area from 7.5 km, or 4 km, beside the port's centre | 664, 798 | 0.4, 0.7 |

So a pickup outside the port costs 3 millicores among dense trucks, and under 1 with certificates. Ring sums are loose for it, and every truck screens its tile and then looks for a witness.

| option | result | verdict |
| --- | --- | --- |
| Shifting a new divider out of a strip with many trucks | The benchmark loads the port last, so the dividers were there first. A median also tends to cross a metro's centre. | Replaced |
| Sites from the density of all trucks, and shifting the dividers that cross one | With 12 yards in one metro area the map changed in most rounds and ended with 28 zones instead of 23. Yards near the limits came and went with the samples, and each shift met another. | No |
| Sites from the trucks with wide clouds only, which partitions report | Yards are no sites. `SitePlanningTest` has the cases. | Chosen. It adds up to four zones. |
| Witnesses for whole tiles of distant pickups | Would spare those zones, but leave the metro's queries behind the port's ticks. | Not built |

A port that appears in loaded zones stays divided if over six of them lie along the divider. Rural ports get no tight zone, because few pickups are around them.

## Memory traffic and garbage

| change | gain by itself |
| --- | --- |
| Reading the state of 32 trucks in stages, so that the misses overlap | Moves from 2.3 to 1.75 cores; nothing for ticks |
| Extending ring terms in place, growing arrays by 16 tiles, and twice the slack for a new tile unless the queries grow | 222 to 172 MB/s. A tile had been added every 2 s, and each replaced 60 to 190 MB of long-lived arrays (calculated). |
| Dense results go straight to their queries, and their arrays are reused | 180 to 117 MB/s. CPU time is equal, but no longer serial. |
| Prefetching the first 12 rivals for new pairs | None |
| Keeping the kernels from being inlined | None in the steady state. It showed that the time is in misses on rivals' clouds, which the profile had charged to the sums. |
| A tile slack of 0.35 or 0.5 | 4% and 8% more CPU time |
| A column of ceilings per tile, for moves | Not built. A ceiling loses twice the tile's radius, so by an estimate 30% of the trucks would still be read. |

The margins for float rounding have planted faults again. `DenseRoundingTest` needs trucks centimetres apart and a distant pickup, which the random fleets did not draw.

## The map of `depot`

The driver reported that this zone map never settled. In a run at scale 1.0 it was constant 6 s after the load. The driver was waiting for handoffs: the region map was redrawn during
the load and again a minute later, and a partition hands over only 500 trucks at a time. The one later change was the division from scratch, which was tried each minute and undone by the next split. It now waits 20 minutes.

## What the port costs

One run each, with 1,000 pickups at the port and seed 5. In process, with ticks of 200 ms, the zone takes 1.8 cores and its moves 0.6. On a cluster on 14 vCPUs the
zone threads of its node take 3.6, and all nodes 6.0. Both profiles are flat: exact factors take a quarter to a third, and ring screens an eighth.
Beside the rest of scale 1.0, the nodes take 22 of 32 vCPUs that they share with the driver, and [the p99 is 6.5 s](runs-of-the-redesign.md#final-runs-on-one-machine).
That run was not profiled.
