# Certificates on roads and across continents

## Problem

`highway` cost 306 µs of evaluation per update in the [cost table](real-fleet-workloads.md), against 36 for `independent`, and `world` 277.
The aims were a fifth for roads, half for the ordinary workloads, and no draw of the sweep over 4 times the median. **All three are missed.**
Roads take 33 to 40% of their earlier time, and the ordinary workloads between three quarters and a little more than before.

Times are CPU µs per update of `bench/engine/run --variant full-density --scale 0.05 --partitions 4 --zones 2 --intervals 12,10`, with ticks of 50 and 100 ms, in single
runs on a virtual machine with 32 Xeon vCPUs. **It was shared**, at a load average that rose from 6 to 150, and equal runs differed by 10 to 20%. The counts
come from temporary counters, and are per change of a zone.

## Why roads are expensive

Along a road, a truck's unpruned region is a strip that ends only at the next road. Four mechanisms assumed a round and small region:

| mechanism | on `highway` | on `independent` |
| --- | --- | --- |
| A changed rival found its certificates by a box around their witnesses, which met the whole road. | 934 hits | 28 |
| A watch was found by a box around its disc, which is tangent to the road. | 42 tests of watches | 0.7 |
| A partial certificate judged its old witnesses by its longest sector, which says nothing here, and then searched rings out to the next road. | 11 searches, 714 leaves | 2, 49 |
| A complete list has every rival that matters in a whole sector, which is tens of kilometres of road. | 116 rivals at an event | 16 |

## What each change gains

Each row adds to those above it.

| change | `highway` | `world` | `metro` | counts on `highway` |
| --- | --- | --- | --- | --- |
| Before | 276 | 243 | 68 | |
| Reverse lists for partial and closed certificates, and one bound for all discs of a watcher (made together) | 220 | 150 | 63 | Hits fell to 7, and tests of watches to 1.5, by the last row. |
| A partial certificate keeps its list, and samples rings only until its geometric mean reach is within a factor of its last | 137 | | 53 | 1.3 searches, 42 leaves |
| Proofs apply the likeliest rivals first and mark them; an unmarked rival that was no witness makes no pair dirty | 128 | | 57 | Dirty pairs fell from 23 to 19. |
| Partial if that saves 2 rivals per pickup, not 16 | 107 | | 43 | Events per update fell from 20 to 16. |
| Clouds are split from a radius of 1.5 km, not 300 m | 110 to 91 | | 46 to 43 | |
| The dirty owners' certificates, trucks and rivals are prefetched | 99 to 91 | | | |

The last two rows turn one change off in the same version. The gain of the marks is within the noise by itself.

In `world`, the remaining cost was distant members with partial certificates: 880 stored values per query, each with a search for every move of its truck or pickup. Seen from
another continent, a zone is smaller than a sector, so their complete lists exceeded the limit. A rival is now ignored if it is harmless at all four corners of the zone,
and a wide search tests a box in three dimensions for each leaf.

**That gains nothing in the cost table,** whose zones are whole cube faces: 163 before and 181 after with 8 zones. Control limits a zone to about 30 degrees. With such zones
(`roads/narrow-zones.patch`, scale 0.1, 8 partitions):

| version | evaluation | moves |
| --- | --- | --- |
| Before | 98 | 58 |
| Corner discs | 88 | 42 |
| Also leaf boxes | 82 | 29 |

The first leaf boxes were tested one at a time, which took a quarter of the first build on `highway`. They are now tested 16 at a time, and not for a ring within the truck's own zone.

Two small changes followed. Filling the tile tree's lower blocks instead of its top gained 3 to 11% on `metro` and `realtime`, and nothing on `anticorrelated`. And the limit of 2 rivals per pickup
made the stored values of `anticorrelated` six times as costly, since its pickups are mostly members, which need a search and a watch. A probable member now counts three times.
In seven pairs of runs in which it counted five times, the moves changed by +8 to -17%, with a median of -11%, and the evaluation stayed within the noise.

## Results

`bench/engine/run --mode table`, before the weight of members, at a load average of about 130. It includes other changes of 0.7.0 to partitions and zones. Each row verified 17 answers.

