# The control group's protocol

## Problem

Placement must change under load, cost little at 1,000 nodes, and never be needed for an update or an answer. A node with
an emptied disk must not be able to create a second cluster.

## What is replicated

| option | cost | verdict |
| --- | --- | --- |
| One command per kind of change | Each needs its own validation in the state machine. | No. |
| The whole state, applied only if its version is the next | 2 KB at 3 nodes, 94 KB at 1,000 nodes and 400 partitions (measured in the planner's simulation). | Chosen. A steady cluster commits nothing. |

Loads and liveness are not replicated. A new leader collects them again, and plans nothing until every member has
reported or timed out: it would otherwise take an unheard node's zones for cold ones and switch them without warming.

## Reaching the nodes

The figures in this table are estimates for 1,000 nodes.

| option | leader's load | verdict |
| --- | --- | --- |
| A report every 500 ms | 2,000 calls/s | Too much for one core. |
| An interval of 2 ms per node | 500 calls/s | Chosen. Failure detection slows to 8 s, which is acceptable because gateways fail over by themselves. |
| The leader sends each version to everyone | 94 MB per version | Too much during a rebalance. |
| Deltas | Small | A second encoding of every field, and a history for nodes that lag. |
| The leader sends it to 16 nodes, and refers the rest to a node that has it | 1.5 MB per version | Chosen. |

One planning round took 20 ms of CPU at 3 nodes and 40 partitions, and 297 ms at 1,000 nodes and 400 partitions (mean of 10
rounds, one run, on a busy AMD EPYC). That is 4% and 15% of a core. Indexing a new state on a node took 0.5 ms at the larger
size, since routes are ranked on first use. No real cluster of that size was run for these figures.

## Bootstrap

Seeds as bare addresses need a discovery round to agree on the first members, and two groups can form. Seeds by node id make
the founders a function of the configuration. They create the group only if all of them confirm that they have no state.

## Wrong guesses

- **"A redirect needs only the leader's id."** A joining node knows only its seeds' addresses, so it could never reach a
  leader that was not a seed. The redirect now carries the address. The first tests missed it, because the leader was a seed.
- **"One seed is enough."** A sole founder that has lost its disk cannot tell its grown cluster from a new one, and its
  fresh logs would reuse terms of the real ones. A cluster of one now refuses to grow until its seeds name another node.
- **"Ready means that every partition answers."** A restarted replica may still be fenced then, and stopping the next node
  would cost the majority. Readiness now includes the rejoin.
- **"Fallbacks can be ranked by `ZoneKey.hashCode()`."** Caught while writing: that hash differs between processes.
- gRPC's reconnect back-off grows to two minutes and has no public setting. A 100 ms timer resets it on broken channels.
