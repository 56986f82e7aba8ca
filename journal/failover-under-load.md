# Failover under load

## Problem

The mechanisms of issue 36 had passed the simulation and a few runs at 0.5% of the load. Two evaluators per zone cost 7 to 9 cores more than one, where 5 are allowed.

**Result.** Nine causes of late answers or resets were found, and eight are changed. **No row is shown at the full load, and the second evaluator is no cheaper.**

## What the second evaluator costs

Profiles of `anticorrelated` at scale 1.0 on e7616963, on an idle machine with 32 vCPUs. They are single runs, with a p99 of 217 ms on 13.8 cores and of 595 ms on 21.0.

| cores | one evaluator | two |
| --- | --- | --- |
| Certificates, with their comparison against queries | 3.16 | 6.34 |
| – of which that comparison | 0.95 | 1.91 |
| Handing changes to queries, encoding and logging them | 0.52 | 0.92 |
| Pickup moves | 1.08 | 1.09 |
| Opening shadows | 0 | 0.20 |
| All threads of zones | 6.23 | 11.21 |
| Partition engines | 0.65 | 1.52 |
| Collector and compiler | 1.58 | 2.27 |
| Gateways | 2.30 | 2.27 |

The guess was that shadows, promotions and streams add much. They do not: the router took 0.05 cores, and a move is evaluated only at the source. The difference is the zone's own work, done twice,
so it falls only with the engine's cost. On 33f7fbe5, with 9 zones, the default still took 20.0 cores, at a p99 of 310 ms.

None of these designs was built. They were rejected by reasoning.

| design | why not |
| --- | --- |
| A long stride for the second evaluator | A truck changes every 33 s, so little is conflated. Its cuts would lack those that clients hold. |
| All sources on the first evaluator, and the second at a lower priority or half a period later | It saves no CPU time, but should give the latency of one evaluator on a shared machine. A third of the sources would then fail together with their gateway. |
| A second evaluator that trails by 2.5 s and has no shadows. It registers queries at the promotion, and stops at each client's cut. | It saves at most the 1.6 cores of comparing, handing over and opening. The failover would begin with 5 CPU-s of catching up, and its filters would be late. |

## Real processes

The delays are the maximum from an update's acknowledgement, and that of writes from their scheduled time. The history check of both runs exceeded their time limit, so **no answer of theirs was verified**.

    bench --workload anticorrelated --scale 0.55 --warmup 15 --seed 361003 --fault partition,pause,link-loss,slow-node,one-way-partition,kill

| fault, before the changes below | writes, ms | answers, ms | resets of 16,600 |
| --- | --- | --- | --- |
| `partition` | 2,010 | **2,434** | 5 |
| `pause` | 1,370 | 1,762 | 7 |
| `link-loss` | 1,346 | 1,777 | 0 |
| `slow-node`, whose gateway had no streams | 1,070 | **5,139** for 73 queries | 45 |
| `one-way-partition`, the same | **4,646** | 470 | 0 |
| `kill` | 386 | 453 | 3 |
| – that node's restart | **1,985** | **2,351** | **261** |

**At scale 1.0 the fault driver saturates the machine.** It adds 100 trucks that are in every answer, jumps, and a reader of the feed. In both attempts (seeds 361001 and 361006), control shed
most or all second evaluators before the first fault. In the second, writes were 25 s late before any fault, and up to 23 s during the slow node. The clients of the isolated gateway left 0.7 to 1.2 s after the partition began, where they had needed 1.5 to 2 s.
A run of the ordinary driver with signals was prepared, but did not get the machine. Runs at scales 0.03 and 0.04 on 4 contended vCPUs shed second evaluators too, and were 2 to 66 s late with up to 67% reset.

After the changes, except for the last one, at **0.5% of the load** on 4 vCPUs with 30 ms round trips (2e767c70, seed 361008). No promise was violated, and 718 answers were right. One reset is 0.54%.

| fault | `none` | `partition` | `link-loss` | `one-way-partition` | `slow-node` | `site-loss` |
| --- | --- | --- | --- | --- | --- | --- |
| end-to-end maximum, ms | 849 | 1,389 | 1,093 | 1,195 | 1,225 | 1,350 |
| queries reset | 0 | 0 | 0 | **1** | **1** | 0 |

Another at scale 0.008 (seed 361009) had a warm-up of only 12 s. Its first two faults reset 31% and 10%, and the first was 3.3 s late, probably because second evaluators were still missing. Its last three took at most 1.3 s, and one reset 1.7%, which led to the last change.

