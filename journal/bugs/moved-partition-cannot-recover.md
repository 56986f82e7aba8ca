# A partition that had moved got no leader after the loss of all its disks

Found by an independent tester, a model, with `moved_partition_cannot_recover.py`.

**Symptom.** No leader, no writes and no entry in `problems`, also with forced recovery.

**Cause.** An empty log has the group's first members, most of which had left.

**Fix.** If no node has the log, `status` names the empty disks of the current hosts. With forced recovery, each host writes the same two membership entries, once all their views agree, and restarts its Raft node.

**Rejected.** Changing the first members in the cluster state needs a control leader, and would change the meaning of a log that returns.

**Cost.** None.

**Test.** `LossyRecoveryTest.partitionThatHasLeftItsFirstNodesRecoversOnlyIfForced`.
