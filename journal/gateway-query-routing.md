# Failover, pacing and slow clients

## Problem

A query changes its coordinator on a long move, a failure, a recovery or a new zone map, and must stay exact and monotonic. Each change
costs a whole answer, about 70 KB in the [design study](design-study.md)'s anti-correlated fleet, so 10,000 at once are 700 MB. The constants below are
reasoned from these estimates, not tuned by measurement.

## One rule for every change

The gateway keeps no answer, only the cut and revision that the client holds, and the changes since. Closing a source discards those
changes. The next source starts with a reset, which is withheld until its cut and revision cover the client's. Until then the old
answer is listed at its old cut.

- Keeping a copy of each answer would turn resets into differences, but needs 70 million entries per gateway.
- `min_cut` on the opening is not enough by itself, because the old source may advance the client meanwhile. With the gateway's own
  check removed, the directed test fails. The randomized fault test did not catch that fault with its default seed.

## Planned changes open the new source first

A coordinator that has just restarted is healthy but has no zone loaded. Moving queries back to it directly would make them stale for
the whole load. So the old source serves until the new one has answered. Moves do not overlap in this way: the old source would keep
raising the cut that the new one must reach.

A stream fails after 700 ms of silence, counted in the loop's own running time so that a paused gateway blames nobody. A recovered
coordinator is preferred again after 3 s, doubling up to 60 s if it keeps failing. [Overload and cold start](overload-and-cold-start.md)
later made the timeout adaptive, and added the failover from a coordinator that cannot reach the partitions.

## Pacing

A window per stream would let one loading zone block all others, so it is per zone and stream: 32 outstanding first answers for moves and
one-shot queries, 16 for subscriptions and failovers, 2 for planned changes ([failover](failover.md) raised these for small
answers). An opening whose `min_cut` is unreachable would hold its slot
for ever. Expiring all slots would flood the stream when a slow zone becomes ready, so one expires every 500 ms.

## Slow clients

Conflating a blocked client's changes needs a hash map per query and decodes every delta. Instead, a query whose backlog exceeds twice
its answer plus 64 KiB, or whose stream holds 16 MiB, leaves its coordinator and reopens when the client reads again. A client that has
stopped then costs no CPU time on either side.
