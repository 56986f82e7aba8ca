# Where failover time goes

These are diagnoses. [takeover.md](takeover.md) follows up on the kill.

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
