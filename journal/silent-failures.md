# Where failover time goes

[takeover.md](takeover.md) follows up on the kill.

## Partitions

One run of `bench --workload anticorrelated --scale 0.02 --partitions 8 --seed 51` injected nine faults into three nodes on a shared
machine of 32 vCPUs. It preceded the liveness service, compared 786 answers, and violated no verdict. These faults lasted 5 s:

| fault | writes resume | every query is fresh | queries reset, during / after the repair |
| --- | --- | --- | --- |
| `partition` | 0.7 s | 5.5 s | 0 / 39% |
| `one-way-partition` | 1.5 s | 5.9 s | 0 / 47% |
| `link-loss` | 0.1 s | 4.9 s | 2.5% / 0 |
| `pause` | 0.7 s | 1.4 s | 0.2% / 8.7% |
| `kill`, 6 s after another node's restart | 0.4 s | 0.8 s | 30% / 0 |

Two waits in the code exceed the target of 3 s:

- **The client keeps a gateway that is cut off,** because it still sends frames. They turn stale after 1.85 s, the client waits 3 s, and
  then 1.5 s more after it has found a fresh gateway. That is 6.4 s, so the repair comes first.
- **A coordinator reports an unreachable node after 3 s,** counted from when its call is no longer ready. A silent link closes no call.

The resets after the kill come from the probation. One gateway skipped the restarted node, which held the standby, and the logs show the
same zone loading from the partitions on one node and taking over on the other.

### Leaving a gateway that is cut off

| option | verdict |
| --- | --- |
| The gateway ends its streams | Not built. It cannot tell its own isolation from the loss of a majority, in which it must go on sending stale frames. |
| The client compares a two-valued health status in four consecutive checks | Written, not measured. The repetition costs 400 ms, and each of three client libraries would need its state. |
| The gateway reports three values, and the client decides from one comparison | Chosen. `unsettled` covers the time by which gateways differ in an outage of a partition. |

A stalled query was listed only every 700 to 800 ms, which delayed its first stale frame. The gateway now lists all queries at the flush after it loses a partition.
The two changes were measured only together. At scale 0.05 on 24 shared vCPUs, every query was fresh 6.8 s after a `partition` before, and 2.7, 1.7 and 2.0 s after.
With the coordinators' changes for broken links, two partitions took 1.4 s, two link losses 2.3 s, and two blocks of a node's outbound traffic 1.3 s.
Blocks of its inbound traffic took 5.4 and 5.6 s, until the repair: the node still sent heartbeats, so gateways kept its stalled zones.

An idle gateway of a cluster with over 14 nodes probes too rarely to be `complete` all the time. A client that finds only such gateways falls back to its slower search.

## Gaps between listings

The `listing` violations that were traced followed the start of a gateway. Its event loops then spent 1 to 3 s at a time outside the queries' tasks, at about
30% of a core, while 300 connections arrived. A first write took 300 ms. So the cause is cold code, and the order of the tasks is not.

`GatewayWarmup` runs a temporary gateway beside the kernels' warm-up. It takes 4.5 to 9.5 s, most of which the real gateway spent on class loading anyway. With 48 connections
instead of 12 it took 12.5 s. All runs had scale 0.05 and 24 shared vCPUs, whose other load varied, and were not alternated.

| warm-up | seed, workload | faults (`restart-all`) | `listing` violations | fresh after the restart of all |
| --- | --- | --- | --- | --- |
| no | 992101, `anticorrelated` | 4 (1) | 42 | 22.1 s |
| no | the same | 4 (1) | 59 | 20.2 s |
| no | the same | 2 (2) | 0 | 13.5 and 13.3 s |
| yes | the same | 8 (1) | 1 | 12.9 s |
| yes | 991101, `metro` | 14 (1) | 0 | 15.0 s |

After `restart-all`, a loop still stalls for up to 1.6 s. The clients' backlog of updates arrives then, and the warm-up does not cover update routing. That cause is a guess.

## A kill at scale 1.0

One kill on six 8-vCPU VMs (`anticorrelated`, seed 61001), whose steal time reached 39% on one node. Times are since the kill, for four of the five zones.

| step | seconds |
| --- | --- |
| The takeovers begin | 0.1 to 0.2 |
| The certificates of 134,000 to 180,000 trucks are built | 1.2 to 2.3 |
| The queries are restored | 1.4 to 2.9 |
| Two new leaders end ticks of 1.0 and 1.8 s | 1.5 and 2.3 |
| The first own cut | 3.5 to 4.3 |

The fifth zone, on the node with the most steal time, had no certificates after 5 s.

- A zone that was ready after 1.5 s had its first cut after 3.5 s, on a node with three idle cores. So it waited for the partitions' streams, and a
  faster build or an active second evaluator alone would not meet 2 s.
- All zone threads of a node together used at most 2 cores during the build, although it may use 8 threads. The optimizing compiler used as much.
