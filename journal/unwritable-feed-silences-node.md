# A node that could not open a feed stopped reporting

**Found by** an independent tester, a model.

**How it showed.** A drain assigned a replica to a node whose `feed/` was read-only. `status` showed the node as unreachable and advised to start it, while its `/readyz` was 200.

**Cause.** The exception ended each poll of `ControlAgent` before the report, and before the node opened its other replicas.

**Fix.** `LocalReplicas` records the error as a storage failure of that partition, which the report and the readiness include. Each poll retries, and the failure ends with a success or with the assignment.

**Cost.** None without the fault. With it, the node gets new views again, so control may assign it another replica once the failed one has moved.

**Open.** Another model tester saw four partitions move to such a node and back every 6 to 16 s, with its `/readyz` at 200 in between. No update failed. The old bug hid the cause and stopped the node's other replicas, so the fix stays.
No further fix was tried. The node could keep the failure until it can write to `feed/` again.

**Test.** `UnopenedFeedTest`, whose second case is expected to fail.
