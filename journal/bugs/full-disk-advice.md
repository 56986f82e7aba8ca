# `status` blamed healthy nodes for a full disk

**Found by** a tester, a model.

**Symptom.** A node restarted on a full disk. Beside the right cause, `status` said that it must hear from the two healthy nodes, and advised `--force-recovery-without` for them.

**Cause.** A replica with failed storage sends and receives nothing, so it awaits every voter. `GroupProblems` listed those nodes regardless.

**Fix.** Such a replica has only its storage problem. The advice also [needs silent nodes and no leader](drain-advises-forced-recovery.md).

**Cost.** If an awaited node is really gone, that advice appears only after the disk is repaired.

**Test.** `GroupProblemsTest.replicaWithFailedStorageAwaitsNoNode`.
