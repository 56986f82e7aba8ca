# K10: `hotspot` lagged by 7 to 22 s

**Admitted by** the repository ([the first search](../hotspot-regression.md)). **Two causes are fixed. A fix of the third was undone, and the maximum still passes 2 s on a contended host.**

## Search

Instead of a bisection, groups of changes were switched off in one build. One run each at scale 1.0 on 32 AMD EPYC vCPUs, seed 61002, without verification.
Pauses are the safepoints of three nodes in the first 65 s of the load. The maximum freshness is of its seconds 10 to 65.

| build | maximum, s | pauses | their sum, s |
| --- | --- | --- | --- |
| 0.1.0 | 0.7 | 443 | 5.7 |
| 0.2.0 with unrelated fixes | 14.0 | 1,420 | 32.6 |
| A: without the new compiler flags and the compiler throttle | 3.5 | 579 | 10.6 |
| B: without standbys, the heap reserve and the pacing of writers | 10.0 | 1,433 | 25.2 |
| C: with limits that nearly exclude partial certificates and delegation | 11.5 | 1,538 | 24.3 |
| A, B and C | 0.6 | 515 | 7.5 |

The first guess, partial certificates, was wrong. The compiler flags tripled the pauses, which suggested that vectors were being allocated.
The engine benchmark could not show that, because it runs without the nodes' flags.

## Cause

`f8ff57a` compiled the vector kernels at a fiftieth of the usual call counts. C2 then reports `DoubleVector::lanewise ... failed to inline: virtual call`, presumably because
the Vector API has no type profiles yet. The code that it emits allocates its vectors, and is not compiled again.

The full warm-up's second run in a JVM allocated 554, 750 and 3,152 MB with the flag, and 438 to 443 MB in five JVMs without it. The excess was in
`Probability.addRivals` each time, in `BlockProbability.computeFactors` twice, and in `Sectors.raiseBounds` once. The first two are the exact products of the port's zone.
`d1621e0` precedes the flag and lagged by 5 to 8 s on contended hosts, which this does not explain.

## Fix

The flag is removed. `bench --workload hotspot --scale 1 --warmup 35 --duration 45`, in this order on one such machine. No verified answer was wrong.

| build | seed | host wait, s | updates/s | freshness p99 / max, ms | maximum in the warm-up, s | young collections | verified |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 72001 | 220 | 56,275 | 3,961 / 13,498 | 19.9 | 1,749 | 16 |
| after | 72001 | 96 | 60,068 | 290 / **2,151** | 5.2 | 896 | 27 |
| after | 72002 | 277 | 59,964 | 422 / **2,174** | 9.4 | 854 | 21 |
| after | 72003 | 29 | 59,983 | 240 / 472 | 5.1 | 874 | 31 |

