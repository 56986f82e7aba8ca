# N23: a restored control state deleted every replica

Found by an independent tester, a model, with `operator/restored_view_deletes_replicas.py`.

**Symptom.** Control lost its disks and restored the view of a gateway that had been off during three drains. The intact partition nodes deleted all 600 trucks.
The simulation showed the same for control nodes on old disks, once their version had passed the nodes' own.

**Cause.** A node deleted whatever a view of a higher version did not assign. After a restore or a rollback, two histories count versions.

**Fix.**

- `RemovalCheck`: a node deletes a replica only after a leader of the group has confirmed, by a linearizable read, a later membership without it. The two memberships
  must share a voter, or all its other voters must have answered that they have no replica. So a group that empty nodes have founded again proves nothing.
- Each placement has a generation, which only a group with a leader raises. A node refuses a state with a lower one and sends its view, which `StateMerge` adds to the
  state. Without this the data would be kept but unreachable, and drained nodes would found the partitions again.
- A node opens every stored replica, assigned or not. This also settles the lead that the view is saved before a deletion is synced: the log did stay on disk for ever.

**A bug of the first fix.** Merging every later placement also merged those of a history that a rollback of all disks had abandoned, and the simulation then mixed two logs. `ViewOffers` now replaces only a placement
whose group does not work, and gives a running majority 30 s to show that it does. A node that claims a move which a working group never made is not admitted, and exits. That also stops two such nodes, which passed
the rejoin gate together. It did not help if the restored nodes had their addresses in `seeds`: see [N24](abandoned-node-wins-election.md).

**Rejected.** A longer wait or a larger version gap only moves the limit. The sequence base would identify a log, but a fenced replica has applied nothing and does not know it.

**Cost.** Up to 1.5 s more before a deletion, and one more state version at a cluster's creation. A replica whose other voters are all gone for good stays on disk, unused, until it is assigned again.

**Tests.** `ControlRestoreTest` (without the fix, every seed of both variants ended with 0 stored replicas) and `RemovalCheckTest`.
