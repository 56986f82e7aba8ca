# F27: a recovery's sole survivor did not resume after a restart

Found by an independent tester of 0.7.0, a model.

**Cause.** A sole voter without other seeds waits for all members, and control keeps a second member for ever, so that the cluster can grow.

**Fix.** It does not wait for a member that the recovery has lost, that the operator has drained, and that hosts nothing.

**What failed.** The first fix left out every drained member. `FoundingTest.machineImageOfTheOnlyHostWaitsForLaterMembers` showed that the image of a sole host then served alone.

A second tester, a model, showed that a second recovery forgot the loss (R1). It now carries the drained lost members over.

**Cost.** A copy of the survivor's disk from that interval equals its own disk, so it serves alone too, unless `seeds` names a replacement. The failure model excludes an old copy of an only replica.

**Test.** `RecoverCommandTest.soleSurvivorResumesAfterTheLostNodesAreDrained`.
