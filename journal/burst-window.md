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

## Hot zones, slow nodes and costly bursts

These runs shared a 32-vCPU machine with other jobs, at load averages of 75 to 180, and were pinned to 8 vCPUs at scale 0.1 or 12 at scale 0.25. **They are single runs, and
the other jobs moved their results by a factor of two or more.** Only the pair marked as such ran at the same time. No answer was wrong. Freshness p99 / max in seconds.

| problem | change | before | after |
| --- | --- | --- | --- |
| The window ignored the slowest eighth of the zones, and so a hot zone | Such a zone counts past a margin of 400 ms, until it has been late for half of about 10 s | `repricing` on `hotspot`: 5.0 / 6.9 | 1.2 / 1.6, on a quieter machine |
| A fall of the capacity was met after 8 s, and never in the first 45 s of a load | The capacity share | nodes at 25%: 27 / 35, drained after 9.2 s | 8.0 / 17 and 9.3 / 21, drained after 1.1 and 4.2 s |
| The rate limits grew by 4% per tick after a lag that the window had handled | They act only on lags that the gateway does not see | not measured by itself | |
| A steady writer's excess queued behind a heavy writer | A fair queue | only `BurstWindowTest` | |
| One thread at 40% of a core never reaches a utilization of 0.6, so its zone stayed serial | Ticks over 200 ms share their batches too | nodes at 40%: 1.6 / 2.2 | 3.2 / 5.9 and 1.7 / 2.9, at load averages of 126 and 95 instead of 86, so no gain is shown |
| The heap trimmer left a heap of 1.5 GB a young generation of 80 MB, and a burst grew the heap within its pauses | 512 MB stay free | 4 pauses per second and node at the start of a repricing, of up to 228 ms | 1 per second, of up to 87 ms in the 8 that were read |
| In a repricing, 1.5 times the baseline exceeds the capacity by itself. The share then fell to 1/16, and the zones idled at 2,000 of 15,000 updates/s | A bursting writer's whole rate fills the window, its headroom is 1.2, and the share falls slowly below 0.35 | `repricing`, scale 0.25, a pair: 1.4 / 2.7 | 1.2 / 1.9, at the same 35,000 updates/s |

What failed:

- **The first capacity share took a cold start for a loss of capacity.** At scale 1.0 the load fell to 19,000 updates/s, and its backlog lasted through the run. Hence the 15 s.
- **It cannot prevent the first lag.** For 2 s a fall of the capacity looks like a mass change, which slower updates would not shorten. The updates of that time are a backlog.
- **At 25% the zones got 0.3 of the nodes' 1.7 cores.** The compilers took 0.5, and moves and openings a third of the zones' time. With updates at a sixth of the load, the lag still needed 25 s to end.

## Why a repricing needs the window

At scale 0.2 in process, on that busy machine, a repricing raises zones from 0.94 to 6.2 cores and partitions from 0.33 to 2.1: 175 µs per new price. Two thirds of the zones' time and
half of the partitions' are events, most of it for certificates that lose a witness and for the descents that follow. At scale 1.0 the 200,000 prices per second would take 35 cores
beside the steady 17, before their replication. Longer ticks would not help: by an estimate from the same profile, rebuilding a zone costs as much as 2 s of those events.

On a quiet machine of 32 vCPUs at scale 1.0, seed 7103, `c3d5be4` acknowledged 83,000 updates/s at 3.1 / 4.9 s. The build before the last row above acknowledged 67,000 at 2.2 / 3.5 s.
`burst` at scale 0.25 gave 0.57 / 1.05 s, with an ack p99 of 4.1 s.

## Dividing a hot zone on busy nodes

`bench --workload hotspot --scale 0.1 --partitions 12 --hotspot-size 500000 --port-pickups 2000 --seed 673 --overload slow-nodes --overload-size 30`, on 8 vCPUs, with
`policy.zone_utilization_limit` at 0.4 so that the zone is divided. One run. The maximum was 14 s in the cold start, and 4.3 to 5.7 s just before the division. One part took the zone over from its
standby, and the other loaded from the partitions. Both were live after 11 s, the maximum rose to 25 s, and the median was 0.6 s again 30 s after the division began.
No node exited and no answer was wrong. **This is not fixed, and was not profiled.** The rule against a lagging node does not help where all nodes share the same saturated cores.
Writers were slowed only about 10 s after the division began, presumably because the capacity share follows the median zone.

The sharing of batches after a tick of over 200 ms was [removed again](hotspot-regression.md).
