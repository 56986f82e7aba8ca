# Overload and cold start

## Problem

After a restart under load, a cluster that was short of CPU time took no writes for a minute. Each false timeout caused a
failover, whose work caused the next timeout. The logs showed four loops:

- A candidate's 150 to 300 ms were less than a round trip through two busy event loops, so terms rose into the 30s.
- MicroRaft does not restart a voter's timer when it grants a vote, so the voter could campaign before the winner's
  first heartbeat. This one is from its source.
- MicroRaft resends up to 256 entries every 100 to 200 ms until they are answered, although the stream is reliable.
- The balancer transferred leaderships in the middle of all that, and gateways left coordinators that were merely slow.

## Measurements

`bench --workload anticorrelated --scale 0.01 --seed 11 --fault restart-all`: three nodes, 41 groups and the driver on
4 vCPUs of an AMD EPYC VM. **One run each, and other jobs used the same cores** (load average 50 to 60 on 32), so the
election counts are better evidence than the times. The changes were measured in groups, not one by one.

| version | leaderships won at the first start / after the restart | writes resume | every query is fresh |
| --- | --- | --- | --- |
| Before | 114 / 110 | 53 s | 77 s |
| Threads per lane, timeouts from silences, vote pause, empty retries, preferred first leader, balancer delay | 42 / 76 | 66 s | 85 s |
| Also timeouts from round trips, election back-off, priorities, C2 only for the engine | 56 (15 by transfer) / 44 | 33 s | 63 s |

A later run of the last version got only 2.4 cores. It won 47 leaderships and lost no coordinator, but 4 of 300 queries
were not fresh within 120 s, and a gateway was not ready while its writes flowed. The presumed cause is the probes'
timeout of 500 ms, which is now 1.3 s. Its gain is not shown: the only run with it shared its cores with a
build, and no query was fresh within 120 s.

With 8 partitions at scale 0.002, writes resumed 1.03 s after a kill and 0.83 s after a pause.

Silences alone were the wrong signal: a loop with a long queue delivers batches steadily, only seconds late. Each batch
therefore echoes the receiver's clock. A fixed longer timeout would miss the 1.5 s target after a kill. The adaptive one
returns to its minimum when the peer's connection closes.

## Compilation

C2 used a quarter of all CPU time for the whole run. `skyline demo` on the same cores, until the first answer:

| nodes | command line | time |
| --- | --- | --- |
| C1 and C2 | C1 and C2 | 21.5 s |
| C1 only | C1 only | 31.4 s: the Vector API is very slow without C2 |
| C2 only for the engine | C1 only | 13.0 s; 14.7 s twice with the priorities |
| The same, and vector classes compiled at a tenth of the usual counts | C1 only | 14.2 and 15.5 s: not adopted |

An excluded method stays excluded, so this is the default only with few cores. Its cost in throughput is not measured.

