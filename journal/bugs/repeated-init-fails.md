# K79: a repeated or concurrent `init` exited with 1

Found by the independent check of 0.7.0, a model, in 3 of 9 runs.

**Cause.** A run adopted a cluster id only while the creation was unfinished. The nodes finish it by themselves, so the result depended on timing.

**Fix.** `init` succeeds, and says that it changed nothing, if the founders have one cluster and control has confirmed a view. Equal ids alone are not enough: emptied founders take the id from a gateway, and have no control group.

**Cost.** In that last case, `init` fails at its timeout instead of at once.

**Tests.** `InitTest.emptyNodesWaitForInit`, `repeatedRunCompletesAfterCrashes` and `doesNotSucceedIfEmptiedFoundersHaveTakenTheIdOfAGateway`.
