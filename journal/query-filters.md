# Filters by tags and carriers

## Problem

A filter changes who dominates, so witnesses, certificates and feedback are valid only within one filter. The targets at the full load are
64 filters that many queries share, and 1,000 private block lists with a radius of up to 150 miles.

**Neither target has been seen to hold.** Three full-load runs failed, for the causes below. Each cause has a fix, and no full-load run has
followed the last two fixes. No verified answer was wrong.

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

## Open

- A broad shared filter still has pruners, so a mass change of sources can still feed itself.
- Control [has since come to place](placement-by-cpu-time.md#the-zones-of-filters) the fixed zones. Their second evaluators double their cost.
- The limits on shared filters are per gateway, and are checked only when a filter is first used.
- A lagging zone of a filter slows writers like any other, so an underestimate can still hurt other queries.
- Each move sends the whole selector to the coordinator, which parses it again.
