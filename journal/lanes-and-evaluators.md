# Lanes, and the placement of two evaluators per zone

## Problem

The planner placed one owner per zone, balanced by trucks, and changed the map by one global transition. A transition waited for its slowest successor, blocked
every other change, and was cancelled by any failure. In the run on 51 machines ([where the time goes](where-the-time-goes.md)), one coordinator with 2.5 stolen cores kept its four zones through the
whole window. The new failover design needs two evaluators per zone that share no node, also not as a source of candidates.

## Lanes

| option | verdict |
| --- | --- |
| Strict lanes: every partition has one replica in each | With four nodes, two of them hold every partition, so the fourth node relieves only one. With five, the fullest has 1.0 of the fleet instead of 0.6. |
| No lanes: each zone picks disjoint sources | That is a two-colouring of the nodes in which every partition has both colours, per zone. Lanes give it once for all. |
| Lanes as a preference that yields to a node's share of the replicas | Chosen. A partition that lacks an evaluator's lane is read from the third lane before the twin's. |

The planner's test checks that no node serves both evaluators of a zone, for 3 to 60 nodes in 1 to 5 sites. With four or five nodes in one site that does not always hold, and a
failure can then make both evaluators change a source.

**A bug of the first version.** The share counted only the nodes that could take replicas just then. One node with a failed replica raised the share of the others, and lanes then moved replicas for nothing.

## One step for every change

The planned map is compared with the current one, and each differing subtree is a change of its own, which applies when its new evaluators are ready. New leaves have no
node, and one balancer places them. That removed the rules by which the parts of a zone inherited their predecessor's node and then avoided lagging nodes and nodes without memory.
Dropping, reordering and restoring an evaluator wait for nothing, and edit the current map. A node that is down or stopping keeps its evaluators for 20 s, so a restart moves no zone.

## Shedding

All runs are `anticorrelated` at scale 1.0 on three nodes and 32 vCPUs. **Other programs used a third of the machine or more in each**, so the nodes were really overloaded, and no run shows an idle machine.

| rule | result |
| --- | --- |
| Shed after 1.5 s with a backlog of 250 ms. A first evaluator goes if its twin's node is not overloaded. | Shedding began while the queries opened. The evaluators per node ended at 6, 10 and 1 instead of 11 each, because the node that was overloaded last inherited the zones. A kill then cost 6.8 s. |
| A backlog of 450 ms, no shedding for 20 s while the JIT compiler is busy, and no node is left alone with more than its share | All 32 evaluators stayed through the opening, and shedding ended at 5, 6 and 5. But writers were slowed for about 50 s, against 20 s before. |
| The same with 8 s, and a backlog of 600 ms | Chosen as a compromise, and **not measured**. |

Restoring an evaluator costs a zone's load and its shadows, so a wrong decision to shed costs half a minute of redundancy. Suspending an evaluator instead would save little, because its cost is the updates.

## A map that stands still

The first balancer moved a zone whenever the difference between two nodes exceeded 1.9 times its weight. With measured weights and 21 evaluators per node, some small zone always qualified: `world` had 9 moves in the 35 s from its first query on,
and the order of evaluators changed about once a second while the zones loaded. A loaded zone now moves only to a node below 70% of its own node's load, and the order follows readiness only while a zone has queries.

The rule for hot zones compared CPU time with one core. Once ticks used all cores, it sharded the port of `overlap --port-pickups 10000` seven ways, with two evaluators each. It now compares with the node's cores,
and needs another node with idle cores.

## Messages on 1,000 nodes

`MessageCensus` runs the real roles on virtual time, with one-core nodes, the long ticks, 40 partitions, about 20 zones and 26 busy gateways. These are messages sent and received per node and second, as the mean and the maximum.

| pool | 150 nodes | 1,000 nodes |
| --- | --- | --- |
| control, 3 nodes | 91 / 251 | 292 / 856 |
| partitions, 20 nodes | 2,730 / 3,037 | 2,432 / 2,706 |
| coordinators, 61 nodes | 761 / 1,210 | 667 / 1,169 |
| gateways, 26 nodes | 318 / 336 | 327 / 354 |
| spares | 1.6 / 1.6 | 0.8 / 1.2 |

Only the control leader's reports grow with the node count, and their interval bounds them at 500 a second. The pools make everything else independent of it. The state has 171 KB at 1,000 nodes, and every change sends it whole to each node.

Three quarters of a partition node's messages are candidate batches: one per partition, coordinator and tick, plus the extra ticks of refetches, which the census's tiny, churning fleet exaggerates.
One message per pair of nodes and tick would be about a twentieth of that. They share a socket write already, so it was left for a run on real one-core machines.
The census does not count the backlog reports, which the simulated gateway lacks. They flow only during a backlog, to the gateways that take updates.
