# Recovery in the cluster simulation

## Problem

5.9% of the seeds of [the cluster simulation](server-simulation.md#whole-clusters) failed, and the test suite ignored four verdicts. Each kind below
was found by tracing a failing seed.

## Half-open streams

A node that loses power closes no connection. If it restarts within the keep-alive timeout of 14 s, its new process answers pings, while a gateway's
answer stream or a coordinator's candidate stream still belongs to the old one. Neither side writes on such a stream, so nothing ends it.

| option | verdict |
| --- | --- |
| A periodic empty message on each stream | On answer streams alone it cut the failures from 4.2% to 1.1%. It adds idle traffic. |
| A process incarnation in the liveness service | Not built. A coordinator hears nothing from a node that only follows, so it would need periodic pings to each, or every starting node would have to call all others. |
| The process id in control's view | Not built. It needs a control leader, and finds only restarts. |
| **Lag checks.** A gateway writes to a coordinator only while a cut or an opening is late, and the coordinator then writes on its silent streams. | Chosen. It costs nothing in a healthy cluster, and ends a broken stream whatever broke it. |

The check names the leaders that the gateway reaches, and the coordinator asks its liveness service about those alone. That replaced its own 3 s detector and
the gateway's 10 s silence timeout. The heartbeats of answer streams went too: a node that sent but did not receive kept its zones through them, for 5.4 s on real processes.

## Resets

| cause | change |
| --- | --- |
| A relocation named a cut from before the target's checkpoint, or the target had loaded by itself and never logged the query. | The target defers the opening and starts to log the query. Zones take their cuts from the same batches, so two independent ones often publish an equal cut. |
| A gateway skipped a fallback in probation, although that held the standby. | Probation only keeps a query where it is, or keeps it from the owner. |
| A successor had no standby in its first second. | The delay applies only after a takeover. |
| An isolated owner gave its own gateway a cut that it could no longer log. | None. Only a wait for the standby prevents it, which would put the standby's pauses into every answer's delay. The scenario exempts such answers. |

## Loss of one link

A fallback followed the log of an owner that could not reach a leader, for as long as the owner's own gateway had clients. Or the fallback was the other end of the
link, and the same detection began again. Now a cut-off owner logs that it has no clients and sends its log to a fallback that it reaches, and gateways check both ends.

## What each change gains

Each row removes one mechanism from commit 686465f. Resets are per seed, with their standard error.

| removed | scenario | failing seeds | resets |
| --- | --- | --- | --- |
| Nothing | random faults | 0 of 200 | 10.4 ± 0.6 |
| Lag checks | random faults | 9 of 200 | 9.8 ± 0.6 |
| The doubling of the probation | random faults | 0 of 200 | 11.0 ± 0.6 |
| The probation | random faults; single events | 0 of 200; 0 of 200 | 9.6 ± 0.6 |
| The return without probation after a false timeout | random faults | 0 of 200 | 10.7 ± 0.6 |
| Deferrals | single events | 2 of 500, against 0 of 700 | |
| The cut-off owner's changes to its log | link loss | 12 of 60, against 0 of 200 | |

Real processes, with three nodes at scale 0.05 on 24 shared vCPUs (`anticorrelated`, seed 992101, commit 686465f). No verdict failed. The figures
from before are those of [silent-failures.md](silent-failures.md), at scale 0.02, and the clients have changed since too.

| fault | every query is fresh, before | now | reset during / after, before | now |
| --- | --- | --- | --- | --- |
| `link-loss` | 4.9 s | 2.6, 2.5 s | 2.5% / 0 | 21%, 65% / 0 |
| `partition` | 5.5 s | 2.4 s | 0 / 39% | 56% / 0.4% |
| `one-way-partition` | 5.9 s | 1.4 s | 0 / 47% | 0.2% / 0 |
| `kill` soon after a restart | 0.8 s | 0.3 s | 30% / 0 | 0 / 0 |

Queries now move before the repair, and many are reset then. The likely cause is that a cut-off gateway gives its clients cuts that no other node has.

## What stays

- The doubling of the probation is deleted. It also made gateways disagree on a zone's coordinator.
- The probation of 3 s and the return after a false timeout show no gain here, and stay. They cover a checkpoint that takes seconds and a starved node,
  and the simulation's zones have at most 250 trucks. Neither was removed at full load.
- Control times its nodes' reports, because pings from its leader to 1,000 nodes would repeat them. Update routing times a partition without a leader, which is no verdict on a node.
- Gateways still choose a fallback without control, so that a failover needs no control leader.

## Faults of the simulation

- `listing` counted the time in which the client's gateway was dead, until the client noticed. All three traced seeds were of that kind.
- A task that began during a 100-fold slowdown kept its cost afterwards, for 21 s in one seed. It now ends with the fault.
- A single event could hit a zone that had just been split. The scenario now waits for a settled view.

## Open

- Control moves zones until a silent node is marked down. In the run above that changed a zone's first fallback during a partition, so it loaded from the partitions.
- About 4% of the link losses in the simulation reset a query, because each event loop leaves a cut-off owner by itself.
- A gateway that has not noticed a reboot opens resuming queries at the empty owner: 11 of 60 seeds with a start within 1.5 s had a reset.
- At commit e8d03bc, 3,600 seeds with random faults passed, and 1 of 4,800 single events failed: after a link loss, an answer was 3,115 ms old, against a bound of 3,000
  (seed 20,091,187). It is not diagnosed. All 7,000 other seeds at b7faa94 passed, but no change between the two addressed it.
