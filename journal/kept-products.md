# Kept products

## Problem

Nine of 150 draws of the sweep cost over 4 times the median, and [no constant helped](roads.md#wide-clouds). Counters showed why. Per update of the fleet:

| seed | dirty pairs | of which the truck itself changed | changed values | factors for a block of pickups | factors for one pickup |
| --- | --- | --- | --- | --- | --- |
| 7085 | 605 | 16 | 29 | 3,276 | 2,278 |
| 7233 | 219 | 10 | 74 | 1,449 | 930 |
| 8114 | 179 | 4 | 39 | 1,810 | 2,401 |
| 9002 | 170 | 7 | 21 | 665 | 1,305 |
| 7306 | 2,220 | 31 | 106 | 1,278 | 379 |
| `highway` | 37 | 6.4 | 2.4 | 38 | 20 |

In the outliers, 95 to 99% of the proofs followed the change of one rival, and multiplied 15 to 100 unchanged ones again.

## Design

A truck that gains from it keeps the product of each fix at each pickup, in blocks of 8 pickups that share one set of rivals. A changed rival costs two factors per block.

| question | choice | rejected, and why |
| --- | --- | --- |
| State per pair or per block | Per block. One vector has 8 pickups, and a change that moves no value touches no query. | Per pair, like the dense evaluator: about 400 ns of look-ups and set-up per pair (estimated), and delegating these fleets to it had gained nothing. |
| How a change finds the blocks | Reverse lists of their own for departures, and the certificate's watch for arrivals | The watch alone. It does not report a closed truck that leaves, which would stay in a product. |
| Equal queries | A lane belongs to all queries with one pickup and radius. | |
| A factor of 0 | 2^-60 is added to every factor, and an underflow becomes an upper bound, as in the dense evaluator. | |
| Replace the proofs from scratch | No. With 5 factors as the limit instead of 12, moves on `highway` took 38 µs per update instead of 23, and the evaluation 89 instead of 83. | |

## What each step gains

CPU µs per update for evaluation plus moves, in single runs of a draw's 4 s under a profiler, on Xeon vCPUs at a load average of 70 to 95. Equal runs differ by up to 25%.

| version | 7085 | 7233 | 8114 | 9002 | 7306 | 7371 | `highway` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1,830 | 2,317 | 2,333 | 1,112 | 1,494 | 1,260 | 140 |
| Kept after two long proofs, and released when the truck changes | 1,248 | 1,159 | | | | | 114 |
| Kept after one long proof and through the truck's changes; each rival knows its lanes (made together) | 1,055 | 724 | 569 | 389 | 1,030 | 972 | 106 |

In these runs, 7085 reached a limit of 2 KB per truck on the memory, which has since been replaced by a share of the heap.

**Wrong guesses.** I expected a truck's own change to be the costly case, and released its products then. But that costs a proof from scratch and another at the next adoption.
And in the first version a moved pickup multiplied the block's whole set again, which doubled the cost of moves. A pickup moves as often as a truck, and a block has eight of them.
A new lane now takes only the rivals that it needs.

## Which trucks keep products

**The length of a proof was the wrong rule, and was on main for about 40 minutes.** The table above has the fleets that I had chosen for their long proofs. Four simultaneous runs on two others, as evaluation + moves:

| kept from this many factors | 7233, first second | `highway`, seed 7307 | 9025 |
| --- | --- | --- | --- |
| 12 | 766 + 216 | 224 + 88 | 739 + 228 |
| 24 | 684 + 189 | 227 + 56 | 664 + 173 |
| 48 | 805 + 183 | 251 + 54 | 722 + 126 |
| never | 1,963 + 151 | 238 + 43 | 685 + 101 |

On a road, 16 pickups need 20 rivals together but three each, and a rival's curve already tells which pickups it concerns. A lane for a moved pickup costs about 4 µs more than its proof, in cache misses on the truck's many small objects.
So each truck now sums what kept products would save it, or do save it (`SavingEstimates`). The gain of 7306 in the first table was mostly noise, which shows once the time is divided by that of the certificates in the same profile:

| time of stored values and moves / time of certificates | 7233, first second | 7085 | 7371 | 7306 | `highway` 7307 | `world` |
| --- | --- | --- | --- | --- | --- | --- |
| never kept | 7.5 | 8.3 | 1.54 | 2.16 | 1.77 | 0.54 |
| by the sum, with a block's cost at 10 factors | 4.2 to 4.7 | 3.5 | 1.29 | 2.05 | 1.88 | 0.66 |
| at 6 factors | 3.4 | 3.2 | 1.30 | 2.05 | 1.96 | 0.59 |

The cost is now 7. The first figure of 7085 is from the version before any of this. The ratio understates a gain, since kept products also shorten the certificates' lists.
A lane for a new pickup then counted as 14 factors, which still cost `highway` with seed 5521 a ratio of 2.04 against 1.87 without kept products. At 35 factors it is 1.91, and 7233 has 2.85 against 7.2.
So roads gain nothing, and may lose 2%. Clearing a `BitSet` bit by bit, which scans its words each time, had been 7% of `highway` in the first version.

## Distant members

In `world` at the full load, a fifth of the zones' time went to one search per pickup for distant members, and about a tenth to their watches, on one thread. A truck with kept products now keeps a search's result
if that has at most 48 rivals, for a disc 2% larger than needed. In the engine benchmark at scale 0.05 the searches vanished and the serial flush fell from 77 samples to 25, but **the CPU time did not fall**: the lanes cost what the searches had.
Searches take about 8 µs in the larger zones of the full load, and queries at one gate share a lane, so it may gain there. That was not measured. Once longer complete lists had taken over most of these trucks, adopting the rest for their
wide searches cost `world` 258 µs against 242, so a wide search no longer counts by itself.
Reading the trucks' objects in stages, so that the misses overlap, gained nothing (`kept-products/prefetcher.patch`). Flat arrays per truck, or the kept searches without lanes, are the next things to try.

## The port

Kept products do not replace the dense evaluator. With 100 pickups among the 50,000 clouds of `overlap`, they took 1.47 + 1.00 cores against its 0.59 + 0.05. On the smaller overlaps of seeds 9008 and 7385 they were 31% and 12% cheaper, but the rule for delegation was left as it is.

With 4,000 pickups and ticks of 500 ms, the dense evaluator takes 4.6 + 1.2 cores. Exact factors are a third of that, ring screens a sixth, and ranking rivals a sixth. I found no change that would gain over a fifth (estimated):
16-bit bounds for non-members about 13%, and screens without square roots about 4%. Neither was built.

## Results

**The sweep's target is still missed.** On the unseen seeds 12001 to 12100, with the final rule, the median was 104 µs. Seven draws cost over 4 times that and the worst 7.9 times, and none timed out. None of 1,000 verified answers was wrong.
The [previous sweep](roads.md#results), on other seeds, had 9 of 150 and a timeout, and a worst draw of 22 times. So the share is the same, and only the tail may be shorter. Seeds 7240 and 7385, which took 3,600 to 4,400 µs, took about 1,500 with the first rule.

The kinds that remain, from profiles of seeds 9001 to 9060:

| kind | seeds | where the time goes |
| --- | --- | --- |
| Updates of strong trucks | 9001, 9054 | 80 to 150 events per update, with their builds |
| Split clouds, which keep no products | 8001, and probably 9035 | Proofs from scratch, half to three quarters |
| Wide clouds whose rivals change about as often as their pickups | 9025 | Neither method gains |
| Small ports | 9008, 9036 | The dense evaluator, and complete certificates |

`bench/engine/run --mode table`, one run each, before and after this work and that on events and tiles. The load average was about 70 and 45 to 80, and rows that neither concerns differ by a third, so this is a ranking and no comparison.
It precedes the last change of the rule. Each row verified 17 answers.

| row | evaluation + moves, µs per update: before | after | slowest tick, ms of CPU time: before | after |
| --- | --- | --- | --- | --- |
| `overlap` | 491 + 157 | 397 + 134 | 133, and 233 for moves | 103, and 145 |
| `world` | 173 + 51 | **242 + 27** | 43 | 35 |
| `surge` | 116 + 21 | 117 + 22 | 28 | 31 |
| `highway` | 118 + 20 | 110 + 21 | 23 | 26 |
| `dominant-pickups` | 66 + 13 | 47 + 9 | 216 | 137 |
| `resurface` | 58 + 12 | 47 + 10 | 136 | 127 |
| `hotspot` | 77 + 20 | 41 + 12 | 12 | 6 |
| `replay` | 70 + 16 | 38 + 11 | 16 | 9 |
| `carrier-repricing` | 53 + 15 | 34 + 11 | 49 | 37 |
| `depot` | 47 + 9 | 33 + 6 | 15 | 10 |

`world` also took 220 + 22 without kept products, so its rise has another cause. No run at the full load was made for this entry.
