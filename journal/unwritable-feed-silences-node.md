# A node that could not open a feed stopped reporting

**Found by** an independent tester, a model.

**How it showed.** A drain assigned a replica to a node whose `feed/` was read-only. `status` showed the node as unreachable and advised to start it, while its `/readyz` was 200.

**Cause.** The exception ended each poll of `ControlAgent` before the report, and before the node opened its other replicas.

**Fix.** `LocalReplicas` records the error as a storage failure of that partition, which the report and the readiness include. Each poll retries, and the failure ends with a success or with the assignment.

**Cost.** None without the fault. With it, the node gets new views again, so control may assign it another replica once the failed one has moved.

**Test.** `UnopenedFeedTest`.
