# Lead: a gateway executes calls whose deadline has expired

**Raised by** a model. It breaks no promise.

**Experiment.** One of three real nodes was paused. Its gRPC calls ended with `DEADLINE_EXCEEDED`, later updates of the same trucks were acknowledged through another gateway, and the node was resumed.

| updates | later updates that were undone |
| --- | --- |
| with `observed_at_ms` | 0 of 150 |
| with `update_number`, as the client libraries send them | 0 of 150 |
| with neither | 150 of 150 |

`DEADLINE_EXCEEDED` means that the outcome is unknown, and an update with neither field always applies when it arrives. By the code, the refusals that mean "not applied" all precede the routing of the update.

**Why no gateway can prevent the third case.** `grpc-timeout` is relative, so a request that waited in a socket looks new. A gateway can also be paused after its last check, and its message to the leader can be delayed.
The API's page now says that such an update can apply late. Nothing else changed, so there is no cost.
