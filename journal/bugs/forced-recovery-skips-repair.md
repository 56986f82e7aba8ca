# A forced recovery skipped the repair while a deposed leader ran

Found by an independent tester, a model, with `forced_recovery_skips_repair.py`.

**Symptom.** A leader was cut off, and the other two voters went on. One of them was then lost, and the other restored from an earlier copy. After the forced
recovery, sequences repeated, 20 trucks existed twice, and a fresh answer listed 12 removed trucks.

**Cause.** `RejoinGate` starts no incarnation if a majority confirms a leader. The restored voter's own fenced report completed the majority of the deposed leader.
Also, the check for a damaged majority was always empty once the loss was accepted.

**Fix.** Only unfenced voters confirm a leader for this purpose, and a damaged majority always starts an incarnation.

**Cost.** A forced start of one of only two voters repairs the partition although nothing was lost.

**Tests.** `RejoinGateTest.restoredVoterDoesNotConfirmADeposedLeader` and `damagedMajorityStartsAnIncarnationDespiteALeader`. Both failed without the fix.
