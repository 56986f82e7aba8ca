# Filters by tags and carriers

## Problem

A filter changes who dominates, so witnesses, certificates and feedback are valid only within one filter. The targets at the full load are
64 filters that many queries share, and 1,000 private block lists with a radius of up to 150 miles.

Both have now held their rate in [one run each](#the-frontiers-index-and-the-runs-that-held), after four failed runs. No verified answer was wrong.

## One opaque key

`TruckSelector` has a canonical text, which replaced the equipment name in zone keys. So control, the coordinator and the streams did not need to
learn the new fields. The longest text has 138 KB, so tokens, load reports and logs have its SHA-256. URL-encoded names would have tripled it, so each has a length prefix.

## The private evaluator

Each query keeps its frontier. `FrontierBenchmark` runs one zone of 250,000 to 750,000 trucks at scale 1.0, on one thread without AVX-512. The figures are
CPU time of single runs on a machine with a load average of 30 to 60. All of the `hotspot` queries were at the port, and the workload has since stopped putting them there.

| cores (ms per opening) | `anticorrelated`, 30 queries | `depot`, 100 | `hotspot`, 100 |
| --- | --- | --- | --- |
| Vector scans, and a tree divided by criteria within a city | 0.124 (9) | | |
| Scalar scans | 0.167 (21) | 1.09 (14) | 5.2 (127) |
| Also no scan for listed trucks, or for nodes if the frontier has over 256 rows | 0.109 (22) | 1.16 (13) | 1.41 (90) |
| Also 2 of 5 levels divided by position | 0.123 (20) | 0.66 (9) | 1.19 (115) |
| Instead 3 of 6 | 0.117 (26) | 0.67 (8) | 1.18 (118) |
| **Instead 4 of 7** | **0.105 (23)** | **0.59 (8)** | **1.25 (147)** |

The vector scans are in commit c1d201ad. They went because no warm-up covers them, and uncompiled vector code is about 100 times slower. That this
caused the long ticks of the first run is a guess: its profile missed the load.

Admission extrapolates the frontier from samples of 1/256 and 1/32 of the trucks, in 2 to 12 ms on the zone's thread. It overestimated `anticorrelated` twofold and
underestimated `depot` fivefold, so the fixed term was raised from 0.0005 to 0.002 cores and the term per row lowered. The new constants were not measured again.

## Full-load runs

Three nodes and 40 partitions on 32 vCPUs, `anticorrelated`, while other builds ran at a lower priority.

| variant and design | result | cause | change |
| --- | --- | --- | --- |
| `private-filters`, one nearby zone per tile of the zone map | 20,000 of 60,000 updates/s on 17.8 cores; ticks of 0.6 to 3 s | Tiles in cities are slivers, so 30 zones held 8.4 million trucks. Their lag made control split them further. | A fixed grid, outside the zone map |
| `shared-filters`, one zone per face, with pruners | 8,000 updates/s on 19.9 cores, with stale answers and refused updates | 87% of a node's samples built pruners. Its zones changed their source replicas 4,677 times, and each change rebuilt dozens of pruners, which caused the next lag. | No pruner or feedback for such zones, and one scan for all new streams |
| `private-filters`, fixed grid | 11 of 34 zones never left LOADING | A zone without feedback moved its reference twice, and awaited a retraction that no unpruned stream confirms. A test reproduced that. | Without feedback there is no retraction |

Shared filters on the zone map were rejected without a complete run. They need 64 times the zones, and each repeats the distant members of its answers.
A zone holds nearly every truck inside its tile anyway, so one zone per face holds each selected truck once.

## The frontier's index, and the runs that held

With 1,000 block lists, the frontiers took 7.6 cores, and the largest nearby zones were up to 10 s late. A frontier of `anticorrelated` has about 3,000 rows,
and each change scanned it several times. `FrontierBenchmark` has 80 such queries in its zone. These are single runs on four shared vCPUs:

| change, each on top of the last | cores | ms per opening |
| --- | --- | --- |
| Scans | 0.52 | 59 |
| Bitmaps of 32 quantiles per column, and a witness search for every node of the tree | 0.41 | 17 |
| That search starts at the vacated row's distance | 0.41; `depot` 0.088 to 0.056 | 18 |
| The tree divides by position at 2 of 5 levels, instead of 4 of 7 | 0.29 | 23 |
| **At 1 of 4** | **0.25** | **15** |
| Instead 1 of 7, or leaves of 32 or 48 trucks | 0.25 to 0.27 | 14 to 16 |

The guess that the scans were nearly all of the cost was wrong: after the bitmaps, 65% was the search for the trucks that a vacated row had hidden.
The tree's old shape had been chosen to avoid scans. Other fleets, before and after: 20 queries at the port of `hotspot` 0.37 and 0.14, `metro` 0.094 and 0.068,
`independent` 0.058 and 0.046, `highway` 0.052 and 0.057. Admission's estimate for that port was half of the true cost, and is now about equal to it.

| `anticorrelated` at the full load, 18 s | evaluators | rate held | end-to-end p99 / max, ms | max in the warm-up | cores | verified |
| --- | --- | --- | --- | --- | --- | --- |
| `shared-filters`, db2e998a | one | yes, with 7,103 stale answers | 1,267 / 2,613 | 4.2 s | 18.4 | 14 |
| `private-filters`, with scans | one | no | 1,892 / 10,479 | 9.7 s | 25.6 | 11 |
| `private-filters`, 7e1b2ca8, which also has other gains | default; 26 of 35 zones ended with one | yes | 289 / 599 | 7.2 s | 20.4 | 14 |

The limit of 1.5 cores was per zone, so the 20 nearby zones of the US could admit 30 cores on any cluster. A node's zones now share half of its cores.
A full zone also refused, and so ended, any query whose estimate rose at a move. Moves now have twice the limits.

**"No other query suffers" does not hold yet.** One client subscribed 3,000 block lists in 15 s beside `private-filters` at scale 0.03, on three nodes and four vCPUs of a busy machine.
While each node counted the whole machine's cores, 376 were refused, and the others' p99 rose from 222 ms to 3.2 s, with a maximum of 10 s.
With the node's share, 2,494 were refused, and that p99 rose from about 210 ms to 1.0 s, with a maximum of 1.9 s. Both times it returned after 20 s, when the subscriptions had ended.
The limit covers only the steady cost: nothing paces the openings and their estimates. One client can also take all of it, so 17 of the driver's own subscriptions or moves were refused.
The full load was not tried.

A fault run of `dispatch` with both variants, at scale 0.008 with a kill, a pause and a partition, had no violation in 504 answers, 2,090 hold calls and 7,352 handoffs.

## Open

- A broad shared filter still has pruners, so a mass change of sources can still feed itself.
- Control [has since come to place](placement-by-cpu-time.md#the-zones-of-filters) the fixed zones. Their second evaluators double their cost.
- The limits on shared filters are per gateway, and are checked only when a filter is first used.
- Each move sends the whole selector to the coordinator, which parses it again.
