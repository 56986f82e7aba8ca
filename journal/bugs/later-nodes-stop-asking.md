# Nodes of an abandoned history stopped asking after 60 s

An independent tester of 0.7.0, a model, suspected it, and a model confirmed it in the simulation. After a rollback, paused later nodes that were cut off for their first minute never exited.

**Fix.** `RollbackFence` asks a seed that is still a member until it answers.

**Limit.** Drained seeds are still asked for only 60 s. Their old images, started later, equal a rollback, and would end a healthy cluster. See [the limits of recovery](../limits-of-recovery.md).

**Test.** `ControlRestoreTest.laterNodesExitIfTheyReachTheRestoredNodesOnlyAfterAMinute`. Its first version restarted a later node and passed without the fix, because that node's reports reached the restored control leader.
