# The engine's index and memory layout

## Problem

At scale 1.0 the engine took 16 cores, and every update replaced long-lived objects, so young collections paused a node for
35 to 120 ms twice a second. A profile put a third of the time into index searches.

## Roofline

Dependent random reads on the EPYC virtual machines: 8 ns within 512 KB, 113 ns within 4 MB, 319 ns within 2 GB. Only the
1 MB L2 cache helps. Reads that overlap cost about 14 ns per line. The first touch of a page costs 3 to 4 s per GB.

Counted per update at scale 0.32 with zones and partitions of the full size, after the changes below: 9 searches over 400
blocks of 7 lines, 45 certificates of about 6 lines, 180 rows, 100 certificates for pickup moves of about 4 lines, and 745 vector
tests of a curve. Without any cache hit, that is 3,650 lines, or 3 cores at scale 1.0. The engine now takes 7 to 8.

## Changes

CPU time of `bench/engine/run`, anti-correlated, seed 11, in cores at scale 1.0. One run each on a machine with a load average
of 35 to 100, so noise is about 20%. The first three changes were made together, and their shares are from the profiles.

| change | part | before | after |
| --- | --- | --- | --- |
| Keys of seven byte ranks, 64 per vector, instead of 32 bytes per truck; boxes instead of balls as influence | index searches | 5.5 | 1.5 |
| A block of the tile tree tests only the rivals that its parent left undecided; one descent serves both sides of an event | answer changes | 1.76 | 1.80 |
| Trucks, certificates and filters in a few arrays; one read of a certificate for the test and the event | moves | 1.55 | 2.2 |
| These three | all | 16.2 | 12.9 |
| Sector bounds as lines instead of constants (counted) | certificates changed per update | 18.9 | 13.4 |
| The same | curve tests per update | 1,466 | 745 |
| One array per store instead of chunks, and prefetching from a list of offsets (scale 0.32, scaled up) | moves | 1.9 | 1.2 |
| All so far (scale 0.32, scaled up) | all | | 7.9 |
| Ranks by two vector comparisons instead of a binary search | ranks | 0.27 | 0.19 |

On three 8-vCPU machines at scale 1.0, young pauses fell to 7 to 19 ms. That includes the partitions' rows, which changed at
the same time.

Ranks are quantiles of a sample, so they adapt to any distribution and to ties. With 255 of them, 13% of the rows that a search
returns fail the exact test. A layout is built again after 16 changes per truck, so that the ranks follow the fleet.

## Wrong guesses

- **Chunks of 256 KB** were meant to spare the copy when a store grows. Finding a chunk took about 70 instructions per
  certificate, so only three misses fitted into the processor's window, and moves became slower than with one object each.
- **Culling rivals on the way down the tile tree** gained nothing by itself. Most tests were at the top block, against lists that
  were too long: 12 rivals on average, but 35 in a certificate that an event hits. A constant bound per sector covers an arc far
  beyond the bisector, which can take in a whole metro area. Lines cut the 35 to 16. Tracing 256 directions shows that 6 are needed.
- **Flat bounds for partitions**, to give their witnesses more room: 0.89 instead of 0.92 rebuilds per update, and 1.5% more
  shipping. Most rebuilds come from price changes, which no slack absorbs. Not kept.

## Not built

Reverse lists with padded balls in the zones, so that a move needs no search. A padding of 1 km leaves an estimated 600 undecided
pairs per query, and each move would then cost 18 exact evaluations instead of 2.