| row | evaluation before | after | moves before | after |
| --- | --- | --- | --- | --- |
| `highway` | 306 | 101 | 22 | 19 |
| `world` | 277 | 162 | 62 | 51 |
| `independent` | 36 | 33 | 4.8 | 5.5 |
| `anticorrelated` | 47 | **54** | 13 | 15 |
| `hotspot` | 49 | **58** | 14 | 16 |
| `metro` | 62 | 49 | 6.0 | **9.5** |
| `depot` | 62 | 35 | 6.5 | 7.4 |
| `realtime` | 51 | 42 | 4.2 | 4.1 |
| `surge` | 154 | 101 | 22 | 19 |
| `overlap` | 447 | 428 | 135 | 147 |

In three simultaneous runs of `anticorrelated`, the old version took 46.5, 44.9 and 55.3, and the one in this table 59.2, 48.3 and 49.3. So it has gained nothing, and may have lost a tenth.
The cost of `highway` depends on the roads that its seed draws: with seed 7307 it fell from 635 to 251.

One run of three nodes at scale 1.0, with one evaluator per zone and 16 partitions, **did not hold the load**: 52,400 updates/s on 16.7 cores, with an end-to-end p99 of 7.6 s. The load average
was 115, and the driver itself was 2.5 s late at the median, so this does not show what an idle machine holds. Freshness had a p99 of 1.2 s, the queries opened in 23 s, and 13 verified answers were right.
Zones took about half of the profile, and pickup moves about 30% of that. `world` was not run on a cluster for this entry.

In a sweep of the new seeds 8001 to 8150, the median was 99 µs. Nine draws cost over 4 times that, the worst 22 times, and seed 8001 timed out. That is 7% of the draws, against 8% before.
None of 1,490 verified answers was wrong. Seeds 7240, 7385 and 7489 still take 3,600 to 4,400 µs of evaluation. In short simultaneous runs, the old and the new version took 2,248 and 2,219 on seed 8114,
and 653 and 812 on seed 8001, whose clouds have fixes on other continents.

## Tried without gain

| idea | result |
| --- | --- |
| Capsules instead of balls for line clouds (counted, not built) | Of the pairs that a partial list does not prune, only 39% have a listed witness by their fixes. Another 46% fall below the threshold by one rival, and would remain. |
| A descent that skips the tests of tiles wider than the truck's reach | 41.3 and 41.4 on `realtime`, 47.4 and 47.7 on `metro` |
| Marking only the proofs that lower some lane of a block | The same 19 dirty pairs: members apply all of their rivals. |
| Two or three times the slack for partial certificates (`roads/slack-and-fewer-witnesses.patch`) | 10 to 30% more events, because farther rivals win the sectors, and the same time |
| Witnesses from only six sectors for a truck without pickups (the same patch) | 13% fewer events, and the same time |
| A slack of 7% or 4% on `realtime`, whose moves are short | 9 to 12% fewer events, and the same time. 7% costs `highway` 13%. |
| Prefetching certificates and rivals for a pickup move | 15.2, 15.7 and 16.3 at scale 0.12 |
| A product with the reciprocal instead of a division | Within the noise on seed 7085 |

I expected a small move's own build to matter on `realtime`. It is 7% of the engine's time. Its six events take 45%, most of it in the tile tree and in exact products, and an estimated three quarters of them find no pickup
in the band. Padded curves could skip those, but would widen the bands of the others.

## Wide clouds

The worst draws of the sweep spend half to three quarters of their time in stored values. On seed 7085, a change makes 260 pairs dirty, of which 27 are members. The lists are full, all 64 rivals
are proofs, and a block applies 62 of them, because overlapping rivals have no curve by which to rank them.

| option | seed 7085 | 7233 | 7306 |
| --- | --- | --- | --- |
| Lists of 64 (kept) | 1,893 | 1,631 | 1,205 |
| 200 | 2,367 | | |
| 32 | 1,894 | | 1,208 |
| 16 | 2,385 | 1,612 | 1,820 |
| Delegation to the dense proofs from 24 pickups, not 192 | 2,932 | 1,564 | 1,357 |

So no constant helps. These draws need state per pair, which replaces one factor instead of computing all again, or a bound per query from its nearest fixes.

## A false alarm of the simulation

`EvaluatorSimulation.runDenseSeeds(181, 182)`, outside the seeds of the tests, reports the removal of a truck that is no member, before these changes too. The truck has a probability of 9.995e-7 at a
threshold of 1e-6. So it is tracked, and a zone sends its changes as removals by design. The simulated client now accepts a removal if the oracle puts the truck within the tolerance below the threshold, before or after the change.
Seed 3415 with windows had the same cause. The engine was right in both.
