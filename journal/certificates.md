# One certificate per truck

## Problem

30,000 queries times 60,000 updates/s is 1.8 billion checks a second, so queries must share work. The [design study](design-study.md) proposed
a tile tree in which every tile stores its certain and undecided trucks, each with a witness or a rival list.

## Options

| option | numbers | verdict |
| --- | --- | --- |
| Per-query protocol | Study: 112,102 local candidates per query on anti-correlated data, 8,489 on independent. | Rejected. |
| One coordinator | Study: queries need 89% of the fleet. | Rejected: zones. |
| Certificates per (truck, tile) | Study: 1,207 undecided trucks for a 4 km tile. Estimated from that: 45,000 tiles, 80 million entries, 1.3 to 2.6 GB, 2.4 million entry updates a second before any witness search. | Not built. |
| No certificates; search around each change | Estimated 7 or more searches per update, and a search per candidate for each pickup move. | Not built. |
| Certificates per truck, independent of the queries | Measured at scale 1.0, anti-correlated: 3.8 million certificates of 11.9 rivals on average (p99 63), 1.37 million events a second. | Chosen. |

The chosen form stores 16 bytes per rival: the slot, and the three coefficients of the band in which the rival is undecided.
Pickup moves then change no certificate. The tile tree holds only pickups (about 1,000 per zone), so it fits in the cache and
is simply rebuilt when a query moves.

The shape of the region in which a truck is unpruned went through three forms on paper. A convex polygon fails for
overlapping clouds, where the witness region is a hyperbola that may contain no vertex. One ball lists a whole metro area
for a truck at its edge. 16 sectors are one vector operation per rival, and the same formula covers tile edges and the whole sphere.

The study's negligible-fix rule was not built. Each truck's probability comes from its own list, so evaluation just stops when
the product falls below the threshold. The lists of trucks in a dense hot spot do grow with its size.

## Wrong guesses

I estimated 4 cores for the engine at scale 1.0. The first version took 43 (in process, thread CPU time: partitions 4.9, zones 21.2,
moves 17.2). I had assumed 100 ns per cache miss. Measured on this virtual machine with 2 GB of random reads:

| pages | dependent read | independent reads |
| --- | --- | --- |
| 4 KB | 519 ns | 25.5 ns |
| 2 MB | 334 ns | 13.8 ns |

Even 8 MB took 176 ns, so the shared L3 is of no use. The roofline is therefore cache lines: about 10 ns each if overlapped.

## Changes, each by itself

Cores of thread CPU time at scale 0.1, anti-correlated, one run each on a shared machine; noise is about 15%.

| change | partitions | zones | moves |
| --- | --- | --- | --- |
| First version: depth-first search, binary tile tree | 0.48 | 1.27 | 1.13 |
| Breadth-first search without branches, reading certificates ahead, 16-ary tile tree (made together) | 0.29 | 0.74 | 0.35 |
| Index splits: criteria twice, then position (leaves per search 67 to 42; on independent data 64 to 85) | 0.23 | 0.58 | 0.35 |
| 64 fixed tiles with certain and undecided sets (certificates read per move 20,500 to 5,000) | 0.21 | 0.55 | 0.09 |

No measurable gain by itself:

- Leaves stored by row instead of by column. Fewer lines per match, but a search matches hundreds of rows. Kept, because a write touches one line.
- Slack of 7%, 15% or 25%; first search radius 1.0 or 1.5 times the last; ring growth 2 or 3; a 3 or 10 km floor. All within the noise.
- Forbidding the JIT to inline the vector kernels: the same steady state and the same warm-up. Lower compile thresholds made warm-up slower.
- Skipping the reverse search for pruned, unlisted trucks, and sorting each batch by index position. Both remove work by construction, but I had no quiet machine to separate them.

Counted rather than timed, at scale 0.1:

- A partition first tries a moved truck's previous witnesses. Forward searches per update fell from 7.2 to 6.5 on anti-correlated data, and from 5.1 to 4.0 on independent data. Kept.
- Splitting the index by the sum of the criteria as well raised the cache lines read per update from 3,400 to between 3,700 and 5,100 on anti-correlated data, and lowered them from 9,200 to 7,300 at best on independent data. Not kept; the index instead splits by position more often when dominance is common.

## 32 sectors

A few certificates had very long lists, and events hit those most. Counted per change of a zone at scale 1.0, anti-correlated
and then independent:

| sectors | certificates read | changed | rivals in a changed one | vector tests of tiles | zones that a partition's truck reaches, of 25 |
| --- | --- | --- | --- | --- | --- |
| 16 | 19.8, 33.4 | 8.0, 15.1 | 19, 50 | 459, 1,335 | 4.19, 2.02 |
| 32 | 16.2, 29.8 | 6.4, 12.9 | 9, 18 | 299, 338 | 3.87, 1.88 |

Twice the bounds would have added an estimated 0.7 GB at scale 1.0. Rounding each down to the high 16 bits of its float loses up to 0.8% of a distance, changed
these counts by about 1%, and keeps the old size. The cost is in builds, which take twice the vector work per rival, and in partitions, which list
8.4 witnesses instead of 7.8, and 19 instead of 13 on independent data. [engine-memory-layout.md](engine-memory-layout.md#latency-not-only-cache-misses) has the times.

One value per ray, shared by its two sectors, would give the same lists in the same space. It was not built: a closed sector needs
a value above the zone's entry where its open neighbour needs one below its witness.

## What was left

A zone change costs about 50 µs: index searches 35%, reading certificates that turn out unaffected 10%, tile tests 15%, the rest
spread thinly. The next step would be anchors: build lists for a ball of 2 to 3 km around each truck and keep reverse lists, so
that most position updates need no search. Estimated gain: 30% on anti-correlated data, none in dense independent data.
[engine-memory-layout.md](engine-memory-layout.md) has what was done instead.
