# Pruning in partitions: safe regions, masks and short witness lists

## Problem

A partition ran the zones' certificate code, with witnesses only, to learn one thing: which zones a truck reaches. That cost 15 to 37 µs per update and
550 bytes per truck, and epochs run the engine on up to three replicas. Four kinds of fleet made it worse:

- Every move rebuilt a certificate and then tested the filters of each reached zone, although nearly all outcomes stayed the same.
- Only the cube face opposite the US had a pruner that was safe at the antipode. Any other zone got every truck near its own antipode.
- Thousands of equal trucks each searched the index.
- Each generation of filters scanned the cells of all hidden trucks.

## Method

The figures are CPU time per update from a scratch harness, not committed, that runs the partitions and the assemblers of the engine benchmark without evaluators, with ticks of 50 ms and seed 101.
`bench/engine/run` reports the same counts as `partition_reviews`, `partition_searches` and `filter_tests`. Each is a single run on 4 vCPUs of a 32-vCPU Xeon. **The machine was shared**, at a load average of 15 to 110, so
times differ by up to 30% between equal runs. Counts are deterministic. Runs that are compared ran within minutes of each other, mostly at the same time.

## Options

| option | numbers | verdict |
| --- | --- | --- |
| Padded balls in the old certificates | 40% cheaper in a prototype. [An earlier attempt](partition-anchors.md) was removed, because a fixed padding tripled the shipping of `metro`. | Keeps the memory, the events and the second pruner. Not built. |
| Filters alone | A filter hides nothing within about a zone's radius of its corners. | Not built. |
| A frontier of criteria per cell and zone | Anti-correlated frontiers have thousands of trucks. | Not built. |
| **A mask of reached zones, and at most eight witnesses that exclude the others** | Below | Chosen. [docs/dev/local-pruning.md](../docs/dev/local-pruning.md) has the proof. |

The new search has a goal: it ends when the truck reaches only its own zone. It stores no bounds, because recomputing them from three to five witnesses is cheaper than reading them.
The padding is a sixteenth of the distance to the nearest border of a zone, up to 1 km, so small zones get little of it.

## Result

Scale 0.5, 20 partitions, 12 zones; before, and after all changes of this entry.

| workload | µs per update | shipped per update | slowest tick, ms | engines, MB |
| --- | --- | --- | --- | --- |
| `independent` | 14.9 → 6.4 | 1.19 → 1.27 (before the directed search) | 3 → 2 | 727 → 442 |
| `anticorrelated` | 16.2 → 7.0 | 2.07 → 2.11 | 3 → 2 | 721 → 439 |
| `metro` | 21.4 → 8.6 | 1.43 → 1.45 | 4 → 5 | 748 → 440 |
| `depot` | 22.9 → 6.9 | 1.82 → 1.16 | 60 → 7 | 721 → 418 |
| `highway` | 31.2 → 6.9 | 2.94 → 1.89 | 12 → 10 | 857 → 450 |
| `world` | 37.0 → 7.9 | 3.38 → 2.64 | 7 → 2 to 14 | 1,220 → 443 |

About 250 of those bytes per truck are its record, which did not change. The first build is no cheaper: about 8 µs per truck.

**Small fleets ship slightly more.** With the settings of the cost table, `independent` ships 1.11 changes per update instead of 1.08, `anticorrelated` 1.38 instead of 1.34,
`metro` 1.29 instead of 1.18, and `realtime` 1.57 instead of 1.45. Their land is small, so the padding and the least separation of 1 km probably weigh more.

The cost table ran with the new seed 7307 on every row but `port-pickups`, and verified 255 answers. Partitions took 2.0 to 8.0 µs per update, where [the baseline](real-fleet-workloads.md#baseline-of-the-engine) has 11 to 41.

## Each change by itself

| change | workload | without | with |
| --- | --- | --- | --- |
| The new pruner with a padding of 2 km, before the next row | `anticorrelated`, scale 1, 40 partitions, 25 zones | 28.4 µs, 2.71 shipped | 17.3 µs, 2.90 shipped |
| An index of the hidden trucks by filter, and a sweep that follows the filters' turnover and skips trucks inside the zone (not measured apart) | the same | 17.3 µs, 6.0 filter tests | 12.8 µs, 2.8 tests |
| Safe regions | `realtime`, scale 0.1, 8 and 8 | 7.5 µs, 3.49 reviews, 1.66 filter tests, 1.68 shipped | 2.6 µs, 0.25, 0.20, 1.70 |
| A slack of 0.25 hours for trucks whose hours run down | `metro` | 10.9 µs, 2.34 reviews | 8.6 µs, 1.86 |
| Equal trucks share a review | `depot` | 8.8 µs, slowest tick 62 ms | 6.9 µs, 7 ms |
| A search of the half box toward the reached zones | `metro` | 1.51 shipped | 1.44 |
| Prefetching an entry's rows, and one vector loop over a group of rivals | `anticorrelated`, 8 and 8 | 6.3 µs; loading 12.6 s | 6.5 µs; 10.2 s |

The last row shows no gain in the steady state; a full-load run of another process overlapped it.

| largest padding, `anticorrelated` | µs | reviews | shipped | `highway`: shipped |
| --- | --- | --- | --- | --- |
| 500 m | 7.8 | 2.36 | 2.11 | 1.90 |
| **1 km** | 7.0 | 1.53 | 2.13 | 1.93 |
| 2 km | 7.4 | 1.23 | 2.17 | 2.00 |

## Wrong guesses

- **That roads needed witnesses from other partitions.** A third of the shipping of `highway` went away with the new search alone. The old one stopped after 40 dominators,
  which on a road probably all lay close by, where they bound the least. The new one starts at the distance of the nearest zone.
- **That a far zone's filter tests were the cost per (truck, zone) pair.** After the safe regions, the scan of the hidden trucks per generation was a quarter of the time, and the sweep made half of the tests.
- **That uniform samples would do.** They shipped 10% more than the old code on `metro`: at the edge of a partition, few of a box's rivals lie outward. An exhaustive search ships
  1.37 there, 1.81 on `highway` and 1.20 on `independent`, for 23 to 37 µs.
- **That only trucks without an outer zone have minimal witnesses.** A zone that subscribed later then got 70% more trucks than the test allows. Every truck whose witnesses were
  chosen for the known zones now searches again if it reaches a new one. The first build keeps more witnesses instead, since zones often subscribe one by one.

## Fewer, larger partitions

Scale 1 with 16 zones. The partitions' CPU time per update did not change beyond the noise.

| partitions | `anticorrelated`: shipped | candidates per zone | `highway`: shipped | candidates per zone |
| --- | --- | --- | --- | --- |
| 40 | 2.38 | 270,000 | 2.44 | 302,000 |
| 20 | 2.07 | 238,000 | 2.27 | 281,000 |
| 12 | 1.93 | 221,000 | 2.07 | 256,000 |
| 6 | 1.73 | 200,000 | 1.91 | 237,000 |

**A needless copy costs memory, but little CPU time.** In the whole engine benchmark on `realtime` at scale 0.2 with 8 zones, 32 partitions shipped 1.79 changes per update and 2 partitions 1.35.
Evaluation took 39.5 and 37.5 µs, so about 5 µs per extra copy, against 27 for the mean one. That is why stronger filters were not built: one pool for each part of a zone's border might remove
half of the outside copies of `highway`, which is about 3 µs per update, for 16 times the reviews.
