# N20: handoffs deleted trucks that were acknowledged after a recovery

Found by an independent tester, a model, with `storage/handoff_after_disk_loss.py`.

**Symptom.** After a recovery from lost disks, 20 of 20 new trucks vanished when they changed region. Queries and exports hung.

**Cause.** The source's freeze sequence had fallen. The target took the adoption for a repetition, the step reported success, and the source released the only copy.
Grant fences, settlements and dependencies made the same assumption.

**Fix.** First, a target confirms an ignored adoption only if it stores those very rows, and otherwise answers `ABORTED`. That alone stops the loss, but leaves the trucks frozen.
Then the cause: a recovery that can lose entries needs `--force-recovery-without` (a majority of empty disks used to be enough), sequences continue above all earlier
ones ([N22](answers-after-lost-entries.md)), and the partition repairs its ownership ([N21](truck-twice-after-recovery.md)).

**Cost.** An operator's step after the loss of a majority of disks. It is also needed if the surviving replica has every entry, which nobody can prove.
All disks of a partition can still be emptied unnoticed in the second between its first leader and control's record of that.

**Tests.** `HandoffTest.sourceWithATruncatedLogKeepsATruckThatTheTargetDidNotAdopt` (4 of 4 cases failed without the fix), `RejoinGateTest` and `LossyRecoveryTest`.

**Failed attempt.** At first a founder that had not caught up counted as an empty disk. With one real loss beside it, 5 of 4,000 seeds of the replication simulation then waited for an operator.
