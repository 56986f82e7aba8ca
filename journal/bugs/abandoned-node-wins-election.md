# N24: a node of an abandoned history won an election

Found by an independent tester, a model, with `operator/second_upgrade_loses_updates.py`.

**Symptom.** Upgrade, add a node, go back, upgrade again: the added node's log replaced acknowledged updates.

**Cause.** The rejoin gate believed any report, and took the three restored voters for old disks.

**Fix.** The gate ignores a fenced replica that no other names. That replica asks all voters of the earlier membership, stays fenced if none knows a successor
(`AbandonedHistory`), and `status` names it. Its log is kept, since the restore may have been the mistake.

**Rejected.** A history id in the log: version 0.1.0 writes the surviving history. Terms from the clock would favor the abandoned one for the same reason.

**Failed attempt.** At first a timeout of 10 s also overruled a running voter. In the cluster simulation, two abandoned replicas then elected a leader.

## Two or more later nodes

Left open by the first fix. On real processes of 0.3.0, two later nodes and one restored node replaced all 50 trucks that the restored cluster had acknowledged. There were three causes.

| cause | fix |
| --- | --- |
| After 10 s, two abandoned replicas confirmed each other. | Only a voter of the earlier membership confirms. |
| A restored leader does not count the abandoned replica as a voter, which let it skip the wait for the other restored voters. | A leader whose log precedes the replica's confirms nothing. |
| With the later nodes in `seeds`, a restored node applied their view, whose version is higher, and accepted their appends. | `Lineage` and `RollbackFence`: see docs/dev/replication.md. A voter's view that shows the group elsewhere also keeps old disks from reviving it. |

Epochs work although an older release writes the surviving history: its versions continue where the later history has an epoch, which is a fork.

**Rejected.** Refusing every non-member strands a node whose known peers have all been replaced. Refusing every forked state breaks the merge after control has run on old disks, so the
rule asks which control nodes joined after the fork. An id per Raft term would also cover the first limit below, but changes the log and the snapshots, and a fenced replica does not know what is committed.

**Wrong guess.** That the first state of a restored leader comes soon enough. Partitions acknowledged updates 0.3 s earlier, so a leader now commits its epoch before it accepts a report.

**Bugs of this fix,** from the scripts of another tester, a model.

- A stopped node refused a control group that had run on old disks and then replaced a node. It now follows a group of whose voters it knows a majority as control hosts.
  The first version required one known voter, and lost data: later nodes that had only been paused still listed a restored node, and overwrote 31 to 82 of 100 acknowledged trucks. A further tester, a model, found that (`pausedLaterNodesDoNotOverwriteARestoredNodeWhosePeersAreDown`).
- A later node was admitted if the restored cluster had moved its replicas as often. With a pause at the right moment it then led a partition, and 36 of 400 acknowledged trucks were lost.
  Every partition that its view gives it now counts as a claim, whatever the generation (`ViewOffersTest`). The cost: if control returns to old disks during a new node's first move, that node may have to start empty.
  A later node with only replicas that its view has already moved away is still admitted. It deletes them within seconds, and no run has assigned one to it before that.
- By the code, a restored cluster of one could end its members before their growth notice ended it. They now ignore its verdict. No run showed this.

**Cost.** One state version per control election, and up to 1.5 KB per state and Raft stream. A node whose known control nodes and seeds have all left waits 5 s longer. An old disk from before
all other voters joined needs `--force-recovery-without`, if they restart while its former peers are gone. That used to end after 10 s, but its reports equal those of a restored voter.

**Limit.** Later nodes that have a control majority among themselves, and reach no restored node in the 60 s after a start or a pause, go on as a cluster of their own. Neither side changes the other's data.
[Further fixes](rollback-without-control.md) cover partitions that serve before control has had a leader.

A history that only releases before 0.4.0 wrote has no epochs, so its fork may be missed. The rejoin gate does not depend on them.

**Tests.** `RejoinGateTest`, `LineageTest`, and the rollback cases of `ControlRestoreTest`.
