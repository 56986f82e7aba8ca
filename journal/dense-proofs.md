# Short proofs for dense trucks

## Problem

With 10,000 pickups at the port of `overlap`, the dense state took 657 KB per query, so a zone in a heap of 9 GB refused queries from about 4,100 on. [The design](dense-overlap.md) stored the
product of every pair with four or more factors, and proved a non-member with a prefix of the truck's rival list, which is ordered by the distance from the truck's centre.

Figures are single runs of `bench/engine/run --workload overlap --scale 0.005 --port-pickups N --zones 1 --partitions 4` on Intel Xeon vCPUs with AVX-512, at a load average of 35 to 50.
Compared runs ran side by side, and equal ones differ by 7%. The work counts are exact.

## What the pairs are

Per query, with 10,000 pickups. The last column takes the rivals by their *score*: the squared distance of the centre from the pickup, plus half the squared radius.

| listed rivals | trucks | members | other pairs | their mean probability / threshold | factors in the list's order | by score |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 960 | 960 | 0 | | | |
| 1 to 7 | 3,540 | 1,148 | 488 | 0.70 | 2.5 | 1.5 |
| 8 to 31 | 7,140 | 385 | 451 | 0.64 | 8.7 | 3.9 |
| 32 to 127 | 17,100 | 145 | 628 | 0.42 | 18 | 7.2 |
| 128 and more | 21,260 | 20 | 665 | 0.14 | 33 | 7.5 |

So the proofs were 3.3 times as long as necessary. A proof is now all rivals up to a *score limit*. That is one int, like the prefix, and the score of a changed rival says whether it concerns the pair.

## Results

With 4,000 pickups and ticks of 400 ms:

| | dense state | factors/s | pair updates/s | cores of ticks, moves |
| --- | --- | --- | --- | --- |
| Prefixes, stored from 4 factors | about 2.6 GB, from the figure per query | 26 million | 5.8 million | 4.98, 1.42 |
| Scores, stored from 8 | 1.30 GB | 20 million | 4.6 million | 4.91, 1.39 |
| **Scores, stored from 16** | **0.93 GB** | 24 million | 4.4 million | 5.12, 1.38 |

The last two rows include rows of 12 bytes instead of 20, and the removal of moved queries' pairs at an eighth instead of a half. A further query takes about 0.18 MB.

**Wrong guess:** that the CPU time would fall by 40% too. Ranking costs what the shorter proofs save. The comparisons of a factor take 28 ns, which is the limit of the vector unit, but they are only a sixth of the time.

| tried without a gain | numbers |
| --- | --- |
| The reach from the cloud's ball, steps of 20% and 40% in the score without a search for the next rival, and 32-bit multiplications for the chords | 2.83 and 2.97 cores against 2.82, with 2,000 pickups |
| No bounds checks in the Vector API | 2.68 against 2.97, which is near the noise |
| Ring sums of 24 or 192 rivals instead of 64 | 5.53 and 6.28 cores against 5.41 |
| More tiles for many pickups | 6% fewer pair updates, and 5.55 cores against 5.41 |

## On a cluster

The first run at the full load opened all 10,000 queries, and did not hold. Control sharded the zone for its memory, but the pairs of the queries that had left stayed allocated until each truck changed,
and the state per truck counted as the queries'. So it doubled the shards twice more. Each shard had two evaluators, each copy repeats the work per truck, and each relocated query is an opening of about 10 ms.
The pairs are now freed and compacted within a tick, and control divides a zone only when its node cannot carry it. That run was not repeated.

Plain `overlap` at the full load (5671ddd5, two evaluators per zone) did not hold either: 44,000 updates/s on 19.8 cores, with a p99 of 21 s and 6 verified answers, none wrong.
Other work took the rest of the machine, so the run does not show what an idle one would do. Each of the port's two evaluators got 1.5 cores in the profile, where the engine benchmark needs 2.4 or more, and their ticks took up to 3 s.
Control shed the second evaluators of 13 cheap zones and kept the port's. Why it did was not found.