Class data sharing and the AOT cache are in [launcher.md](launcher.md#start-up-of-a-node).

### A warm-up of the engine at the start

The first query on 2,000,000 stored trucks makes every partition build its certificates, with vector code that is not yet
compiled. A background run of a private engine with 4,000 random trucks was meant to compile it first. On 22 shared vCPUs,
the first query took 7.6 s without it and 8.0 s with it right after the start, and 11.3 and 9.0 s ten seconds later, under a
profiler. The engine's CPU time in the first 5 s fell from 56 to 37 s, but the nodes used only half of their cores, presumably
waiting for the first touch of memory. Not kept. The command line now waits 30 s instead of 10.

## Clients and coordinators

- A writer resent all pending updates with the same timeout, so a cluster that needs longer completed none. Two tests
  model that. The timeout now doubles, and the number in flight halves while nothing completes.
- A watcher that is stale asks other gateways with a one-shot query before it moves. Reconnecting blindly would add every
  first answer to an outage of the whole cluster.
- A coordinator reports in its heartbeats that it has not reached a live node for 7 s. Stale cuts alone would not do as a
  signal: a new leader's index rebuild makes all coordinators stale at once.

## What failed: refusing a burst earlier

Of 1,000,000 updates sent at once, most time out instead of being refused. Refusing requests older than 2 s while others
hold 8 MiB changed nothing (950,000 timed out, none was refused), and neither did a 32 MiB HTTP/2 connection window. The
gateway's threads were nearly idle in the first run, so the requests presumably waited in the starved client. Both changes
were removed.

## Refusing a burst

That guess was wrong. Armeria collects a whole body before any decorator sees it, for two separate reasons: a unary gRPC
call is aggregated, and `peekData` is fused with `collect`. The 100 bodies shared the connection, so all arrived late, and the
byte budget bounded nothing in transfer. `--fault overload`, seed 9104, one run each, in updates:

| version | vCPUs, scale | acknowledged | refused | timed out | slowest refusal |
| --- | --- | --- | --- | --- | --- |
| Pending updates limited to a second of throughput | 6, 0.02 | 140,000 | 110,000 | 750,000 | 7.7 s |
| Also 16 large uploads at a time, which had no effect yet | 6, 0.02 | 180,000 | 820,000 | 0 | 8.9 s |
| Also streamed unary calls, still without effect | 6, 0.02 | 80,000 | 60,000 | 860,000 | 9.2 s |
| The same | 6, 0.002 | 60,000 | 430,000 | 510,000 | 10.6 s |
| Also an unfused peek | 4, 0.002 | 30,000 | 830,000 | 140,000 | 10.0 s |
| 8 uploads, judged by their declared length | 4, 0.002 | 80,000 | 920,000 | 0 | 6.9 s |
| The same, after a warm-up of 15 s | 4, 0.002 | 140,000 | 860,000 | 0 | 5.2 s; median 1.6 s |
| The same, on more cores | 8, 0.02 | 80,000 | 920,000 | 0 | 1.5 s; median 1.0 s |

The times include the driver, which stamps and encodes the million updates on the same cores meanwhile. The fault used to
pass if everything was acknowledged, or if anything was refused. It now needs both results, and no other.

## Three nodes on 2 cores

The load of `FaultRunTest` at its full rates, with its driver on the same 2 vCPUs. One run each. "First" is the time from
loading the fleet until every query is fresh, and "restart" from the restart of all nodes until the same.

| version | first | restart |
| --- | --- | --- |
| Before | 123 s | over 120 s |
| C1 only, serial collector | 63 s | 44 s |
| The same, and a driver with C1 only | 31 s | 47 s |
| No profiling, serial collector, C2 for the engine, a driver with C1 only | 31 s | 76 s |
| Old flags; fewer messages between nodes, batches paced by latency | over 120 s | over 120 s |
| That code with no profiling and the serial collector | 55 s | 75 s |
| Also leader polls paced by their round trip | 39 s | 81 s |
| That code with C1 only | 41 s | 43 s |
| No profiling, serial collector, one thread per pool | 37 s | 59 s |

The nodes were saturated even without a fault, mostly in network code that stayed at the profiling tier. C1 alone recovers
fastest, but the engine then cannot keep up with `skyline demo`: its answer was still stale after 20 s. Without profiling
the demo's first answer took 31 s, against 39 s with the old flags. Neither kind of pacing has a shown gain.

`FaultRunTest` itself, in seconds until every node is ready after `old-disk-lagging`, `empty-disk` and `restart-all`. The limit is 120.

| version | seconds | result |
| --- | --- | --- |
| No profiling, serial collector | over 120 | failed |
| Also one thread per pool | 80, 63 | stopped before its end, for the next version |
| Also prefetching on the answer streams (see failover.md) | 62, 40, 44 | passed |
| The same, and a driver with C1 only: not adopted | 50, 42, 57 | passed |
| Prefetching, and a third to a quarter of the ticks: adopted | 33, 22, 72 | passed |

### The demo's first seconds

`skyline demo --trucks 2000 --duration 5` on 2 vCPUs turned stale within those 5 s in 5 of 8 runs at 4493940. At later code it did so in 5 of 10 runs
while the nodes recorded their classes, and in 1 of 10 while they did not. In three thread dumps of one stall, the zone's thread had
run for 90 ms per 2 s, and was twice runnable: linking a lambda, and in vector code. The presumed cause is that six compiler threads at nice 0
take most of both cores. No change was tried. `DemoIT` fails if the answer does not change within the 5 s, as in 2 of the 8 runs.

## Readiness

`/readyz` succeeded as soon as the partitions answered, up to 5 s before the zones had loaded. After its start or an outage,
a gateway now also waits until its queries have been fresh for 2 s. That does not make the recovery faster: it moves the
start of the period in which the fault test demands freshness. Making every lag count was rejected, since one slow zone
would take all gateways out of a load balancer.
