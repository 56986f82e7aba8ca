# Zone and region placement

## Problem

The [design study](design-study.md) sized zones at 32 for 2,000,000 trucks. The fleet's distribution is unknown when a cluster is created,
and changing a zone that has queries costs a snapshot from every partition and a reset of every query in it.

## Zones

| option | result | verdict |
| --- | --- | --- |
| A fixed map of 32 zones from population data | Wrong for another fleet, and 32 mostly empty zones for a small one. | No. |
| Split one level per round | Three rounds of warming from 4 zones to 32. | No. |
| Split recursively at sampled medians | With the limit scaled to 4,000, a load of 100,000 trucks ended with 35 US zones within 5 s, before the first query, and no change in the next 70 s. | Chosen. |

A partition reports 64 positions. At 40 partitions a zone of 62,500 trucks is then estimated from 80 of them, with a standard
error of 11% (calculated), and a test against 80,000 twice a second would soon split every zone. The leader therefore pools
the last six reports (4.6%), and a loaded zone needs 1.25 times the limit for 2 s.

Balancing zones by count was rejected because nine of them are nearly always empty, and balancing by utilization because it
follows noise and each move resets queries. The weight is the trucks inside plus a constant.

Every part of a hot zone repeats the per-truck work, so dividing can add CPU without lowering any thread's load. A division
counts as effective if the utilization falls by 15%. A saturated thread cannot show that, so it gets one more attempt.

## Regions

The default map assumes the US population. The benchmark's Zipf metros differ enough to trigger a redraw: with 100,000 trucks
in 16 partitions it came 3 s after the last zone split, and the partitions ended between 5,740 and 6,987 trucks.

| option | verdict |
| --- | --- |
| Measure skew by the trucks that partitions own | It stays high until handoff finishes, which would cause further redraws. Skew is measured by position. |
| Rebuild the whole tree | Moves most boundaries. Kept for a fleet on another cube face. |
| Rebuild the smallest subtree with a mean within 1.25 of the share | Chosen. In the test with 75,000 extra trucks at one port, under 20% of the fleet changes region. |

## Leaders

A fixed preferred leader per partition would undo most first elections, and each transfer rebuilds a candidate index.
Balancing the counts of the actual leaders needed 4 transfers in one start with 40 partitions.
