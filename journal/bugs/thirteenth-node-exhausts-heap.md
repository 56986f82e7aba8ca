# A thirteenth node moved the fleet to three nodes

Found by an independent tester, a model. Twelve nodes with 256 MB held 235,000 trucks. After a thirteenth joined, two ran out of memory.

**Cause.** The partition pool was sized by cores, and replicas were placed by count.

**Fix.** Nodes report their heap and the bytes of each replica. `ReplicaCapacity` counts a replica from the moment it is assigned. The pool grows while its rows
would take over 14% of its heaps, if need be with nodes that have another role. No move exceeds the limits in [admission.md](../../docs/dev/admission.md#memory-of-partitions).

**Cost.** In a cluster that is short of memory, nodes work in two roles.

**Test.** `ReplicaCapacityTest`.
