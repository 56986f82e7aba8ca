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

`CpuSimulation` has hosts with cores, measurements with 20% noise, 3 CPU-s per load, backlogs and a crude admission. It reproduced run G with the old planner.
These are single seeds of 5,000,000 trucks on hosts of 8 cores, whose speed varies by ±22%, with the rate raised every 20 s. **The old planner had 32 coordinators and the new one 35,** so the rows compare the
counts of changes, and not the capacity. The new one had 101 zones instead of 70 there, because sampling noise split cold zones, which is fixed.

| cores for one evaluator per zone | planner | loads and map changes in 80 s at the full rate | late, s | cores of the idlest and the busiest node |
| --- | --- | --- | --- | --- |
| 95 | old | 25, 32 | 0 | 1.7, 8.4 |
| 95 | new | 1, 6 | 0 | 4.2, 6.7 |
| 130 | old | 36, 36 | 65 | 3.6, 8.6 |
| 130 | new | 1, 2 | 0 | 4.6, 6.6 |

## The zone count

The engine benchmark on `anticorrelated` at scale 1.0, one evaluator per zone, one run of 3 s each after 3 s of warm-up, on a machine with a load average near 70:

| zones | partitions, zones, moves: cores | in all | shipped per update | candidates in all zones | slowest tick, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | 0.46, 4.34, 1.59 | 6.4 | 1.72 | 3,200,000 | 52 |
| 16 | 0.70, 5.00, 1.40 | 7.1 | 2.38 | 4,300,000 | 31 |
| 32 | 0.95, 4.64, 1.02 | 6.6 | 2.95 | 5,200,000 | 24 |

The CPU time hardly depends on the count, because a zone's work is mostly its queries' events. Memory and shipping do. So a large cluster can afford zones that are small enough to pack: the default limit now gives
each coordinator four evaluators, as long as a zone keeps 64,000 trucks. It follows from the fleet and the pool alone, so it holds before the first query.

Pools get up to 1.5 times their estimates if there are spares. That is a judgement from the [one-core runs](tick-schedule.md), where slow machines and cold gateways were the limit, and was not measured by itself.
