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

A truck with long proofs keeps the product of each fix at each pickup, in blocks of 8 pickups that share one set of rivals. A changed rival costs two factors per block.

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
