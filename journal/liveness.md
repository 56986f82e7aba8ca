# One liveness service

## Problem

Each of a gateway's event loops had its own failure detector for each coordinator: an adaptive silence timeout, and a unary ping call every
250 ms of silence. No other role could use their verdicts, and nothing bounded the pings of a node.

## Design

`transport/Liveness` has one detector per peer and node. The options were compared by calculation, not by measurement.

| option | cost per node at 1,000 nodes | verdict |
| --- | --- | --- |
| Heartbeats between all pairs, four a second | 4,000 messages/s | Over the idle target of 300 segments/s. |
| Verdicts from control or from gossip | Constant | They miss the loss of one link, and control would join the failover path. |
| Pings to the silent peers that a role polls | At most 100 pings/s, and one for each ping stream that breaks | Chosen. |

- Any response counts as evidence, so a busy pair sends no pings.
- Only an unanswered ping counts against a peer. So the limit delays verdicts, to about 11 s with 1,000 silent peers, but causes none.
- Pings use one stream. When it ends a second one opens at once, whose failure distinguishes an ended process from a reset connection.
- The detector's clock counts its timer's runs, so a pause of its own node is not attributed to the peer.

In the virtual time of `LivenessMonitorTest`, an ended process is reported within 50 ms, and a pause or a one-way partition within 1.1 s.
The old detector's minimum was 700 ms, so a silent loss is detected 200 to 300 ms later. In return a slow node has 700 ms to answer a ping instead of 450.

## Not done

- Gateways and coordinators use it. Update routing still times a partition's lack of a leader, and control its nodes' reports; see [cluster-recovery.md](cluster-recovery.md#what-stays).
- A common tick schedule with one message per pair of nodes is not built, and messages were not counted by kind. By the code, an idle cluster with
  loaded zones still sends a batch per partition and coordinator every 50 to 100 ms, a heartbeat per answer stream every 80 to 160 ms, and Raft
  heartbeats every 100 ms. The answer streams' heartbeats could now be much rarer.