**Cost.** The flag had shortened [a restart of all nodes](../cold-gateways.md#gains) at scale 0.02 by about 2.5 s. That was not measured again.

## The division of the port's zone

Answers then still lagged by 1.6 to 3.5 s while control divided the port's zone. Its successors [followed the log on one thread, and were ready before they had caught up](stalled-queries.md).
They also stayed on one thread until their utilization was first measured. With those fixes and [the limit per partition](overlap-collapses.md), the maximum during the division fell from 2.71 and 2.09 s to
0.98 and 0.85 s (seeds 81001 and 81002, host waits of 6 to 45 s). The changes were not measured apart.

The command above, alternating, on a host that was mostly contended. No verified answer was wrong.

| build | seed | host wait, s | updates/s | freshness p99 / max, ms | ack p99, ms | maximum in the warm-up, s | queries reset |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 82001 | 693 | 57,843 | 1,498 / 10,784 | 4,383 | 9.3 | 210 |
| after | 82001 | 162 | 60,527 | 466 / **2,206** | 571 | 3.6 | 201 |
| 0.3.0 | 82002 | 387 | 59,955 | 1,044 / 10,134 | 238 | 10.7 | 0 |
| after | 82002 | 534 | **55,435**, and 59 failed | 860 / **3,349** | 13,009 | 2.5 | 36 |
| 0.3.0 | 82003 | 371 | 57,562 | 1,449 / 6,170 | 3,996 | 9.0 | 753 |
| after | 82003 | 27 | 60,075 | 293 / 1,371 | 158 | 2.0 | 508 |

The host waits of a pair differ too much to give the size of the gain.

## Open

A successor subscribes to the partitions only after its queries have moved to it, and they wait for its first own cut. That took 0.3 to 2.5 s in these runs, and coincides with the maxima of seed 82001.
A successor that leaves the log early resets its queries.

## Failed attempt: successors subscribe first

In `f7120e06`, a successor subscribed as soon as it had built its certificates, and was ready only when it was live. [The first design](../zone-log.md#design) had rejected that, because two assemblers publish different cuts.
But a partition seals all its streams at the same sequences. So a `CutAligner` held the successor's batches until the old zone's log named a cut with them, for at most 500 ms, and queries still resumed.
A successor that was too slow skipped cuts, instead of leaving the log. On virtual time, snapshots that were 3 s late neither delayed nor reset a query.

| rejected without a run | reason |
| --- | --- |
| A second assembler beside the log, and a switch between the two | Their slots differ, and the removal of the trucks that the smaller tile hides would still run while queries wait. |
| Subscribe first, without alignment | It resets every query. |

**No gain at the full load.** The `hotspot` command above, alternating, on 32 AMD EPYC vCPUs. No verified answer was wrong.

| build | seed | host wait, s | freshness p99 / max, ms | queries reset | updates failed | first warming, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 90411 | 221 | 897 / **3,087** | 0 | 0 | 10.6 |
| attempt | 90411 | 42 | 397 / 1,857 | 196 | 0 | 12.5 |
| 0.4.0 | 90412 | 141 | 610 / **2,766** | 837 | 26 | 14.9 |
| attempt | 90412 | 84 | 533 / **4,329** | 594 | 0 | 17.0 |
| 0.4.0 | 90413 | 27 | 285 / 876 | 0 | 0 | 7.3 |
| attempt | 90413 | 78 | 627 / **4,538** | 123 | 11 | 14.0 |

Both maxima over 4 s are near the first change of the map, by an estimate from the runs' ends. Their cause is not known. Two suspects were not tested: a successor that skips cuts
causes deferrals of up to 800 ms on top of the hold of 500 ms, and it sent its checkpoint during the relocation.

**Slower stops.** Partitions shipped to both zones while the successors warmed up, and the map changed later. `bench --workload anticorrelated --scale 0.02 --partitions 8 --fault restart --seed 90101`, one run each on 4 saturated vCPUs, without a wrong answer:

| | the two stops, s | highest delay in each, s | queries reset, % |
| --- | --- | --- | --- |
| 0.4.0 | 14.0, 17.9 | 3.3, 2.6 | 0.2, 3.9 |
| attempt | 18.7, 21.4 | 3.2, 2.6 | 0.4, 11.4 |

An attempt to show a division on those vCPUs failed: `hotspot` at scale 0.02 overloaded them, and control [marked a node as slow](slow-node.md#a-slow-control-leader-and-a-slow-owner) instead.

**A regression.** A tester (a model) stopped a coordinator while some partitions had no majority. Its successors had left the log's entries, and could not become live without a snapshot of every partition.
They stayed behind their queries' cuts.

| five nodes, two of them killed | the coordinator exits after, s | moves unanswered until the repair | resets after it |
| --- | --- | --- | --- |
| 0.4.0, SIGTERM | 2.3 | 0 | 0 |
| attempt, SIGKILL | 0 | 0 | 0 |
| attempt, SIGTERM | 20.5 | 10 of 16 | 10 |

**Undone,** because it made an orderly stop worse than a kill, and showed no gain outside the simulation. The undo costs what [Open](#open) says.
The same commit's limits for [slow owners](slow-node.md#a-slow-control-leader-and-a-slow-owner) and its rule for [a reconnected zone](resets-after-partitions.md#a-reconnected-zone-published-a-cut-of-some-partitions) stay.

## Tests

`VectorKernelsTest.kernelsKeepTheDefaultCompileThresholds` checks only the flags, since the compiler's result varies between runs.
`SlowZoneTest.queriesAdvanceWhileASuccessorWaitsForItsFirstOwnCut` is expected to fail. The attempt's test of the same delay in a division was removed with it.
`SlowZoneTest.zoneMovesWithoutAResetWhileAPartitionHasNoMajority` fails with the attempt. `DivisionScenario` compares whole answers under faults in the middle of a change of the map.

## After the undo

The command above, alternating. No verified answer was wrong; a run verified 4 to 30.

| build | seed | host wait, s | load held | freshness p99 / max, ms | queries reset | updates failed | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 91001 | 408 | yes | 637 / **2,725** | 11 | 0 | 20.2 |
| 00d591dc | 91001 | 248 | **no** | 1,003 / **4,515** | 155 | 471 | 20.1 |
| 0.4.0 | 91002 | 366 | **no** | 1,061 / **3,614** | 126 | 5 | 20.5 |
| 00d591dc | 91002 | 40 | yes | 266 / 926 | 0 | 0 | 19.1 |
| 0.4.0 | 91003 | 25 | yes | 264 / 985 | 0 | 0 | 18.0 |
| 00d591dc | 91003 | 42 | yes | 297 / 1,024 | 0 | 0 | 18.2 |

All three maxima over 2 s are in the 5 s in which a successor got its first own cut. The two worst runs were over 2 s in most other windows too. The new build's contended run was the worst despite less host wait,
and one run cannot rule out a regression.

## Version 0.6.0

The same command, alternating. No verified answer was wrong; a run verified 13 to 30. No change of this version aimed at this workload.

| build | seed | host wait, s | load held | freshness p99 / max, ms | queries reset | updates failed | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 92001 | 123 | **no** | 519 / **3,798** | 41 | 28 | 19.1 |
| a3ae3925 | 92001 | 3 | yes | 232 / 407 | 0 | 0 | 17.3 |
| 0.5.0 | 92002 | 9 | yes | 236 / 537 | 0 | 0 | 17.9 |
| a3ae3925 | 92002 | 129 | yes | 578 / **2,863** | 319 | 0 | 20.2 |
| 0.5.0 | 92003 | 18 | yes | 243 / 747 | 0 | 0 | 18.2 |
| a3ae3925 | 92003 | 12 | yes | 241 / 678 | 0 | 0 | 18.2 |

In both series, every run with at most 42 s of host wait stayed within 1.1 s, and every run with at least 123 s missed the 2 s.
