# The burst window

## Problem

The [writer limits](overload-budgets.md) begin about 2 s after a burst, when its backlog is already several seconds. A flood of one-shot queries started hundreds
at once, in code that was not yet compiled.

## Options

A lower threshold for the limits was rejected without a run. They recover slowly, so a harmless lag every few seconds would keep a new writer limited.
A window of updates that answers do not yet include has no such memory, and needs no message from control.

| version | result |
| --- | --- |
| Resized by the age of the newest cut | 6 s of lag in the model of `BurstWindowTest`: the age is low whenever the window has just drained |
| Resized by the delay of the oldest acknowledgement | 68 to 77% of the model's capacity: zones idled until the next probe |
| Also spread over its round trip | Over 80%, but 2.3 s of lag where answers normally take 0.7 s |
| Also resized per round trip, not per probe (kept) | Within 0.7 s of the normal delay |

On a cluster, a repricing soon after an import still lagged 10 to 13 s. The import's rate counted as the baseline, and then a moving average that replaced it
rose with the burst itself. It now stands still while the writer is delayed.

## Results

Three nodes and the driver on one 8-vCPU AMD EPYC VM. Freshness p99 / max in seconds, one entry per run. The builds also differ by
[shared changes](shared-changes.md) and changes of the engine. No answer was wrong.

| case | `6a6d40f` | new |
| --- | --- | --- |
| `heavy-writer`, scale 0.1 | 3.3 / 5.0, with 730,000 served | 0.7 / 1.1, with 904,000 |
| `one-shots`, scale 0.1, with a slow start per client | 1.7 / 2.8; 1.5 / 4.4 | 0.3 / 0.9; 0.2 / 0.5; 0.4 / 0.9 |
| `repricing`, scale 0.2 | 10.3 / 11.5, ack p99 9.5 | 0.6 / 1.0, ack p99 4.8 |
| `burst`, scale 0.2 | 1.7 / 2.2, ack p99 3.0 | 0.5 / 0.8, ack p99 2.9 |
| `repricing` on `hotspot`, scale 0.1, 20,000 trucks at the port | | 1.9 / 2.3, ack p99 5.8 |
| `slow-nodes`, 60% | 0.5 / 1.0 | 1.9 / 2.6; 0.4 / 0.6 |
| `unread-streams` | | 0.7 / 2.04; 0.5 / 1.6 |

The window adds no capacity: the excess waits before its acknowledgement. In a repricing, the engines of zones and partitions take over half of the CPU time.
