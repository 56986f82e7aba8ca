# F52: one partition without a majority made a load balancer refuse everything

Found by an independent tester of 0.7.0, a model. Every gateway failed `/readyz`, although each served `status`, the console, stale answers and the other partitions.

**Cause.** One probe answered two questions: whether to route to a node, and whether the next node may be restarted.

**Fix.** `/readyz` keeps its meaning. HAProxy uses every live gateway while none is ready, so a single cut-off gateway still leaves the rotation. Kubernetes has no such fallback: the chart waits for `/readyz` in the startup probe,
which gates a rolling update, and then polls `/readyz?scope=node`, which ignores other nodes.

**Rejected, by reasoning.** A `/readyz` that stays 200 after its first success would end the promise that answers are fresh once all nodes are ready. `/healthz` as the chart's readiness probe would let an update continue beside a failed disk.
`publishNotReadyAddresses` would send requests to closed ports at each restart.

**Cost.** In Kubernetes, a gateway that is cut off from its peers but not from the kubelet stays in the service.

**Tests.** `ProxyTest.readinessOfTheNodeIgnoresAnUnreachablePartition` and `test_haproxy_serves_status_without_a_majority` failed.
