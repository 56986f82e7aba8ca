# Events by their exposed sectors, and what a small move still costs

## Problem

Zones limit the whole product, and [each small move](where-the-time-goes-after-the-redesign.md) replaces a certificate and fires its events. The aims were a third of the CPU time
on `realtime`, and half on `anticorrelated`, `metro` and `highway`. **All four are missed.** `realtime` takes a fifth less, `anticorrelated` about a tenth, and the other two the same.

Times are CPU µs of evaluation per update in `bench/engine/run --variant full-density --partitions 3 --zones 1`, with ticks of 100 ms and seed 101, at scale 0.02 for `realtime` and 0.05 for the others.
The machine had 32 Xeon vCPUs with AVX-512. **It was shared**, at a load average of 60 to 90, and equal runs on different vCPUs differed by up to 40%. Counts come from temporary counters.

## What a change of a zone did

| per change | `realtime` | `anticorrelated` | `metro` | `highway` |
| --- | --- | --- | --- | --- |
| hits in the index of influences | 29 | 28 | 9 | 14 |
| certificates read | 16 | 22 | 10 | 15 |
| events | 10 | 9.4 | 7.2 | 12.6 |
| builds for a lost witness | 0.25 | 0.9 | 1.8 | 0.8 |
| projections of a block of tiles | 201 | 154 | 141 | 168 |
| pickups with an exact product from a complete list | 12.6 | 4.1 | 1.1 | 3.2 |
| of which sent | 6.4 | 2.5 | 0.5 | 0.8 |

