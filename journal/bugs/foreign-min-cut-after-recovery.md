# A recovered partition accepted the min_cut of another cluster (K22)

**Found by** a model that checked the limit in docs/dev/recovery.md.

**Cause.** After a recovery, or 2.5 years of skips, sequences are above all bases, so they cover every foreign one. The gateway knew no other sequence of the log.

**Fix.** Such a partition's confirmation also has its last sequence before that skip. The gateway keeps it, and compares each `min_cut` with it. An older node ignores the field, so it needs no cluster version.

**Cost.** About 15 bytes per recovered partition in a confirmation.

**Not covered.** A cut is still accepted if it is itself above all bases, or if every partition has lost all its replicas or has had 1,000 restarts since. Those need an id of the cluster beside each cut, or the bases in control's state. Neither was built.

**Test.** `SequenceRangeTest.recoveredClusterRefusesOnlyTheMinCutOfAnotherCluster`.
