# Timers in series

## Problem

With one evaluator per zone, `anticorrelated` had an end-to-end p99 of 217 ms against a target of 200. An update waits up to 100 ms for an even epoch, so the rest must stay within about 100 ms.

## Method

One cluster ran the full load for 130 s on an idle Xeon VM with 32 vCPUs, with one evaluator and admission off. A temporary patch read the timing constants from a file, and all nodes changed them
at one instant every 10 s. Each figure below is one interval of 5 s. The CPU time of equal settings drifted by 1.5 cores, so smaller differences mean nothing.

| settings | p50, ms | p99, ms | cores | mean commit, ms |
| --- | --- | --- | --- | --- |
| Proposals 11 ms after the send, Raft cycle 2 ms | 151, 144, 138, 141 | 229, 212, 215, 214 | 12.3 to 13.4 | 10 |
| **5 ms and 0.5 ms** | 136, 133, 135, 138 | 206, 197, 205, 214 | 12.0 to 14.3 | 6.5 |
| Also zones at every epoch | 125, 129 | 195, 192 | 14.1, 15.3 | |
| 3 ms, no cycle, and batches held for 0.7 ms instead of 2.5; zones still at every epoch | 129, 127 | 204, 201 | 15.1, 14.6 | 6.5 |
| Zones at every epoch, and a further worker per 1.5 ms instead of 3 | 125, 129 | 193, 204 | 15.0, 15.3 | |
| Epochs of 40 ms, zones at every second | 134, 126 | 231, 194 | 15.4, 14.6 | |
| Epochs of 40 ms, zones at every one | 121, 123 | 195, 213 | 15.9, 16.1 | |
| Epochs of 40 ms with one send each | 152, 152 | 249, 232 | 15.0, 14.2 | |
| Epochs of 34 ms with one send each | 129, 132 | 201, 220 | 15.3, 15.0 | |

## Decision

Only the first change is free, and it is kept. The 11 ms had left time for a redirect, which is now rare, and a batch arrives 1 to 4 ms after the send. A commit passed four cycles of the
Raft thread for a sync of under 1 ms.

Shorter periods gain about 10 ms for 1 to 2 cores, less than the arithmetic promises. All nodes and the driver work in the same phase, so the rest of the delay is two bursts of CPU time in series:
the slowest zone's tick, and then the event loops of the gateways and the driver. A shorter period makes them overlap with the next writes. Saving CPU time shortens both.

Delaying the second evaluators into the idle half of the period was considered. It does not work, because each evaluator is the source for the queries of some gateway.

## A missed epoch

The table above hides a larger cost. In all its rows an entry waited 24 to 32 ms for its seal, where two proposals per epoch should give about 12. The cause showed in a counter of peer messages: two calls of `GetWallTime` per proposal.
An update without a time waits for [clock samples from after its arrival](clocks-fail-closed.md), which are requested at the proposal's tick. The epoch closed 0.2 ms after that tick, so **every such batch missed the epoch that it was timed for.**
That cost one proposal period: 25 ms, or 50 and 200 ms with medium and long ticks.

The closing now waits for those batches, for at most 80% of a period. After three timeouts in a row, as between distant sites, it stops waiting for 3 s. On three nodes at scale 0.01, the mean wait for the seal is 7.5 ms.
Requesting the samples at each arrival was not built. It takes three times the calls, and still misses the epoch when a round trip exceeds 1 to 4 ms.

## Wake-ups

With two evaluators, the threads of the peer server waited for a core five times as long as they ran, and partitions' engines three times. An update wakes about 25 threads in series.
A C program on 4 vCPUs ran 7 threads that compute for 30 ms at a time, beside 8 that wake for short tasks at nice 5, on Linux 7.3. The table has the delay of a wake-up, in ms, from one run each.

| computing threads | waking threads | mean | p99 |
| --- | --- | --- | --- |
| nice 5, default slice | default slice | 0.67, 0.70 | 6.0, 7.1 |
| nice 8 | | 0.49 | 4.3 |
| `SCHED_BATCH` | | 0.66 | 7.0 |
| slices of 12 ms | | 0.46 | 4.9 |
| slices of 30 ms | | 0.33 | 4.1 |
| | slices of 0.5 ms | 0.31 | 3.0 |
| nice 10, `SCHED_BATCH` | slices of 0.5 ms | 0.23 | 2.7 |

A node now gives slices of 20 ms to zones and the compiler, and of 0.5 ms to all other threads. Unlike a lower priority, that leaves the zones their share of a saturated machine.

**The gain for the end-to-end delay is not shown.** One node and the driver ran `anticorrelated` at scale 0.2 on 4 vCPUs of a busy machine, and the slices alternated every 10 s. Over ten intervals each, the median p99 of
acknowledgements was 76 ms with them and 89 without, and that of the end-to-end delay 238 and 234. They were not compared at the full load.

## Not measured

The gain of 16 partitions over 40. In the profile with one evaluator, all threads whose work could shrink with the count (Raft, its log, proposals, partitions' engines and the peer network) took 1.9 of 12.5 cores. Most of that is per update.

A possible cost of the long slices is unmeasured too. A worker of a parallel step that is preempted can wait 20 ms behind another zone, and the step waits for it. Compare short slices alone, both, and none at the full load, and delete what gains nothing.
