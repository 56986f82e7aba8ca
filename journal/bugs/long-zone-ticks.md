# N82: single ticks of a zone take 12 to 27 s

**Found by** an independent tester, a model. On two outside fleets at the full load, answers lagged by 41 to 46 s. Those fleets have no script, and were not run again.

## Cause

- A tick ran all queued moves, and then openings for as long as the tick itself had taken. So a slow tick was followed by as long a pause.
- A tick applies all batches that have arrived, and nothing limited the updates of one zone, so a slow tick made the next longer.

## Fix

Moves run in groups of 64, with equal shares per gateway, between which ticks run. After a tick, further groups of moves and openings start for at most 250 ms.

The backlog is not sliced. A longer batch costs less per update, so slices would publish more often but fall further behind. It is [bounded at admission](overlap-collapses.md) instead.
On `overlap` at scale 1.0, seed 82004, the longest tick fell from 4.7 to 1.9 s, in one run each.

**Cost.** Among dense trucks, [a move in a small group costs more](../dense-overlap.md), so a mass move ends later. That was not measured.

**Open.** One group, one rebuild of a zone and the first backlog of a much costlier load are still single steps, and can take seconds: [10 s in one repricing](heavy-writer-on-other-gateway.md).

**Test.** `ZoneQueriesTest.runsManyMovesInGroupsBetweenWhichTicksRun`.
