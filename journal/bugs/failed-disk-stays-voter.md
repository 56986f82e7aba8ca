# N51: a node with a full disk stays a voter, ready and unreported

Found by independent testers (models).

**Symptom.** With one disk full, `/readyz` was 200 and `status` named no problem. A restart of another node then stopped
all writes, because a restarted replica must hear from every voter.

**Cause.** Raft's silence and control's silence were separate. Control suspended and replaced a replica only if its node
stopped reporting, and readiness was set once and never withdrawn. The simulation filled disks, but never asserted
anything before it had freed them.

**Fix.** A node reports `StorageFailures` in its `Member`, and is not ready while it has any.

| scope | causes |
| --- | --- |
| the node | The log cannot be written or synced. The replication thread has been blocked for 10 s, as by a stalled write of a feed. |
| one replica | It has stopped or cannot start, cannot read its snapshot, or cannot store the leader's snapshot or its feed. |

`FailedReplicas` gives such a replica the delays of a silent node for suspension and replacement. The node gets no new
replica or leadership, a shutdown of another node waits for the suspension, and `status` names the cause. A control
leader whose replication thread is blocked refuses reports, so that they reach its successor.

**Rejected.**

- Marking the node as `down`: that also moves its zones and healthy replicas.
- Reporting per replica only: after its replacement the node would look healthy, and get the replicas back.
- Letting a failed replica answer rejoin requests: its report would describe a log that is not durable.

**Cost.** A node with a failed disk leaves the load balancer although its gateway works, also in a cluster of one. It
sheds no zones. A full disk is noticed only by a write, so an idle cluster does not notice it.

**Tests.** `FailedDiskTest`, `FailedReplicaPlanningTest`, and the `ReportsThat` tests of `DiskFaultTest`.
