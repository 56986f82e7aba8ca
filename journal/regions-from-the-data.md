# Regions and zones that do not assume the US

## Problem

The first maps came from a table of 50 US metropolitan areas, and a redraw waited for 5 s of twofold skew. So 1,780,000 of 5,000,000 trucks changed partition after loading. On `world`, two thirds of the fleet landed in
one partition, which drained at 500 trucks a second, and a zone could span a whole cube face.

## Regions

| first map | verdict |
| --- | --- |
| Even over the globe | A national fleet lands in one or two partitions, which then are the bottleneck and report the only samples. |
| By a hash of the id | Updates are routed by position. |
| Grid cells in rotation, until 10,000 trucks have arrived; then a map from their samples | Chosen. The first second is spread over all partitions, wherever the fleet is. |

A partition reports 384 samples instead of 64 while it grows by a tenth per report, and a fleet that has doubled is redrawn at once if it is skewed.

| fleet of 2,000,000, 40 partitions | trucks that changed partition | maps drawn |
| --- | --- | --- |
| `world` | 343,000 | 1 |
| `anticorrelated` | 440,000 | 2 |

That is 17 and 22%, against 36% before for the US and about two thirds for `world`. Both are single runs on a saturated machine, and include the ordinary handoffs of a minute of load.
The rest arrives in the 2 to 3 s from the first report until the gateways have the map. The second map of `anticorrelated` is probably due to reports of different ages while the fleet grows from nothing. Extrapolating each report by its rate was not tried.

Handoffs started once a second with at most 500 trucks. A partition now starts one more per second for each 10,000 misplaced trucks that its scan extrapolates, so a backlog shrinks by about 5% a second. A fixed higher rate
would overload a cluster in which all partitions are redrawn at once. The new rate has not been measured by itself.

A new map is numbered by its overlap with the old one. In the planner's test, growing from 16 to 32 partitions keeps over 40% of the trucks, where 50% is the limit.

## Zones

The first map is a grid of 4 × 4 tiles per face, which are free until they are loaded. A face without loaded zones is divided again from its samples: empty margins are cut off first, and no tile is wider than 0.6 of the face's half side.
Trimming each leaf instead left two empty strips beside every border zone.

The truck limit rose from 90,000 to 150,000 on large nodes, so `anticorrelated` has 16 zones instead of 27. `world` had 32, of which 16 were tiles of the first grid on faces with few trucks, each with 50,000 to 280,000 candidates.
Such faces are now divided again too, which has not run at the full load.

**`world` opens its 30,000 queries in 20 s, where they did not open in 3 minutes. It did not hold its rate:** 7,000 to 37,000 updates a second on 18 to 22 cores, rising as the second evaluators were shed. Other programs left the machine 2 to 6% idle,
so the run says little about an idle one.

Zones with trucks load once the fleet has kept its size for 4 s. Loading during an import would make each division wait for successors. The gain was not measured alone.
