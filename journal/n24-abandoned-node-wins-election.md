# N24: a node of an abandoned history won an election

Found by an independent tester, a model, with `operator/second_upgrade_loses_updates.py`.

**Symptom.** Upgrade, add a node, go back, upgrade again: the added node's log replaced acknowledged updates.

**Cause.** The rejoin gate believed any report, and took the three restored voters for old disks.

**Fix.** The gate ignores a fenced replica that no other names. That replica asks all voters of the earlier membership, stays fenced if none knows a successor
(`AbandonedHistory`), and `status` names it. Its log is kept, since the restore may have been the mistake.

**Rejected.** A history id in the log: version 0.1.0 writes the surviving history. Terms from the clock would favor the abandoned one for the same reason.

**Cost.** A replica whose fellow voters all report an earlier membership also waits for that membership's nodes. If all of them are fenced and one confirms it, it waits for 10 s at most.

**Failed attempt.** At first that timeout also overruled a running voter. In the cluster simulation, two abandoned replicas then elected a leader.

**Open.** Two abandoned voters still win if they run for 10 s with one restored voter whose peers are down. Their reports equal those for one old disk whose former peers were
replaced, which must rejoin without an operator. Telling the two apart needs a random id per term in the log, which reports would carry for their last entry.
`RejoinGateTest.twoAbandonedReplicasDoNotOverruleARestoredVoterWhosePeersAreDown` is expected to fail.

**Limit.** The finding is not stored. Once the others have passed the abandoned log in both term and membership index, it counts as that of a removed voter. It then wins no election,
but would not be noticed if control assigned the group to that node again.

**Tests.** `RejoinGateTest.ignoresFencedReplicaThatNoVoterKnows` and `replicaOfAbandonedHistoryStaysFenced`.