## Causes

| symptom | cause | change | evidence |
| --- | --- | --- | --- |
| 18 to 27% reset after a one-way partition, in 2 of 24 seeds | A new source in the gateway's lane delivered once it had published three cuts, "which an isolated one cannot". The change suggests that one which still receives can. | It waits until every partition has confirmed a probe that was sent after the old source fell behind. | Those seeds pass. |
| Resets if the gateway fails as a zone moves | The token's evaluator had left the route. | The token names the zone, and the opening may load nothing. | Seeds 14 and 20 |
| Resets if the token's evaluator is silent for 300 ms | The new shadow took over the detached query on the other evaluator, and was closed before the source opened there. | A resuming query's openings detach. | `IsolatedGatewayResumeTest`, seed 16 |
| A partition took 2.4 s. | A round of probes waited until every partition was cut off, and an isolated node claims its own for longer. | The first ends the round. The limits are 400 ms and half of the ping's timeout. | 1.4 → 0.95 s in 8 seeds, with more moves in the second series |
| Writes 4.6 s late | A cut-off gateway without streams refuses single updates, which started no check in the Java client. | They do. | `UpdateWriterTest`. The simulation's writer follows its stream, and cannot show it. |
| 73 queries 5.1 s late | Probably: the healthy evaluator had lagged three times after the previous fault, and counted as overloaded for 30 s. | That ends 5 s after its last lag. | **Inferred from the figure.** `ZoneProgressTest` has the rule; no seed showed it. |
| 261 resets at a restart | Sources returned to a zone that was level for 800 ms, on a process that still loaded others. | All zones of a returned node must keep up for 3 s. | **No test shows it,** and no later run had both evaluators at that scale. |
| Writes 2 s late at a restart | Admission limited up to 16 partitions for the starting node's backlog. | Reported to admission's author, and not measured again | |
| Single resets at every scale | A gateway that can still send forwards a move and loses its answer. The move ended the history of the client's pickup. About 2% of the queries move each second. | The log keeps a move's delta of up to 32 KB. It serves only a client that asks for that move's result, so that nobody learns another's pickup. | `LostMoveResumeTest` fails on 4 of 4 seeds without it. Its cost at the full load is not measured. |

A growth of the partitions showed one more. An evaluator that loads meanwhile has the new, empty partitions in its cuts, and the older one does not. That counted as a lag, and 1.2 s later
the queries were promoted without a common cut. The lag now covers only the partitions that both have. Until partition 0 links the new ones, a *forced* promotion between two such evaluators still resets.

## 100 seeds

`FailoverTargetTest` on 0a5dd68e less its last edit, before the logging of moves. The other faults did not get their 100 seeds for lack of time. They passed 24 on e7616963, apart from `restart`, `slow-disk` and `none`, which ran only in the test.

| fault | seeds that miss |
| --- | --- |
| `partition`, `one-way-partition`, `site-loss` | 0 |
| `link-loss` | 1: seed 35, 2,045 ms. With six nodes, the two ends of the link probably each need a leader on the other, and no leadership moves. Their clients leave when the confirmations expire. |
| `slow-node` | 1: seed 52, 2,341 ms. After 12 s, two leaderships are transferred to the node that is still slow, and it is outvoted again. |

## `late_server_flag`

That verdict counts only frames that the client library delivered as stale, because they had waited in the recording process. It judges their arrival, and `no_mixing` judges the flag when it was sent.
The two runs that had it recorded stalls of 3 to 4.5 s. Three more `slow-node` runs with a finished check, two of them starved, had neither violation. So there is no evidence of a wrong flag, but the old runs were not reproduced.

## Open

[Faults at the full load](faults-at-the-full-load.md) closes the first and the third of these, and has the rows at scale 1.0.

- Both misses above. A leader should refuse a transfer to a node that it has recently seen lag.
- A slow node keeps a zone that has no second evaluator for 14 s, until control marks it. A fallback that has loaded is not compared with it.
- Clients never return to a gateway that has recovered. After four faults, one gateway had 87% of the queries.
- The history check of scale 0.55 did not end in 65 s on 32 vCPUs. It has since got fewer one-shot samples and more threads, and has not been timed.
- `PeerHealth` has the pings and the round trips. Raft's timeouts, the comparison of replicas and control's slow nodes [remain separate](gray-leaders.md#detectors-that-were-not-merged).
