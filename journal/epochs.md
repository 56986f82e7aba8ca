# Epochs, and streams from every replica

## Problem

Two evaluators of a zone can replace each other only at a cut that both have published. In 0.6.0 each zone cut wherever its batches happened to end.
Only leaders streamed candidates, so an election also rebuilt an engine while every zone waited. And an update passed three timers in series (proposal,
seal and cut), which took 95 ms of its 200.

## What closes an epoch

All options were compared by reasoning, and only the last was built.

| option | verdict |
| --- | --- |
| A marked entry per tick | An idle partition would write and sync 20 times a second. |
| The same, and an idle partition closes a second ahead | Its next update belongs to an epoch that the others close a second later. That adds up to 1 s to every update of a quiet fleet, unless all peers jump ahead too. |
| Marks only in messages | A leader and an evaluator die together. The clients then hold a cut whose mark no follower got, and every query is reset, in the very case that matters. |
| **Each entry carries its epoch, and a closing is only a promise, sent as a message** | The cut of an epoch follows from the logs alone. A lost closing is implied by the next entry. A broken promise makes zones differ for one cut. |

The closing also tells a follower that the epoch's last entry is committed. MicroRaft's own notice was skipped for up to 60 ms, which a stream from a follower would have had to wait.

**The clock** starts at the wall clock, runs with the monotonic one, and follows the maximum that control's reports carry. Ticks use it too, so a wrong wall clock
no longer puts a node out of phase.

## Triggers instead of timers

The closing runs on the proposals' thread, 0.2 ms after their tick, so it cannot overtake them. It triggers the seal, and the last partition's batch triggers the zone.
A zone takes every second epoch once its ticks fill half of their time. Strides are powers of two, so the cuts of two evaluators are nested.

In the simulation without faults, the maximum delay of a run was 261 ms (median of 20 seeds) before, and 175 to 266 ms (median 212, 4 seeds) after, both with the old flush of 100 ms.

## Waiting for the slowest partition

| rule | result |
| --- | --- |
| Leave out a partition that is 20 epochs behind the foremost | After an isolation the streams return one by one. The first made all others "far behind", the zone published a cut that no other had, and 8 of 24 seeds had resets, against at most 5. |
| **Leave it out once it has been 10 epochs behind for 0.8 s of the zone's own time** | Passes that test. An election with a change of source takes about 0.5 s. |
| A shorter limit | Not tried. The evaluator that lacks a partition would look current, and keep its queries from a twin that has it. |

An idle leader needs no majority to close an epoch. On an isolated node it ran 12 epochs ahead of the other partitions before it stepped down, which was enough for such a cut:
one seed of six reset all 20 queries of that gateway. A leader now closes only while it hears a majority.

## Sources

A coordinator requests each stream from one replica. It compares replicas only while a source is silent or not the preferred one, by probes that the node answers without its engines.
So an election, which stalls all replicas alike, changes nothing, and neither does an engine that is merely busy.

**The first version oscillated at the full load.** It left any source that was four epochs behind for two rounds, and returned after 3 s. On a saturated host one node made
18,400 changes in four minutes. A stall of 0.3 s moved all of its zones to other nodes and stopped its 40 engines. The return copied the rows of 40 partitions on the Raft thread, and so caused the next stall.
Builds and snapshots took 1.5 of the partitions' 3.3 cores. The simulation did not show it, because its CPU costs do not grow with the fleet. Four changes were made together, so their gains are not separate:

- The rows are copied on the engine's thread, from a view that copies on write.
- The local replica must lag for 1 s. If it does, the whole node is slow as a rule, and the gateways use the other evaluator.
- Each failure doubles the time until the return, up to 96 s.
- Zones return in waves of eight partitions.

The next run had about 300 changes per node, in bursts, and its worst intervals (a p99 of 500 ms instead of 280) were those with a burst. With one evaluator per zone, every other replica is cold,
so leaving after a stall of 0.35 s costs more than it saves. The limit is now nine epochs. Waiting eight rounds instead delayed the recovery from a power loss beyond its bound in `ZoneSimulationTest`. This last change has not run at the full load.

## At the full load

`anticorrelated` at scale 1.0 on three nodes with 40 partitions, on a 32-vCPU Xeon, with a profiler sampling every 10 ms. **Other programs took 38% of the cores in both runs, and under 7% were idle,**
so neither is a baseline, and the target of 200 ms was neither met nor tested. The builds also differ by other work on the engines and the flush.

| | oscillating, second evaluators mostly shed (ed291560) | fixed, one evaluator (500eaebc) |
| --- | --- | --- |
| end to end p50 / p99, ms | seconds; the load was not held | 209 / 438, and 186 / 274 in the best 5 s |
| server cores, of which partitions' engines | 15.7, 3.4 | 14.6, 1.2 |
| mean write, ms | 168 | 58 |
| mean wait for the epoch's end and the seal | 39 and 14 | 24 and 2 |
| mean wait in the zone, and its tick | 79 and 97 | 39 and 49 |
| mean wait for the flush | 52 | 20 |
| collections per node | 10% of the time | 6%: 2.6 pauses a second, of 22 ms |

**Waiting for the slowest partition** cost at most 14 ms on average in the second run. That is the zone's wait of 39 ms, less 25 ms for its stride of two epochs, and it includes the wait for a core. The p99 of that wait was 125 ms.

What remains above 200 ms is the stride. Zones needed 42 ms of CPU time per tick, so all took every second epoch, and the gateways flush at even epochs too. An update then waits up to 100 ms before any work begins.
Epochs of 40 ms, or shorter ticks in the zones, are the next things to try on an idle machine.

**Raft** took 0.6 cores for 180,000 applied updates a second, or 0.2 per thread. Applying took 0.37, of which parsing 0.07, the rows' cache misses 0.05 and the writers' numbers 0.05. The copy of rows for new engines took 0.09, and has left that thread.
Nothing else was changed there, because no other single cost reaches 1% of the server.

## Wrong guess

That a clock which "only rises" needs no storage. It starts at the wall clock, but the logs keep their epochs. After one start with a clock that was an hour ahead, and a later restart of all nodes,
no epoch closed for an hour and answers froze, flagged as stale. The independent check found it. Applied entries now raise the clock, and a closing that is far behind still ends a batch.
