# A node that could not open a feed stopped reporting

**Found by** an independent tester, a model.

**How it showed.** A drain assigned a replica to a node whose `feed/` was read-only. `status` showed the node as unreachable and advised to start it, while its `/readyz` was 200.

**Cause.** The exception ended each poll of `ControlAgent` before the report, and before the node opened its other replicas.

**Fix.** `LocalReplicas` records the error as a storage failure of that partition, which the report and the readiness include. Each poll retries.

**Regression.** At first the failure ended with the assignment. The node was then the least loaded, so another model tester saw four partitions move to it and back every 6 to 16 s, with its `/readyz` at 200 in between. No update failed.
A replica that could not store its leader's snapshot had the same cycle in the simulation, because its failure ended with its deletion.

**Second fix.** Both failures now outlast the replica, until the node can open that partition's feed directory and write 4 KiB there and in `raft/snapshots`. The probe does not sync, because it runs on the thread that reports.
`/readyz` names storage as the cause.

**Cost.** None without the fault. With it, the node stays unready and gets no replica or leadership, even if only one partition's directory is broken. A restart forgets the failure, which costs one more round of moves.
A disk with room for the probe, but not for a snapshot, is still tried again, with a [backoff](full-feed-volume-cycles.md).

**Test.** `UnopenedFeedTest`. Its second and third case fail without the second fix.
