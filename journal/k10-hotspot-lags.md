# K10: `hotspot` lagged by 7 to 22 s

**Admitted by** the repository ([the first search](hotspot-regression.md)). **The main cause is fixed. The maximum still passed 2 s in two of three runs.**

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

**Cost.** The flag had shortened [a restart of all nodes](cold-gateways.md#gains) at scale 0.02 by about 2.5 s. That was not measured again.

## Open

Answers lag by 1.6 to 3.5 s while new zones follow their predecessor's log, 25 to 40 s into the load, which is when control divides the port's zone. The run with the most host wait lagged without that.
Nothing slows writers for one zone ([K11](k11-overlap-collapses.md)) or [at the start of a load](n81-late-at-start-of-load.md).

**Tests.** `VectorKernelsTest.kernelsKeepTheDefaultCompileThresholds` checks only the flags, since the compiler's result varies between runs.
`AdmissionFreshnessTest.smallLossOfCapacityInOneZoneStaysFresh` is expected to fail.
