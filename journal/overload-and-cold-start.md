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
