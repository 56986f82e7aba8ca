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
