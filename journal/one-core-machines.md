# The brief's load on one-core machines

## The question for several machines

This was written before the machines were borrowed. 100 one-core machines held the brief's load before epochs and second evaluators existed, with a freshness p99 of 280 ms.
Now every answer waits for the slowest of its partitions' streams, and each zone runs twice. One machine runs at most about 30 nodes, which share their CPUs and have no slow host among them,
and the simulation of 1,000 nodes counts only messages.

**Do 250 one-core machines hold `anticorrelated` at scale 1.0 with default settings, with a p99 no worse than that of 100, while machines are killed and cut off?**

The cluster has 250 nodes, three drivers and a verifier. 1,000 machines are worth their cost only once 250 hold.

## The result

**They do not. The measured load never started,** because the gateways did not stay ready with 30,000 idle queries. So there is no p99, no fault was injected, and no answer was verified.
The build was 30eafb8e, on AMD EPYC virtual machines of one vCPU and 4 GB. 254 machines were held for 17 minutes, which is 79 core-hours.
Two mistakes of the harness made it worse, and exposed two of the product's bugs.

| step | what happened | cause |
| --- | --- | --- |
| Start | `init` ended after 75 s, with pools of 30 partition nodes, 92 coordinators and 39 gateways, 3 control nodes and 86 spares. | |
| No load yet | 18 of the 30 partition nodes were reported dead, and 4 still were two minutes later. One had 2,046 sockets. | The sampler read `/metrics` of every node once a second. **Each scrape built a whole status,** which cost the node 100 requests for reports and 35 for sequences a second. Each node also ran the engine's warm-up for 95 s and built a class archive, on its only core. |
| The samplers were stopped | All nodes were alive within 25 s. | |
| Two loads of the fleet | Both failed with timeouts. | The harness read the wrong field of the status, and sent updates to all 250 nodes instead of the gateway pool. |
| A load through the 39 gateways | 15 s for 2,000,000 trucks. The queries took 90 s to open, in only 4 zones, and the regions stayed skewed. `status` named no problem. | **The control leader planned nothing for 10 minutes.** Its one thread was building and encoding statuses whenever it was sampled, and had used 266 s of CPU time. |
| The control leader was killed | Its successor split the 4 zones into about 70 at once. They were still loading 3 minutes later, and at least 5 nodes had been marked slow. 26 of 27 probed nodes, most of them gateways, were not ready. | See below. |

At the end, with no update being sent, the partition nodes had a median of 40% idle time, and four had under 15%.

| node | messages sent and received per second | the JVM's share of the core | the whole machine |
| --- | --- | --- | --- |
| partition node | 115 backlog reports and 60 to 110 Raft batches sent; candidate batches, pings and confirmations are counted by their callers | 11 to 35% | 30 to 95% |
| coordinator | 118 backlog reports, 97 pings, 240 to 280 candidate batches | 18 to 24% | 42 to 64% |
| gateway | 115 backlog reports, 45 pings, 50 confirmations, 260 answer batches | 19 to 27% | 44 to 58% |
| spare | 112 backlog reports | 5% | 16% |

- **Messages cost these machines more than twice what the JVM's own time shows,** in the kernel, the tunnel, the virtual machine's own agent and steal. The simulation's census counts messages, and does not price them.
- Every gateway that had taken one update still had backlog reports from every node 8 minutes later. That is a term in the square of the node count. The cause turned out to be a gauge, which every report to control reads and which polled the backlogs, so no update was needed. The gauge no longer polls, and a gateway closes its streams after 10 s without updates. That has run only in the simulation.
- A coordinator got about 250 candidate batches a second. Zones were still loading and trucks still being handed off, so how many of those were empty is unknown.

## What to change, in order

1. A scrape must cost no message, and reads must not starve planning.
2. An idle gateway must subscribe to nothing, and a busy one only to nodes with engines.
3. A one-core node must not warm up engines that it does not run.
4. Pace a split of many zones by the partition nodes' CPU time, and count the messages of idle streams.

The first three were changed afterwards, and have run only in the simulation and in unit tests. Repeat this run with the sampler at a longer interval. Rehearse the harness on more than 12 nodes first: with three, no node is outside the gateway pool, so the mistake could not show.

## The second run

This question was written before the machines were borrowed again. The first three changes above have run only in the simulation, which does not price messages. The harness was rehearsed on 14 nodes, and samples every 10 s.

**Do 250 one-core machines now hold the load, and keep right answers while machines are killed and cut off?**

