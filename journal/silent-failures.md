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

Every `listing` violation that was traced followed the start of a gateway. Its event loops then spent 1 to 3 s at a time outside the queries' tasks, at about
30% of a core, while 300 connections and the clients' backlog of updates arrived. A first write took 300 ms. [cold-gateways.md](cold-gateways.md) has the causes.

**Failed: a warm-up of the gateway.** Commit 2a40f2c ran a temporary gateway on a loopback port, with synthetic answers, beside the kernels' warm-up. It took 4.5 to 18 s,
against 4 to 6 s for the gateway's usual start. All runs had one or two `restart-all` on 24 vCPUs of a machine whose other load varied.

| scale, seed | `listing` violations without / with it | seconds until fresh after the restart, without / with it |
| --- | --- | --- |
| 0.05, 992101, at different commits and times | 42, 59 and 0 / 1 | 22.1, 20.2 and 13.5 / 12.9 |
| 0.1, 992201, in one pair | 6 / 244 | 34.9 / 39.1 |
| 0.1, 992202, in one pair of the opposite order | 0 / 685 | 22.8 / 41.7 |

The first row looked like a gain, but a quiet machine gave the same without it. The pairs ran at a load average of about 100, and each also violated a freshness
verdict, so they do not prove a loss either. With it, loops still stalled for 1.6 s. It was removed. It did not cover update routing, which may be what blocks the loops.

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
