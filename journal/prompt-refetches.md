# A refetch within its epoch

## Problem

A zone holds its cut when a hidden truck may have lost its last witness, until every partition has applied the retracted filters. Partitions read their filters only when
an epoch closed. So a refetch took 50 to 100 ms and skipped a cut, and a shadow that lacks its primary's cut resets the query when it is promoted.

## How often

The harness of [partition-pruning.md](partition-pruning.md), with 10 partitions and 6 zones, in which feedback arrives before the next tick:

| workload | virtual time | refetches of all zones | longest |
| --- | --- | --- | --- |
| `resurface`, scale 0.25 | 60 s | 12 | 1 tick |
| `anticorrelated` with `dominant-pickups` and `dominant-churn` | 30 s | 48 | 1 tick |
| `anticorrelated` with `repricing` | 40 s | 14 | 1 tick |
| `realtime`, scale 0.05, with zone ticks of 500 ms | 15 s | 1 | 1 tick |

A full-load run of `anticorrelated` had 3 in 30 s. So refetches were already rare, and one round always ended them. Their cost was the wait for two timers.

## Options

| option | verdict |
| --- | --- |
| Four filters per hidden truck | An estimate for a zone that is 1.5 s late still gives 2.6 uncovered combinations instead of 17, and it ships more all the time. It cannot help when all dominant trucks leave at once. Not built. |
| Assemble on a thread of its own while the evaluator is late | It would keep the window of retractions at two epochs. The assembler reads the published trucks, which the evaluator writes. Not built. |
| **Answer at once** | Chosen. |

The generation that a zone waits for has a flag. A node that receives it starts a tick of that zone's partitions. Entries are applied only when their epoch closes, so this tick seals the
last epoch again, with the new generation and the exposed trucks. The zone runs a tick for each such batch, and publishes the same epoch one round trip later.

`RefetchTest` counts the cuts of a simulated zone through more than ten refetches. At most one of 200 is missing, and 19 are without the partitions' extra tick. The duration was not measured on real processes.
One-core nodes send feedback on a timer, which still delays a refetch there.

## Fewer reviews of filters

A zone reviewed a candidate's filter at each of its changes, which was 37% of the assembly. A support key now has a slack of 96 levels, about 3 km at an excess of 100 km, and a move within it
needs no review. The sweep that finds candidates without cover runs at half the rate of the remaining reviews instead of an eighth. Assembly also looks up the slots of 64 changes, and
prefetches their rows, before it applies them. The two were measured only together: 3.1 → 2.1 µs per update on `anticorrelated` at scale 0.5, with 0.9% more filters and no more shipping.
