# Faults at the full load

## Problem

[No row of issue 36](failover-under-load.md) had been shown at the full load, because the recorded fault run saturates the machine.

**Result.** Every row but the planned changes now has a figure at scale 1.0, three of them only without full redundancy, and no verified answer was wrong. **Only the loss of one link and of a site met their targets, in one run each.**
With both evaluators the others take 2.2 to 3.3 s and reset 0.05 to 0.35% of the queries, but once 8.2 s and 1.3%. A zone that has only one takes up to 23 s, and that state is common, because control sheds second evaluators on this machine.

## Method

`bench/faults/run` starts three nodes in a network namespace, runs the ordinary driver with one progress line a second, and injects faults with signals and `nft`.

| option | verdict |
| --- | --- |
| Faults inside the ordinary driver, through its Java proxies | Not built. The proxies take CPU time, and the driver's pauses would stall every link. |
| **`nft` on loopback.** Node *i* dials node *j* at 127.1.*i*.*j*, so a rule can select a direction. | Chosen. TCP backs off as in a real outage. |
| `netem` for the round trip between sites | The kernel lacks it, so only that case uses proxies, in a process of their own. |

The driver verifies sampled answers against the oracle and the order of all cuts. **It does not check the history,** so durability, stale flags and holds are not covered. The independent check ran the recorded
driver once at the full load, with a kill and a partition, and found no violation of those. Three nodes and the driver share 32 vCPUs of an AMD EPYC VM, on which the healthy load takes 24 to 28. The seeds from 820103 to 840105 ran on a second VM of that size. So the survivors get the failed node's cores,
but they also share them with its catch-up and with the driver, which reconnects 2,000 clients in one JVM. Six nodes, `metro`, and splits, drains and upgrades **were not run**.

## The rows

`anticorrelated`, with 30,000 queries. The delay is the maximum from the fault until the next, so it includes the node's return. Each entry is one fault. Later faults of a run hit a cluster whose clients
are unevenly spread. "Degraded" counts the zones, of 16, that had one evaluator at the fault.

