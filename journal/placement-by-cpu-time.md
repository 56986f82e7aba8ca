# Placement by CPU time

## Problem

At 1,000,000 updates/s ([run G](where-the-time-goes-after-the-redesign.md)) control changed the zone map about once a second, emptied some coordinators while others kept four evaluators, and loaded zones onto busy machines.
The [first rules](lanes-and-evaluators.md#shedding) had four causes in them:

- An overloaded node lost half of its redundant evaluators every 2 s, whatever they cost and however much it lacked.
- Idle cores counted as room, also while admission slowed the writers. So the evaluators came back, the rate rose, and they were shed again.
- A node's speed was unknown, so a slow machine that had been emptied looked like the best target.
- 39 zones on 35 machines are 2.2 evaluators each. A machine with three saturates while the others idle.

**A wrong diagnosis.** On one machine, `status` listed up to 31 zones instead of 16 in the first 20 s of a load, which was read as splits and merges. The count rose with that of the degraded zones, and `status`
lists an evaluator that runs without an assignment as a zone of its own. So they were most likely shed evaluators, which ran on for 5 s and gave no relief meanwhile. They now stop after 0.5 s.

## The model

`CpuModel` keeps three moving averages, and every rule about CPU time reads them.

| quantity | measurement |
| --- | --- |
| a shard's cores | The mean of its ready evaluators, each divided by its node's slowdown. One on an overloaded node counts only if both are. It does not fall while writers are slowed. |
| a node's capacity | The cores of its zones plus its share of the idle ones. Other roles, other programs and steal time need no measurement of their own. An overloaded node has only what its zones get. |
| a node's slowdown | Its CPU time for its shards, against that of their twins. An emptied node keeps it. |

Room, shedding, moves away from a full node, hot zones and merges are all a shard's cores against a node's capacity. That replaced the rules for oversized evaluators, for half of the cores of an overloaded node,
for one core as the size of a lagging zone's node, and for the skew of a hot zone against the others.

| option | verdict |
| --- | --- |
| Balance by the measured capacity instead of the nodes' cores | No. On a machine that other programs saturate, the capacities are noise, and cold zones would move in every round. Capacity decides only whether there is room. |
| Shed when a machine is over 90% busy, before any backlog | No. It trades the failover for about 200 ms of latency. |
| Identify shared CPUs by the kernel's boot id | No. Clones of one image could share it. The peer host is used. |
| Shed the heaviest evaluators first | It left nodes with three sole evaluators beside nodes with one, and a load that fits was late for 3 and 12 s. The twin's sole load now comes first. |

## Simulation

`CpuSimulation` has hosts with cores, measurements with 20% noise, 3 CPU-s per load, backlogs and a crude admission. With the old planner it shows run G's churn, and 8 of the 16 cases of `LoadPlanningTest` fail.
These are single seeds of 5,000,000 trucks on 35 coordinators of 8 cores, whose speed varies by ±22%, with the rate raised every 20 s. The counts are for 80 s at the full rate, and no run was late in them.

| cores for one evaluator per zone | planner | zones | loads, map changes | zones without a twin | cores of the idlest and the busiest node |
| --- | --- | --- | --- | --- | --- |
| 95 | old | 49 | 18, 24 | 4 | 1.9, 6.8 |
| 95 | new | 74 | 0, 2 | 13 | 4.2, 6.7 |
| 130 | old | 49 | 18, 22 | 24 | 4.1, 6.3 |
| 130 | new | 74 | 2, 2 | 60 | 4.0, 6.4 |

**The quiet costs redundancy:** the new planner keeps a reserve of a fifth of the cores, and so leaves more zones without a twin. The simulation also charges more for further zones than the engine does (below).
On 12 machines with a load that fits only once, the old planner was late for 20 and 27 s, and the new one never.

**A mistake in the first simulation.** Successors were ready at once, because the model below it reported them too. With that corrected, a zone that lags beside idle cores, at 18 times the cost per truck, is split two or three times
within 90 s, but its parts stay so near their serial limit that the writers were still 2.4 s behind after 115 s. That is a limit: a zone that keeps up is not split, however little slack it has. The test uses 12 times.
The test of a cold start went from 2.2 times the load for 7 s to twice for 5 s, because the former now makes most answers late, and is shed on purpose.

## On one machine

`highway` at scale 1.0 on 32 vCPUs with the other work paused, one run at `42e18977`. Cold code held 19,000 updates/s in the first 5 s. Control waited 8 s for the compiler, and then shed evenly in two steps, to 6, 5 and 5 evaluators.
The map then stood still for 27 s. The writers' backlog lasted until second 30, so the run **did not hold its load**; the last 10 s had a p99 of 340 to 383 ms on 19 cores.
Since then, an overload that makes most cuts over 1 s late does not wait for the compiler, and sheds all twins in one step.

**That rule may have made `anticorrelated` worse.** In three later runs of `f0a9906c` on an idle machine, second evaluators were shed at the start, and 9, 2 and 7 of 16 zones still lacked one after 40 s. The p99 was 486, 1,953 and 580 ms.
A run before these changes, on another instance, had shed none and had 595 ms. The cause is not isolated, and there are two suspects. A cold start of a few seconds now counts as severe, so the reloads fall into the measured window.
And with both evaluators that load leaves about 23% of the machine idle, barely more than the reserve of 20%, so the last twins may never have room. Try a severe overload that must last 3 s, and a reserve of 12% on a shared machine.

## The zone count

The engine benchmark on `anticorrelated` at scale 1.0, one evaluator per zone, one run of 3 s each after 3 s of warm-up, on a machine with a load average near 70:

| zones | partitions, zones, moves: cores | in all | shipped per update | candidates in all zones | slowest tick, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | 0.46, 4.34, 1.59 | 6.4 | 1.72 | 3,200,000 | 52 |
| 16 | 0.70, 5.00, 1.40 | 7.1 | 2.38 | 4,300,000 | 31 |
| 32 | 0.95, 4.64, 1.02 | 6.6 | 2.95 | 5,200,000 | 24 |

The CPU time hardly depends on the count, because a zone's work is mostly its queries' events. Memory and shipping do. So a large cluster can afford zones that are small enough to pack: the default limit now gives
each coordinator four evaluators, as long as a zone keeps 64,000 trucks. It follows from the fleet and the pool alone, so it holds before the first query.

At the full load with two evaluators, one run each on nearly the same commit and different seeds:

| zones | p99, ms | cores | GB | shipped per update | maximum in the warm-up, s |
| --- | --- | --- | --- | --- | --- |
| 9 | 310 | 20.0 | 20.2 | 3.8 | 4.0 |
| 16 | 300 to 790 by interval | 20 to 21.6 | 23.3 in an earlier run | 4.5 | 2.0 |

Nine zones save about 3 GB and no CPU time, and each takes longer to load and to catch up. The limit of 150,000 trucks stays.

Pools get up to 1.5 times their estimates if there are spares. That is a judgement from the [one-core runs](tick-schedule.md), where slow machines and cold gateways were the limit, and was not measured by itself.

## Messages with the larger pools

`MessageCensus`, as [before](lanes-and-evaluators.md#messages-on-1000-nodes): messages per node and second, as the mean and the maximum.

| pool | 250 nodes | 1,000 nodes | before, 1,000 nodes |
| --- | --- | --- | --- |
| control, 3 nodes | 147 / 418 | 346 / 1,016 | 292 / 856 |
| partitions, 30 nodes (before: 20) | 2,021 / 2,455 | 2,163 / 2,831 | 2,432 / 2,706 |
| coordinators, 92 nodes (61) | 647 / 1,498 | 702 / 1,580 | 667 / 1,169 |
| gateways, 39 nodes (26) | 387 / 416 | 381 / 403 | 327 / 354 |

**A lead:** a coordinator has 160 pings a second, nearly all with other coordinators. A node with a backlog pings every node with engines to learn whether a failover is under way, which is the probable source. That grows with the pool.

## The zones of filters

Their evaluators followed a hash of their keys alone. A zone that has had queries for 3 s now enters the state with those evaluators, and is a shard like any other. Control cannot start one, since it knows only a digest of a long
selector. So its changes apply at once, while the other evaluator serves, and a drain of a sole evaluator first adds a second one, which the gateways' shadows load. With one evaluator per zone they are drained, but not balanced.
Sending the selectors to control would allow that, at up to 192 KiB each in a state that every node gets whole.

## Monitoring on 250 nodes

A storm of status calls kept the control leader's only thread from planning for 8 minutes. Each scrape of a gateway asked for a status, and each status that timed out made that gateway ask all 250 nodes.
The cluster's metrics now come with the responses to reports. Statuses have a thread of their own, and above 12 nodes are shared at the leader and at each gateway. Only a gateway without a control leader surveys the nodes.
Idle gateways had also repeated a failed probe of all partitions every 700 ms, which kept the partition nodes saturated. They now back off. None of this has run on those machines again.

## Two smaller bugs

- **Regions took 71 s to become even** after a load of 5,000,000 trucks. By the code, the misplaced trucks lie in the first slots, and once a scan had passed them the pace fell back to a cycle of 30 s. The pace now follows the count of a whole cycle. The gain is not measured.
- **A drain delayed answers by over 1 s** in one seed. A zone left a replica for a preferred one only after 3 s, but the group removes a leaving replica within 1 s. It now leaves at once.
