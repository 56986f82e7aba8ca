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

## Latency, not only cache misses

A later profile by instruction showed that cache misses were only half of the cost. A vector test of one curve took 14 to 22 ns, and 2 to 4 ns
in a loop without branches: the way from a load through a mask to a branch takes 20 ns or more, and most such branches are random.

The method was a replay of three zones' and four partitions' recorded changes at scale 1.0 (seed 41), with the versions in one JVM, taking turns
at each tick, and 8 MB read between ticks to empty the L2 cache. A checksum of all answer changes was equal for all versions.
The machine's speed drifted by 30% between runs, so only the two figures of one cell compare. Times are µs, before and after.

| change | workload | zone: build of a truck from scratch | zone: change | move |
| --- | --- | --- | --- | --- |
| A build fits and tests its rivals in groups of 48 | anti-correlated | 7.5, 5.6 | 38.4, 35.9 | |
| | independent | 9.1, 6.3 | 69.4, 62.8 | |
| A tile tests 16 rivals per vector, only the tiles in question are tested, and the stack of undecided rivals is gone | anti-correlated | | 35.9, 33.1 | |
| | independent | | 62.8, 52.4 | |
| The six changes below | anti-correlated | 6.2, 6.1 | 32.2, 28.4 | 1,138, 858 |
| | independent | 5.9, 5.5 | 48.8, 46.6 | 278, 259 |
| [32 sectors](certificates.md#32-sectors) | anti-correlated | 4.8, 4.8 | 25.3, 22.4 | 781, 776 |
| | independent | 5.4, 6.8 | 50.3, 42.6 | 275, 276 |

The six were timed together. Their separate effects are counted, or are their shares of the profile before:

- The number of levels that split by position follows the number of dominators, one cell per 400, instead of being a third or a half.
  Index blocks per change fell from 136 to 110 on anti-correlated data. Anything from 260 to 520 per cell is as good.
- A table of reaches by direction: a move reads 54% fewer certificates.
- The tile tree follows moves by enlarging tiles, instead of being built again (5% of a change).
- Bit sets instead of a byte per truck for *closed* and *listed* (3%).
- The queries of a cut are read in a loop of their own (3%).
- An event reads its certificate in place, and copies only the 40% that it changes.

A partition's build from scratch fell from 6.9 to 4.8 µs per truck on anti-correlated data, and from 16.9 to 13.6 on independent data. Sampling a large
ring's masks before listing their trucks then took the latter from 16.0 to 11.4, for 0.4% more zones reached. Taking each block's lowest lanes
reached 1.1% more.

All changes together, in cores of `bench/engine/run --scale 0.16 --zones 4 --partitions 6 --intervals 6,8`, or of scale 0.05 with 2 zones and
3 partitions (†). Old and new ran at the same time on two shared vCPUs, whose speeds differed at times, as in seeds 53 and 57. No verified answer was wrong.

| workload, seed | partitions | zones | moves | shipped per update |
| --- | --- | --- | --- | --- |
| anticorrelated, 51 | 0.136, 0.102 | 0.553, 0.360 | 0.147, 0.104 | 1.54, 1.51 |
| anticorrelated, 52 | 0.163, 0.134 | 0.676, 0.488 | 0.191, 0.144 | 1.57, 1.54 |
| anticorrelated, 53 | 0.198, 0.124 | 0.805, 0.451 | 0.231, 0.131 | 1.58, 1.56 |
| independent, 54 | 0.213, 0.192 | 0.601, 0.522 | 0.050, 0.047 | 1.13, 1.12 |
| hotspot, 55 | 0.194, 0.146 | 0.805, 0.545 | 0.221, 0.175 | 1.53, 1.50 |
| resurface, 56 | 0.152, 0.126 | 0.610, 0.442 | 0.180, 0.138 | 1.55, 1.52 |
| wide-clouds †, 57 | 0.091, 0.049 | 0.353, 0.171 | 0.091, 0.047 | 1.31, 1.30 |
| yard †, 58, only the 10 s of warm-up | 0.085, 0.091 | 0.290, 0.317 | 0.050, 0.053 | 1.25, 1.24 |

In the replay of a repricing, a zone's change fell from 33 to 24 µs. The first build in a new JVM waits for the compiler, and fell only from 17.4 to 15.6
and from 13.1 to 12.5 µs per truck.

No gain, and not kept:

- **A column for the sum of the criteria**, with splits along it: no fewer blocks in any of five orders of splits.
- **Events in the order of the index**, so that rebuilds share blocks: 26.1 against 26.5 µs, and 23.5 for both during a repricing.
- **Vector code for the table of reaches:** 771 against 769 µs per move, which waits for the table's rows, and a longer warm-up.
- **Constants:** 54 trucks per leaf, a first ring of 1.5 instead of 1.15, a slack of 22%, and other sizes of the fixed tiles, all within the noise of 4% or worse.
  A slack of 5% and 300 m takes 53% more builds, and one of 3 km 10% more events.

What is left of a change on anti-correlated data: builds 27%, the tile tree and exact products 25%, the search for affected certificates 7%,
and a dozen parts of 2 to 6%. Index searches are 15% in all.

## Not built

Reverse lists with padded balls in the zones, so that a move needs no search. A padding of 1 km leaves an estimated 600 undecided
pairs per query, and each move would then cost 18 exact evaluations instead of 2.

## False hits on independent data

With independent criteria a strong truck lies in the influence boxes of thousands, and a filter has thousands of possible supporters. Cores at scale 1.0, from
profiles of `--scale 0.24 --zones 6 --partitions 10` with seed 32, old and new at the same time. The three changes were made together.

| change | part | independent | anti-correlated |
| --- | --- | --- | --- |
| A 64-bit Bloom filter of each list | partitions: finding and reading the certificates that an event hits | 0.41, 0.30 | 0.07, 0.06 |
| | zones: the same | 0.52, 0.44 | 0.36, 0.39 |
| A search lists its matches group by group, and the design of a filter gives up after 512 | finding supporters | 0.27, 0.13 | 0.12, 0.12 |
| All | engines without moves | 3.75, 3.35 | 3.31, 3.48 |

The last cell is within the noise of 10%. A closed truck that moves now tries its previous witnesses before it searches; that was not measured apart.

## Roofline on `metro`

Counted per update in the zones, at scale 0.125 with 4 zones and 5 partitions: 3.1 builds with 2.6 rings and 146 rows, 61 index hits, and 21.5 certificates read, of which 10.8 change.
With 45 blocks per search that is an estimated 1,500 cache lines, or 21 µs if all miss and overlap. The zones take 50 to 55 µs. Half of the searches are for trucks that no pickup reaches.

No gain beyond the noise of 7% in single concurrent runs, and not kept: prefetching the Bloom filters of all hits, partial certificates for shorter lists (5 to 8% fewer events),
and a least reach of 10 km in partitions (on `metro`, their cores fell from 0.156 to 0.138, and the zones' rose from 0.387 to 0.425).