| fault | target, s | both evaluators: delay, s / resets | some zones degraded: delay, s / resets (zones) |
| --- | --- | --- | --- |
| kill, and the restart 5 s later | 1.5 | 2.4 / 24 | 10.0 / 15,029 (12); 9.4 / 7,403 (10)* |
| power loss | 1.5 | | 10.2 / 8,779 (16); 5.8 / 2,646 (5)* |
| restart | 1.5 | | 1.9 / 44 (4); 3.2 / 51 (12); 4.5 / 5 (8)* |
| pause | 2 | 2.4 / 15; 2.6 / 25; 3.3 / 24*; 2.7 / 26* | 16.0 / 4,390 (11)*; 8.8 / 1,070 (15)* |
| partition | 2 | 3.3 / 38; 8.2 / 396; 3.1 / 66* | 9.7 / 1,815 (4)*; 15.7 / 10,422 (16)* |
| loss of a node's outgoing packets | 2 | | 9.2 / 3,612 (6); 2.9 / 29 (3)* |
| loss of one link | 2 | **1.4 / 5** | 3.4 / 2,362 (2)*; 5.6 / 1,081 (3)* |
| slow node | 2 | 3.2 / 30, in [a later run](runs-of-0.7.0.md#faults) | 23.0 / 6,605 (14); 3.3 / 148 (2)*; 22.3 / 4,205 (10)* |
| slow disk | 2 | 2.2 / 105 | |
| loss of a site, 30 ms apart | 5 | **3.9 / 31**, in a run whose later delays stayed at 1 to 2.5 s | 14.8 / 10,400 (16) |
| restart of all nodes | fresh after 15 | | fresh after 35; see below |

\* Before the last two changes below, or before all of them.

| build | seed | faults | verified answers | load held |
| --- | --- | --- | --- | --- |
| 2d715ef0* | 686189 | partition, pause, outgoing loss, link loss | 64 | yes |
| 687f1d2f* | 820103 | kill, restart, slow node, power loss | 131 | not recorded |
| 77c46eb8*, with a profiler | 596734 | pause, partition, pause | 48 | no |
| 12df0e80* | 867884 | pause, partition, slow node, link loss | 73 | yes |
| d86ebe19 | 411890 | pause, partition, kill, restart of all | 37 | no: 96,363 updates timed out at the restart of all |
| d86ebe19, with 4 compiler threads | 830102 | pause, partition, outgoing loss, link loss, slow disk, kill, restart | 186 | no: the p99 of acknowledgements was 1,008 ms |
| 79da8526, with the rejected patch | 840104 | site loss, twice | 45 | no: 1,267 ms |
| the same | 840105 | power loss, restart, slow node | 156 | no: 1,268 ms. The start of the load had shed all second evaluators. |

All but the first two builds were of a branch. At scale 0.015 on 4 vCPUs, nine partitions and one-way losses took 1.2 to 1.7 s, with 2 resets in all and 1,341 right answers.

## Where the time goes

A [temporary trace](faults-at-the-full-load/driver-trace.patch) counted the driver's events every 100 ms. This is a pause, with both evaluators.

| seconds | what happens |
| --- | --- |
| 0.5 | New leaders acknowledge updates, and the other gateways have promoted their shadows. |
| 0.9 | The clients leave the silent gateway. |
| 1.0 to 1.9 | 10,000 queries resume, at up to 24,000 a second. The updates that the silent gateway held are acknowledged only now, because they wait for the same event loops. |
| 2.2 to 2.4 | Every query holds those updates. |

In a profile of such seconds, taken with degraded zones, the gateways got 4 cores, while the compilers took 2 to 4.5 in the nodes and up to 2 in the driver. The guess that resumptions scan their zones was wrong: they do not.
After a kill the clients reconnect during the elections, and no cut advanced for a second. Why the elections took so long was not found.

Two ways to gain 200 to 300 ms were not built. Retrying updates before the gateway counts as silent would cancel slow calls on distant links. A shorter silence timeout would suit this driver, which sees thousands of streams, and not a client with one.

## Changes

| symptom | cause | change | its own gain |
| --- | --- | --- | --- |
| After a pause of 5 s, control shed 14 second evaluators, and had not restored them 35 s later. | The returning node's catch-up counted as an overload. | No overload is reported for 6 s after an outage ends. | Little by itself: 9 were shed when the 6 s had passed. |
| The return of a node took 2.7 and 3.3 s, longer than its failure. | Its zones left their lagging local replicas after 750 ms. That made about 650 changes of source, whose snapshots queued on the healthy nodes' engines for up to a second. | They wait for those 6 s. | Measured only together with the next: the return after a pause took 1.2 and 1.5 s, and the redundancy was back after 6 and 12 s. |
| Acknowledgements took 0.5 to 1.1 s at a return. | The Java client sent updates to a gateway at its first response. | It skips the gateway until that has been ready for 3 s. | See above. |
| After two faults, the gateways had 6,950, 0 and 23,050 queries. | Streams never returned. | A Java stream returns to its first gateway after 20 to 60 s. | 300 to 400 queries a second return. No delay was compared. |
| `slow-node`, 2 of 60 seeds: 2.1 and 2.3 s | A new control leader transferred leaderships to the slow one, in a moment in which it kept up. | A leader remembers a follower's lag for 2 s. | None of 100 seeds misses, and the worst takes 1.4 s. |
| `link-loss`, 8 of 60 seeds: 1.7 to 2.0 s | With six nodes, a gateway can lose the leader of a partition of which it has no replica. Nothing moves, and its clients waited for the confirmations to expire. | Followers name the leader that they hear. | At most 1.25 s in those 60 seeds |
| One of those seeds then reset 3 queries. | A promotion closed the old source, while the new one's cuts were withheld. | The old source is detached. | That seed passes. The first version covered only promotions for a lag, and did not fix it. It has no test of its own. |
| A coordinator with a backlog pinged every node. | It asked whether any node had failed. | It asks about its twins, its sources and the other replicas of its partitions. | Not measured on a large cluster |

On 95db7e03, the new seeds 101 to 130 of `FailoverTargetTest` met their targets for `kill`, `restart`, `pause`, `partition`, `one-way-partition`, `link-loss` and `site-loss`.
`slow-disk` missed with seed 129, by one reset 1.4 s after the fault began. Its cause was not examined.

## The restart of all nodes

| seconds | step |
| --- | --- |
| 3.5 | The peer ports open. The driver's reconnects take 6 to 14 cores until the public ports do. |
| 7 | The public ports open, and 27 of the 32 evaluators start to load. |
| 12 | Control has a leader. |
| 18 | The first updates are acknowledged, but only about 200 a second. |
| 25 to 31 | The zones are live. |
| 35 | All 30,000 queries have been reset, and are fresh. |
| 73 | The writers have worked off their backlog, during which answers were up to 5 s late. |

The first subscription of these queries takes 11 s without any updates, so 15 s are out of reach without storing the zones. [Loading only the first evaluators first](faults-at-the-full-load/first-evaluators-first.patch) should save some seconds.
Its restart got no run, and one of the two loads that started with it began badly, so it was not kept.

## Detectors

A call to a silent leader had a rule of its own, which is gone. The return from an outage is a new signal, and is in `PeerHealth`. The [others](gray-leaders.md#detectors-that-were-not-merged) stay.
Replacing the probe replies in `Readiness` by pings was considered. It would change what `/reachz` reports for a gateway without queries, and either delay a one-way loss by 350 ms or move the clients of a saturated gateway.

## Open

- **Second evaluators are shed too easily, and return slowly,** which decides most rows. A restarted node needs over 30 s to load its 11.
- After one partition, some queries got no new cut from the repair until 8 s later. Its logs were not kept, and neither the simulation with stalled replicas nor nine small runs reproduced it. The wait for local replicas may be the cause.
- A slow node keeps a zone that has no second evaluator for as long as it is slow.
- A gateway that lacks CPU time but answers probes keeps its Java streams.
- The JavaScript and Python clients do not return to a recovered gateway.
