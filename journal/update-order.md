# Update rules that do not depend on arrival order, and exact backups

## Problem

A removal lost to any newer field. With positions every 5 s and bookings 1 s late, 61 of 336 removed trucks stayed in
answers. A position that overtook its truck's creation was dropped. An export gave every field the newest time and had no
tombstones, so a restored cluster treated late and replayed updates differently from the original.

## The row

A row keeps only maxima: each field's newest value, the newest full update and the newest removal. Existence is a function
of those, so updates commute. `UpdateOrderTest` checks all 120 orders of 300 random sets against a model that keeps every
update.

The first guess was that an update with `applied: false` changes nothing. It does: a full update that is older than all
four fields must still outrank a removal that is older yet, and a late removal must still drop equipment that arrives
after it.

| option | result |
| --- | --- |
| Report such updates as applied | The feed stays a complete replay, but an update that changes no field's time must get `applied: false`. |
| Record them without a version or a feed entry | Chosen. The history checker has to consider the unapplied removals and full updates that may precede a write. |

The trailer needs four more values and a flag byte. With 8-byte times it would grow from 40 to 73 bytes; with 6-byte times
it has 57. Applying an update to 40 partitions of 50,000 trucks in one thread took at best 377, 452 and 404 ns before, and
406, 442 and 506 ns after (alternating runs, shared machine; the medians ranged from 455 to 865 ns on both sides). At
60,000 updates per second on three replicas, 100 ns is 0.02 cores.

## The backup

| option | result |
| --- | --- |
| Export the plain updates that rebuild a row | Needs no new field, but takes up to eight lines per truck, repeats the fixes, and shows intermediate states during a restore. Not built. |
| One update with `field_times_ms` | Chosen. One line per truck, applied atomically by the same merge, so a restore commutes with live updates. |

## Format 1

Replaying old entries under the new rules would remove trucks that the old build had kept, and replicas with different
snapshots would disagree. So entries of format 1 keep their rules, and both paths fill the new values with the same
function of the old row. The true time of the last full update is not such a function; the oldest required field's time
is, and is its upper bound. A truck that returned under format 1 has an empty equipment with the time of its removal, so a
second late removal is reported as applied although the truck stays.

## Expiry

| clock for the TTL | result |
| --- | --- |
| The position's `observed_at_ms` | An imported month-old position would expire at once. So would every truck after a leader's clock jumps, and any historical file. |
| The partition's age since the position arrived | Chosen. That imported position stays for one more TTL. |

The age advances only with entries, so an idle leader commits an empty one per scan. A handoff carries the source's age,
or a truck that moved after a redrawn map would start its TTL again.

## Accuracy

The centre and a hexagon at the reported radius have a root mean square distance of sqrt(6/7) = 0.926 radii. A circular
normal distribution with 68% inside the radius has 0.937. More rings would follow the tails better, but the engine's work
per pair of trucks grows with the product of their fix counts.
