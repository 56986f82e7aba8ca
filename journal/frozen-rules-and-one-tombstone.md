# Frozen rules, and one form of a tombstone

## Problem

Six formats had left conditions on `format_version` in seven classes of `partition/state`, and the current rules were the
outermost of four layers (`WrongTimeMarks`, `UpdateRules.applyUpdate`, `correctAndMerge`, `mergeUpdate`). Three of the layers
only served the merge of a backup into a running cluster, which the restore replaces. A removal had three forms: a row, an
entry of the directory's hash table with a record for exports, and an overflow row. An incomplete truck had none after 48
hours, which was one of the README's losses.

The old entries cannot simply be read with the new rules. Replicas took their snapshots at different entries, so any
difference between the rules makes them disagree for good.

## Options

These were weighed by reading, and only the last was built.

| option | why not |
| --- | --- |
| Copy the whole state machine of 0.6.0 into `migration`, and convert its snapshot | Truly frozen, but about 1,500 lines twice (handoffs, directory, writers, sessions), and the replica would have to hold either type. |
| Convert the log offline at the first start | Uncommitted entries may still be replaced or committed, and a follower can get old entries from its leader later. |
| Convert each row as it is read, as formats 1 to 3 do | Replaying an old entry needs the fence and the mask, so the rows must keep them until the last old entry. |
| **An interface for the decisions that differ, and one upgrade at the first new entry** | Chosen. |

`FormatRules` has 14 methods. `migration` depends on `state`, and never the reverse. The price is that the frozen rules share
`mergeUpdate` and the lowering of times with the current ones. The golden logs guard that: every replayed step of six releases
must give the recorded snapshot byte for byte.

A leader commits a `Restart` entry before it serves a state of an earlier format. Without that it could read frozen rows in
format 6 and send them in an adoption of format 7. It also means that reads, exports and observers never see an old row.

## The send time in the row

The retention was a constant, and the deduplication of numbered updates relied on it: `SendTimes` raised the watermark every 12
hours, so that it had passed every update of a tombstone when that was deleted after 24. A retention of an hour breaks this.

- A minimum retention of 24 hours keeps the old mechanism, but is useless to a fleet that draws a new id per trip.
- Raising the directory's watermark to the newest send time of the writers that know the truck refuses the current attempts of
  every bulk writer, each time a row is freed.
- The row's newest time is no bound, because a send time may be 12 hours ahead and a wrong time is lowered.
- **Chosen:** the row keeps the highest `first_sent_at_ms` of its updates, in the six bytes of the backup fence. Freeing it raises
  the directory's watermark to exactly that. The periodic mechanism is gone from format 7, and the row is no larger.

The trailer keeps its 76 bytes, so the upgrade changes no cell size and the feed reads old and new rows alike. Optional parts of
a row go between the record and the trailer, and are absent in a row without them.

## What stays of the old forms

Format 4 stored only the hash of an expired removal. Those entries cannot become rows, so `HashedRemovals` keeps them read-only.
The flag of an expired removal stays too. Without it, a truck whose result said "only the price is missing" would not appear when
the price arrives after the upgrade.

## Position age

A position's age at its arrival is subtracted from the position's stored age, and a position past the TTL is stored as expired in
the same version. Expiring it in a second change, as the scan does, would show consumers of the feed a live truck first. An
unconfirmed clock is a lower bound, so it can only make a position look younger.

## Tests

`FleetSimulationTest` now also starts in format 6 and upgrades at a seeded step, with handoffs in flight and grants in the
network, against the same model.
