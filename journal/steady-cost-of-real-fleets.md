# The steady cost of real fleets

## Problem

After [the first builds](first-builds.md) were fixed, one evaluator per zone still takes 11 to 12 cores on `highway`, about 10 on `world` and 10 to 14 on `surge`. Beside about 12 cores for the other roles and the driver,
32 vCPUs have no room for the second evaluators. The aim was half of that cost. **Nothing below gained enough to keep.**

Times are CPU µs per update, as evaluation + moves, of `bench/engine/run --variant full-density --scale 0.1 --partitions 6 --zones 3 --partition-tick-ms 50 --zone-tick-ms 100` with seed 7401, on four shared EPYC vCPUs with AVX-512.
Simultaneous runs of equal code differed by up to 8%, and once, beside a test suite, two with nearly equal code by 16%. So only the counts are firm.

## Where a road's time goes

The counts are per update, from temporary counters in two zones. The cores are from the profile at the full load.

| step | count | cores |
| --- | --- | --- |
| Stored values | 5.4 trucks with 36 dirty pairs. 32 are no members before or after, and 2.1 need a search. | 3.7 |
| Events | 14.7, of which 12.2 are at partial certificates, and 3.1 change a proof. A descent tests 6 blocks. | 2.1, and 0.7 to find them |
| Pickup moves | Each reads 13,800 reaches and 930 partial lists, and evaluates 330 pairs, of which 21 are members. | 1.9 |
| Builds for the truck's own change | 1.35 | 1.1 |

No method has over 6% of the time.

## Tried on `highway`

| idea | result |
| --- | --- |
| A partial certificate that loses a witness gets new bounds from its own list, and keeps its proofs and watches | 98 + 19 and then 94 + 19, against 95 + 18 and 101 + 19 in the same two intervals. `metro`: 51 + 10 against 53 + 9. |
| Fewer witnesses, by a greedy cover of bounds that are relaxed to 0.7 or 0.5 of their nearness | 17 and 20% fewer events, and the same time. It repeats [an earlier result](roads.md#tried-without-gain). |
| Pairs of a truck without stored values are excluded from the tile tree's arrays, without reading a query | Stored values took 20.0 µs per change instead of 20.2. |
| Also prefetching only the proofs of a list | 19.4 µs, which is about 1% of the whole |
| No kept products; partial from 24 overlapping rivals instead of 8 | 94 + 17 and 93 + 18; 91 + 17 and 106 + 20; against 92 + 18 and 101 + 20 |

The third and fourth row switched at random between the batches of one process, which removes the noise between runs. The patches are [of the first two rows](steady-cost-of-real-fleets/refit-and-relaxed-bounds.patch)
and [of the first, third and fourth](steady-cost-of-real-fleets/refit-filter-and-prefetch.patch). Neither has run in the simulations.

**Wrong guess.** The profile charged 6% to cache misses on queries and their hash tables. Removing most of those reads gained 0.3%. Probably the samples landed there while earlier misses were still outstanding.

**Curves for line clouds were not built.** A ball around a line makes a truck's region a cone, where it is really a strip. But 41% of the dirty pairs are within 2 km of the truck or have a small cloud, and only 10% are beyond 16 km.
By an estimate from those distances a strip removes a quarter of the pairs, and under a tenth of the time.

## `world`

Zones rebuilt all certificates in three of the slowest seconds of a run at the full load, so I suspected the rule for that. **It is right.** In process at scale 1.0, with 31 zones and ticks of 1 s, a rebuild costs as much as the events of 4 to 12 s
in all zones but one, where it is 1.8 s. The rule rebuilds after 3 to 8 s of updates. So those rebuilds followed a backlog, and did not cause it.

**A lead:** a change there fires 9 to 65 events in the larger zones, of which about 5 alter a certificate. The box around a long complete list meets far more rivals than its sectors do. Finding and discarding those is about a fifth of the time.

The engine benchmark now limits a zone's width as control does. Its earlier figures for `world` are of whole cube faces, and are not comparable.

## `surge`

The full load was not held in one run with default settings and seed 7403: 63,200 updates/s while catching up, a p99 of 12 s, and 2,557 resets in the window. Second evaluators stayed for 24 s, while freshness had a p99 of up to 10.7 s.
In process, 60% of the time is in exact products and their descents, for complete lists. No other method is cheaper there. At scale 0.2 with ticks of 200 ms:

| limits | evaluation + moves |
| --- | --- |
| Default | 124 + 25 |
| Partial from 2 overlapping rivals | 126 + 27 |
| Partial from 24 listed rivals | 135 + 28 |
| Dense from 3,000 overlapping fixes instead of 40,000 | 134 + 30 |

## The sweep

On seeds 12001 to 12100 the median is 85 µs. **Seven draws still cost over 4 times that,** as [before](kept-products.md#results), and the worst 7.8 times. None failed or timed out.
In the profiles of seeds 12001, 12028, 12048 and 12063, stored values take 23 to 55%, split between proofs and kept products.
