# Pickup moves

## Problem

Moves took 1.13 of the zones' 6.2 cores on `anticorrelated` at the full load, which is 1.1 ms each. Nine in ten are under 2 km, so the plan was to make them incremental.
**That was not built, because it cannot pay.** Moves cost about what they did. They do not double with the second evaluator, whose shadow opens without a scan of the answer.

## What a move reads

Counted in `bench/engine/run --scale 0.2 --variant full-density --partitions 8 --zones 3`, with zones of 190,000 candidates. The shares are from the profile at the full load.

| step | trucks | share of the time |
| --- | --- | --- |
| undecided in the pickups' fixed tiles, so that their reach is read | 15,450 | 27% |
| within reach, so that their curves are read | 3,210 | 34% |
| of which not pruned | 1,880 | |
| evaluated, because a verdict changed or is undecided | 440 | 19% |
| encoded, and stored values | | 14% |

That is about 32,000 cache lines, or 0.5 ms at 16 ns each. So the code is within a factor of about two of its floor, and only reading less can help.

## Options

| option | verdict |
| --- | --- |
| Each query keeps the trucks whose curves pass near it | A query moves every 30 s, and a certificate changes about every 4 s. The list would be outdated at each move, so ticks would have to maintain it. |
| An index of the curves, or finer tiles | There are 660 events for each move, and by the same count per update several thousand on `realtime`. At 0.3 µs for each, on two evaluators, the maintenance would cost more than it saves (estimated). Rectangular tiles gained nothing either. |
| Bit sets by stripes of the map, which change only when a certificate is built (`pickup-moves/stripes.patch`) | They cut the first step from 12,600 trucks to 7,600, 7,100 and 7,800, with stripes of 1, 2.5 and 6 km. Most undecided trucks have a middling reach. That is about 0.13 cores, less the maintenance on both evaluators, so it was dropped without a timing. |
| A view of the certificate instead of a copy | Kept. The copy was 2.8% of a move. |

What remains is constant factors of 2 to 6% each: one pass over the curves for both pickups, and prefetching the rivals of the evaluated trucks.

## The rest of the cost that does not follow the rate

In the same profile, with two evaluators: sending changes 0.97 cores, building tile trees 0.20, and counting the queries' memory 0.06. Sending is spread over a dozen functions, at about 1.3 µs for each query and tick.
Nearly half of it is for shadows, which encode and log every delta in case they are promoted. A zone could log each tick's `ChangeLog` once, and derive a query's deltas only when it is resumed. That is the next step, and was not tried.
