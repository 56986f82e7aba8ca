# Shared feedback

## Problem

A filter hid one truck from one zone ([feedback.md](feedback.md)), so a zone's state grew with the partition count: 191,000 filters per zone at
scale 1, and a million at scale 3. Every new leader needed them as its inventory, and no other coordinator could continue the streams without them.

## Options

| option | numbers | verdict |
| --- | --- | --- |
| One filter per truck | 124,000 candidates per zone, 3.36 changes shipped per update | Replaced. |
| Points with two supporters each | A point must be as weak as both, so covering what the candidates can hide needs a point per minimal pair: an estimated 50,000 or more. | Not built. |
| Such points on demand, sent only to the partitions that need them | Arrivals are caught only where a point exists already, and points that nobody uses need a collector. | Not built. |
| One point per candidate of the 2-skyband; any two hide a truck | 14,000 filters and 183,000 candidates per zone, 3.22 shipped | Chosen. |
| The same with one set for each of eight directions | [10% fewer candidates](#stronger-filters), for eight pools per zone. | Not built. |

The chosen option had been rejected before, because most cuts have two retracted points, and the zone cannot know which pairs are in use. It need not
know. A truck that a pair hides is no better than the worst of both, and a live filter nearly always covers that. About eight filters are retracted per tick, so
the proof is a few dozen searches.

## Each step by itself

`bench/engine/run --scale 1 --zones 32 --partition-tick-ms 50 --zone-tick-ms 100 --seed 77`, `anticorrelated`, seconds 10 to 20, on 8-vCPU VMs. One run each, and the
first row is from another VM, so differences below 10% in cores mean little.

| step | partition cores | zone cores | shipped | candidates: mean, largest | refetches in 10 s |
| --- | --- | --- | --- | --- | --- |
| One filter per truck | 1.48 | 5.82 | 3.36 | 124,000, 156,000 | 14 |
| Shared filters, scalar search | 2.14 | 6.11 | 3.22 | 183,000, 302,000 | 49 |
| Vector search, a candidate's last cover tested first, one comparison of generations per node | 1.76 | 5.69 | 3.22 | the same | 49 |

The last three changes were not measured apart. In the profile before them, searches took 0.43 cores in partitions and 0.37 in zones, and comparing generations 0.1.

So at scale 1 the redesign saves no CPU time. It gains a state that does not depend on the partitions, and with that the zone log. Its [size up to scale 10](engine-runs.md#zone-size) is within 15% of the model's.

**Wrong guess:** that zones would hold 30% more candidates. They hold 47% more, and the largest twice as many. One distance cannot tell that a supporter lies
between a truck and the zone, so little is hidden within about a zone's radius of its corners. That distance is relative to the median truck rather than the centre,
because zones at the coast are mostly water; this choice has no measurement of its own.

## Depth

At scale 0.1 with seed 101, a depth of 3 had no refetch on `anticorrelated`, and none on `resurface` until all dominant trucks vanished; a depth of 2 had 6 in 5 s and 31 in 20 s.
It costs 5 to 6% more shipping and candidates ([comparisons](engine-runs.md#filter-depth)).

On `resurface` at scale 1 with seed 78, over 4 to 18 s, both at once on a shared machine:

| depth | cores | shipped | candidates | filters | refetches |
| --- | --- | --- | --- | --- | --- |
| 2 | 7.8 | 2.61 | 144,000 | 11,500 | 34 |
| 3 (chosen) | 8.0 | 2.71 | 149,000 | 16,400 | 0 |

A refetch delays a zone by a tick, and at a depth of 2 about one tick in a hundred has one, which is the p99. The other figures in this entry are for a depth of 2.
A depth of 1 now behaves like 2, because refetches raise it.

## Stronger filters

Candidates determine a zone's memory, its standby's, and the time of a takeover. To bound what better filters could gain, one in 150 of the candidates outside
each of eight zones was tested against all the zone's candidates by brute force (`anticorrelated`, scale 1, 32 zones, seed 77, after the load).

| a candidate is hidden if it has | candidates per zone |
| --- | --- |
| three covering filters, with one reference (today) | 155,000 |
| the same for any of four references, toward the corners | 141,000 |
| the same for any of eight, toward the corners and edges, at 1.5 times their distance from the centre | 138,000 |
| three witnesses, by the exact test at the four corners | 116,000 |
| one such witness | 98,000 |

References at 0.5, 1 and 2.5 times that distance leave 144,000, 140,000 and 138,000. So eight pools would remove a tenth of the candidates, and each change would be reviewed
eight times. The exact test needs keys of seven fields, in which few candidates cover each other. In a second sample of zones, 5% of the candidates had a witness in their own partition,
and 6% after 19 s of updates, so neither loose local certificates nor drift is a large cause.

At scale 10 (seed 311), twelve of 13 zones hold 148,000 to 334,000 candidates, of which the largest is a sliver of about 1 to 65. The thirteenth holds 850,000: its tile of
780 by 960 km is mostly sea, so its corners are far from its trucks. Eight references would leave 382,000 there, and the exact test 224,000. A tighter tile is the cheaper cure.

## Streams that continue

[inventories.md](inventories.md) rejected digests because exactness would rest on a hash. The alternative, a bitmap and a sequence, rests on equal slots and histories
in all replicas, which a forced recovery breaks, and cannot serve a split. A 64-bit digest fails once in 2^64 changed trucks and serves new leaders, standbys and splits alike.

With `--leader-changes 40` on the run above, per partition and its 32 streams:

| | snapshot per zone | partition CPU time | zones' CPU time |
| --- | --- | --- | --- |
| `anticorrelated`, filters as the inventory | 541 KB | 0.45 s and 6.6 ms per zone | 1.3 ms per zone |
| `anticorrelated`, digests | 5 to 8 KB | 0.62 to 0.67 s | 2.1 to 2.8 ms per zone |
| `independent`, digests | 8 KB | 0.85 to 0.95 s | 2.4 to 3.1 ms per zone |

The network no longer matters, but a node that leads 13 partitions still costs its successors 8 to 12 s of CPU time. A second replica that keeps its certificates would
cost an estimated core all the time; it is not built or measured.

## Failures

- The first simulation missed four of the planted feedback faults, because its zones rarely lay among distant trucks. A third of the seeds now have small zones and up to nine partitions.
- Inventories were at first computed after the cut's changes had been drained, and before they were stored. Seed 106 found it.
- Choosing the reference again whenever the candidates doubled cost a refetch each time. It now moves only by more than a tenth of the zone's radius.
