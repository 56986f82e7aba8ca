# The carrier and the tags in the engine's record

## Problem

`carrier_id` and `tags` take up to 593 bytes. They must show wherever a truck does, filters will need them in the engine, and a
truck without them must not pay for them. The record's header has one byte for the equipment's length and no spare one.

## Options

| option | result |
| --- | --- |
| In the row's extension, beside the hold | No change of the engine. But the feed and the candidates copy only the record, so answers would lack them. |
| Two more header bytes | Every record grows, and every stored row and feed block needs a migration. |
| **A negative equipment length, which counts units of 5 bytes before the fixes** | Chosen. Old records stay valid, and the feed, candidates and zone logs need no change. |

The offset of the fixes is on every hot path, and now has a multiplication and a maximum, without a branch. Three alternating runs
of the engine benchmark, `metro` at scale 0.05 without labels on 4 shared vCPUs, show no difference beyond the host's noise:

| µs per update | before | after |
| --- | --- | --- |
| partition | 39.3, 33.9, 41.6 | 39.6, 34.5, 43.9 |
| evaluation | 58.3, 49.9, 61.9 | 56.0, 48.8, 63.2 |

A fleet with labels is not measured.

The two times are in the extension at fixed offsets, because every update reads the row's newest time. They are dropped again with
the values, so rows stay equal in every order of arrival, and a tombstone is as small as before.

## The scope `carrier`

The gateway checks the fields, and the truck's log checks the carrier, so a change of carrier cannot race the check. Such an update
registers no truck, and an absent truck gets the same refusal as a foreign one.

A carrier's token could send numbered updates with a `first_sent_at_ms` up to 12 hours ahead, which [is now refused](bugs/carrier-raises-send-time-watermark.md). No
update applies twice.
