# Overload budgets

## Problem

Limits existed per request and per stream, but not per gateway, and nothing slowed a writer. One client could delay all others by
tens of seconds, and the reactions to slowness (reconnects, failovers, splits) added work.

All runs are `bench --workload anticorrelated --scale 0.1 --partitions 12 --warmup 20 --duration 30 --overload NAME`: three nodes with 4 GB
heaps and the driver on one 8-vCPU AMD EPYC VM. **One run each, on two VMs, with random seeds**, and other changes to the engine and to failover
landed between the builds. Only the rows with `ignoreLag` compare one build with itself. No run had a wrong answer. Times are the
freshness of the workload's own queries, p99 / max in seconds.

## One-shot queries

| version | freshness | flood: served / refused / unanswered | disconnects |
| --- | --- | --- | --- |
| No budget | 15.4 / 24.8 | 5,553 / 0 / 24,728 | 1,042 |
| A budget in members per second | 0.94 / 2.7 | 2,177 / 27,765 / 56 | 0 |

A limit on concurrency was rejected without a run: a query waits about 200 ms for its cut whatever its size, so a limit that suits 4,400
members would allow only some hundred small queries a second. Members are a proxy for CPU time that needs no timers on virtual threads. They
miss the cost of a dense zone. The maximum falls in the first 10 s; the presumed cause is that the JSON path is not yet compiled.

## Writers

The signal is the age of the cuts at the gateways, because it covers partitions, zones and streams alike. It passes through control,
which knows of failures, and which reaches gateways that have only writers. The price is about 2 s from the start of a burst to its limit.

| version, `heavy-writer` at 49,000/s | freshness | the steady writer's ack p99 |
| --- | --- | --- |
| No limit | 4.9 / 6.0 | 1.4 |
| Baseline from the last 12 s, headroom 1.25, growth 10% per tick | 3.6 / 5.4 | 9.3 |
| Baseline from active time only, headroom 1.5, 3 s of catch-up, growth 4% | 2.1 / 2.8 | 0.65 |
| Also a floor of 500/s per core, and no ratchet | 3.5 / 4.5 | 0.60 |
| That build with `ignoreLag` | 13.3 / 14.4 | 1.5 |

| the build with a floor of 1,000/s | `ignoreLag` | with limits |
| --- | --- | --- |
| `heavy-writer` at 150,000/s for 60 s | 9.8 / 15.7, drained after 6.6 s | 3.0 / 5.0, drained after 0.3 s |
| `hotspot`, 20,000 trucks at the port, `repricing`, 45 s | 1.8 / 3.1, ack p99 0.5 | 1.1 / 1.5, ack p99 4.2 |

What failed:

- **The first version limited the steady writer.** Its baseline averaged in the idle time before its load, a cold start lags for over a second, and
  after a stall it had no room to catch up. The model in `WriterThrottleTest` had none of the three. The client also shifts its load to the other gateways after
  a refusal, which is why the headroom is 1.5.
- **Limits ratcheted down under lags of another cause.** At scale 1.0 on a host that other jobs saturated (load average 90 on 32), the load fell to
  3,000 updates/s and stayed there. Each lag halved the rate to which the writer could return, and the floor was 1,000/s on any machine. Both were
  changed. A second run, at a load average of up to 65, kept 62,600 updates/s but had 32 refusals and an ack p99 of 3.4 s: its cold start lagged for 15 s, which lowered the
  baselines. They now stay for 45 s after a large writer resumes, which only the model has tested.
- Limiting only the excess over the baseline left the model 8 s late when the capacity itself fell. Lowering baselines after 5 s hit the steady writer while a
  burst's backlog drained, so it is 8 s.

Not built: limiting only the writes into the lagging zones, and weighting an update by its cost.

## Streams that do not read

| version, 600 streams | freshness | resident GB | disconnects of other queries |
| --- | --- | --- | --- |
| Limits per stream only | 0.73 / 2.4 | 8.2 | 1,008: they left the gateway |
| The same with the first writer limits | 11.6 / 24.9, and a node ran out of memory | 9.0 | 1,206 |
| A gateway-wide byte budget, and a separate queue for large writes to new streams | 1.8 / 4.9 | 6.9 | 0 |
| Also 25 detailed first answers per second for new streams | 0.48 / 1.8 | 5.4 | 0 |

A byte budget reacts only when answers arrive, and by then some hundred more are outstanding. Bytes in the socket's send buffer must count as held, or a
stream that reads nothing looks like a reader for its first 4 MB. The first scenario opened its sockets one after the other, and reached only 81 in 30 s.

With 2,000 streams the last version gave 0.78 / 2.4 and 5.5 GB. With its new frame parser, the driver's `--protocol websocket` gave 0.22 / 0.55.

Those 25 answers a second still took 1.3 cores of the gateway's two event loops for their JSON, in steps of about 50 ms. A large answer is now expanded in fragments of 16 KB of changes, each once
the last has left the socket. On 8 vCPUs of a busy machine, one run each, that took 0.73 / 1.8 to 0.29 / 0.96.

## Equipment names

Evicting idle names would let a client load zones without bound, and a quota per client fails for clients that share an address. So the gateway must know
the fleet's names, and the trucks that leaders already sample for control supply them. The scenario does not show the gain, since the workload's names are in
use before it starts; `EquipmentQuotaTest` does.

## Slow nodes

| version, nodes paused 75% of the time | freshness | disconnects | coordinators left | drained after |
| --- | --- | --- | --- | --- |
| Before | 28.3 / 32.0 | 1,696 | 3 | 7.7 s |
| Writer limits, pings, and a client that stays | 8.6 / 14.7 | 6 | 0 | 2.1 s |
| The same with a floor of 500 updates/s per core | 22.5 / 33.7 | 26 | at most 2 | 7.6 s |

These were measured together. The nodes lack CPU time for the load, so only slower updates keep answers fresh. The higher floor is above this load, so it
gives that gain back: it counts cores that the node does not get. It was kept, because a collapse of the write rate on a noisy host is the worse failure. A floor from measured CPU time would serve both. The rule against splits on a lagging node has only the planner's test.

## Idle nodes

Twelve nodes with all roles and 40 partitions on 12 shared vCPUs, 45 s after the start, per node:

| version | TCP segments/s | cores |
| --- | --- | --- |
| Every gateway probes every leader four times a second | 289 to 443 | 0.20 to 0.26 |
| Idle gateways probe rarely, and stop their 10 ms timer | 168 to 303 | 0.13 to 0.19 |

The target of 0.03 cores is missed by far. Two thirds of the rest are Raft heartbeats and their network threads, in code that only the quick compiler has
compiled. Larger clusters were not measured. The control leader still receives up to 500 reports a second.
