# The cost of an idle replica

**Problem.** A growth to 1,024 partitions [took an idle cluster down](bugs/growth-beyond-capacity.md), although the documented limit is 4,096.

**Measurement.** Release 0.7.0, three nodes with heaps of 1 GB on 4 shared CPUs, 2,000 trucks, one query and five updates a second. The cluster grew step by step. Each row is one run of 10 s on node 1, 20 s after the growth.

| replicas per node | CPU, of one core | replication thread | live heap | answers |
| --- | --- | --- | --- | --- |
| 8 | 22% | 4% | 32 MB | fresh |
| 64 | 25% | 6% | 43 MB | fresh |
| 128 | 28% | 7% | 55 MB | fresh |
| 256 | 43% | 13% | 78 MB | fresh |
| 512 | 133%, all that it had | 29% | 148 MB | mostly stale, and updates failed |

So an idle replica takes 0.085% of a core and 0.18 MB. The collapse at 512 is three times what that predicts: the handoffs that follow a growth were probably still running, and timeouts add retries.

| option | verdict |
| --- | --- |
| Limit the replicas of a node by its cores and heap | Chosen. 192 per core is the 256 that worked on 1.33 cores. The heap limit of one per 2 MB keeps empty replicas below a tenth of it. |
| No limit beyond 4 cores | Rejected. One thread runs all groups, and 768 take about 45% of it. That is extrapolated, not measured. |
| Stop the heartbeats of idle groups | Not built. The replication thread is under half of the cost, and a partition with trucks is never idle. |

Every gateway and zone also pays for each partition of the cluster, wherever it runs. Thousands of partitions on dozens of nodes were not measured.

One node that was created with 4,096 partitions and 4 GB became ready and took 30,000 updates, but gave no fresh answer within 90 s (K29). The machine had seven times as many runnable threads as cores, so that run decides nothing.