**They do not hold it.** The load now starts, and no verified answer was wrong, but the partition nodes saturate and every query is late. 1,000 machines were therefore not tried.
The build was 55a5b7cc with [the harness's patch](write-latency/cluster-harness.patch), in one site. 254 machines were held for 14 minutes, which is 65 core-hours.

The cluster was ready after a minute, the fleet loaded in 30 s, and the queries opened in 27 s in 33 zones. The pools had 30 partition nodes and 39 gateways, and 66 coordinators had an evaluator.

| load, of 60,000 updates/s | acknowledged/s | end to end p50 / p99, s | failed updates | verified answers |
| --- | --- | --- | --- | --- |
| First, on cold nodes: the 30 s after a warm-up of 40 | 51,000 | 25 / 40 | 1 | None, because no cut advanced |
| Second, on the same nodes: its first 40 s, in intervals of 5 s | 43,000 to 78,000 | 0.8 to 2.4 / 2.7 to 9.7 | 0 | |
| The 110 s after its warm-up of 20, with two power losses and three nodes cut off for 20 s | 45,000 | 41 / 97 | 48,503 | 40 of the last cuts, none wrong |

The second load had begun to collapse before the first fault, so it shows nothing about the cost of a fault. Its updates failed at their timeout of 30 s, and so did 10 queries.

**The limit is the messages of the partition nodes, and the overload sustains itself.** In percent of their core, during the second load:

| | JVM | – of which engines | kernel | steal | idle |
| --- | --- | --- | --- | --- | --- |
| first 30 s | 33 to 37 | 10 to 12 | 26 to 28 | 7 to 8 | 30 to 37 |
| from second 40 | 29 to 31 | 5 to 6 | 36 to 38 | 22 to 24 | 4 to 7 |

- A partition node exchanges messages with 39 gateways and up to 66 evaluators. On [the 100 machines that held this load](tick-schedule.md#runs), it had 26 and 32.
- Late answers cause more messages. A gateway's pings rose from 20 to 42 a second, and its confirmations from 40 to 69. The engines have a lower priority than the network threads, so they lose their share first.
- Backlog reports are a third of what a gateway receives: 330 to 400 a second. Unlike other messages, they keep their interval of 100 ms with long ticks.
- Control left about 60 machines as spares. It grows a pool by the JVMs' CPU time, and these used a third of their core.

## The third run

This question was written before the machines were borrowed. **Does the collapse end if the spares double the partition pool, and backlog reports keep to the long tick?**

**Without faults it does. After the loss of one partition node the collapse returns.** The run had new machines and seed 7505, and took 63 core-hours. Both changes were in it, so neither has a gain of its own, and the machines may explain part of it.
The pools had 60 partition nodes and 39 gateways, and 64 coordinators had an evaluator. Partition nodes were about 50% idle, and a gateway got 100 backlog reports a second.

| load, of 60,000 updates/s | acknowledged/s | end to end p50 / p99 / maximum, s | `late_percent` | failed updates | verified answers |
| --- | --- | --- | --- | --- | --- |
| First, on cold nodes: the 40 s after a warm-up of 40 | 60,158, **held** | 0.45 / 1.03 / 3.2 | 0.32 | 0 | 40 of the last seconds, none wrong |
| Second: the 35 s before its first fault, in intervals of 5 s | 55,000 to 61,000 | 0.38 to 0.43 / 0.70 to 0.97 / 3.7 | | 0 | |
| Its whole window of 110 s, with three power losses and three nodes cut off for 20 s | 52,700 | 24 / 81 / 89 | 80 | 2 | None, because no cut advanced far enough |

The first load took 50 cores. Its freshness p99 was 510 ms, against 280 ms on 100 machines, so the target of no worse is missed. Its acknowledgements had a p99 of 0.9 s, against 1.5 s.

In the 15 s after a partition node lost its power, the p99 was 2.6 to 7.0 s. Then the gateways had no idle time left and the partition nodes about 10%, control reported four live nodes as down, and the cluster did not recover in the remaining 75 s.
The later faults fell into that time. No cut went back, but no answer was verified, so **the promises under faults are not shown on these machines.**

The run's planner doubled the pool from any spares. The committed one takes at most half of them, because a test showed that a lost node could otherwise not be replaced. It also gives 60 nodes here.

Left: bound the messages that late answers cause (pings, confirmations and polls for leaders); give the gateway pool no surplus, since each gateway costs every partition node; and grow a pool by its machines' idle time.