So an event tested 12 blocks of the tile tree to find one pickup. A list has about 12 rivals, and [about 6 bound the truck's region](engine-memory-layout.md#wrong-guesses). The others are there for the slack.

## Each change by itself

Each row adds to those above it. A pair is of simultaneous runs on different vCPUs, so the shares of the profile are the better evidence.

| change | `realtime`, without and with | other evidence |
| --- | --- | --- |
| Rectangles on the cube face instead of round tiles. A bisector is a line there, so a block needs no projection. | no gain | Blocks per event fell from 12 to 8. The compiler repeated a square root that had two uses, which was a third of that kernel. |
| The descent goes level by level, and exact products wait in a queue until their cache misses can overlap (made together) | 49.1, 44.5 | `anticorrelated`: 51.6, 46.1. Products fell from 16% of the profile to 11%. |
| An event is *exposed* only in the sectors in which no unchanged rival hides it. A hidden one has no descent, and the others test a wedge. One kernel compares a curve with the bounds, and lists are reviewed less often. | 42.6 at the start, 34.5 | `highway`: 113 at the start, 101 |
| No corner discs for a rival inside the zone, prefetching in the serial steps, and a test of a complete list's kind in every fourth build | 33.3, 32.2 | `anticorrelated`: 39.4, 35.9. Both also had the fixed rectangles below. |
| The bounds of watches only for the trucks that watch | | They took 37 of 931 bytes per candidate, and now take a column of 4 bytes per slot. |

## Result

Before (`e7616963`) and after (`04d07899` without `6a410d04`), which also has the first version of the [kept products](kept-products.md). The pinned pairs shared one vCPU, so both versions had the same neighbours, and they are the better figures.
The others are three pairs on any of four vCPUs, shortly before that commit. Each run verified its answers.

| workload | pinned pairs | before, unpinned | after, unpinned |
| --- | --- | --- | --- |
| `realtime` | 45.8 → 37.3, 40.4 → 32.4 | 40.1, 42.2, 42.8 | 34.3, 40.6, 48.6 |
| `anticorrelated` | 46.1 → 42.3 | 42.3, 48.7, 60.8 | 36.2, 36.8, 43.0 |
| `metro` | 40.5 → 41.3 | 40.9, 47.5, 51.0 | 41.6, 43.0, 47.6 |
| `highway` | | 94.5, 98.3, 106.9 | 101.4, 102.8, 115.6 |

`metro` and `highway` have mostly partial certificates, whose builds and proofs did not change. **The moves of `highway` rose from 20 to 35 µs,** and with seed 5521 from 67 to 190. That came with the kept products, which took
62% of the latter. Since `6a410d04` keeps them only where they save time, single runs took 29 µs (on a slower vCPU) and 79 µs, and the evaluation of seed 5521 took 351 against 359 before. The cost table with seed 5521 verified 6 answers in each of 15 rows.

The profile is flat afterwards: no method has over 4%. On `realtime`, descents take about 25%, builds 14%, exact products 12%, finding and editing certificates 25%, and sending and regrouping 8%.

At the full load, `realtime` at scale 0.2 on three nodes with one evaluator **was not held**: 174,000 of 200,000 updates/s, with an end-to-end p99 of 7.3 s and none of 20 verified answers wrong.
Zones took 8.7 cores, which is 50 µs per update with moves and sending. Servers and driver took 23.7 of 32 cores, freshness stayed at a p99 of 0.7 s, and 39 of 40 partitions were limited.
So admission, not the CPU, set that rate. It is a single run. The growth of the cost with the scale was not measured again.

## Long lists in `world`

At the full load, trucks beside a cheaper country reach hundreds of pickups, and have thousands of dominators just beyond their bounds. They were crowded, so each of their pairs needed a search of 8 µs and a watch,
nearly always to find the probability 1. A truck whose open sectors reach over 30 km on average may now visit 16 times as many rivals, and list 1,024.

| `world`, scale 1.0, one evaluator, one run each | updates/s | end to end: p50, p99 | zones' cores | stored pairs | builds | collector's cores |
| --- | --- | --- | --- | --- | --- | --- |
| before | 59,500 | 2.9 s, 8.2 s | 10.0 | 20% | 15% | 3.9 |
| with long lists and the last two changes above | 65,400, catching up | 2.0 s, 5.5 s | 9.6 | 5% | 23% | about 2.2 |

**Neither held the load.** The slow ticks are in two or three zones, while a third of the machine idles. In the cost table, whose zones are whole cube faces, the long lists raised `world` from 254 to 398 µs,
because too many trucks have a long reach and too few pickups in it. Weighting the rivals beyond 256 seven times left 307 against 230. So only zones of ordinary size have them.
A bound of two lines per sector would shorten such lists instead: one line fits a distant cluster badly at one of its two rays.

## Tried without gain

| idea | result |
| --- | --- |
| A shared method for a fused multiply-add | In the largest kernel the compiler did not inline it, and allocated every vector: 53 µs instead of 34. A direct call would be a thousand times slower on a processor without the instruction. |
| No test of the common rivals in inner tiles, where the wedge has cut most | 34.5 against 34.3 |
| The 64 fixed tiles as rectangles, updated only by exposed events ([patch](exposed-events/verdicts-on-rectangles.patch)) | Their share of the evaluation rose from about 2.5% to 4.7%, and moves cost the same. |
| A new tile tree after every long move | 7.3 blocks per event instead of 7.9 |
| A review of every eighth changed list, whatever its length | 10% more events than the test of roads allows. The interval now follows the length. |
| A slack of 7% on `realtime`; of 25% and 2.5 km on `anticorrelated` | 11% fewer and 14% more events, and the same time |
| Partial from 1 or 6 rivals per pickup instead of 2 | `highway` 87 and 115 against 94, but `metro` 43 against 40 with 1 |

## Not built: padded balls in zones

The estimates follow from the counts above, for `realtime`, where a change took about 45 µs.

- **Certificates on padded balls, with a list of undecided pickups per truck.** A padding that covers eight moves widens each band five times. A small move would cost 15 µs, of which 11 are products, regrouping and sending.
  One change in six would take the full path at 70 to 90 µs. That is 28 µs, with 30% more memory and dearer pickup moves, and nothing for moves of 1 km.
- **Padding only for the membership of lists,** with exact curves and reverse lists. It saves the search for affected certificates and lengthens every list: about 7%.
- **Lists of nearby pickups as a cache.** Fifty pickups move between two events of a certificate, so catching up costs as much as the tile tree.
- **Not shipping the small moves of far trucks.** Details and windows need the position of every member, and a far member's probability depends on metres when a rival is equally far. Only the closed copies could be spared,
  which cost [about 5 µs each](partition-pruning.md#fewer-larger-partitions), and only the zone knows which they are.

**Wrong guess:** that the descent waited for latencies, so that overlapping them would gain a factor of five. On a machine whose sibling threads are busy, the time follows the number of instructions,
and bounds checks, calls and bookkeeping were most of those. A factor of three needs fewer events, not cheaper ones.
