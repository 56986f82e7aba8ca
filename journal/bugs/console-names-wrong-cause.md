# The console was stuck, or named the wrong cause

Found by an independent tester, a model.

**Cause.** A cut of another length is `INVALID_ARGUMENT`, and only `OUT_OF_RANGE` had the advice to reload. A gateway without a majority sends nothing, like a dead one. A token above the limit on headers fails before it is checked, so the page never asked for another. `status` described a suspended replica also when its group had no majority.

**Fix.** Both refusals of a cut say to reload. A page without frames asks `/reachz` every 2 s, and shows **Cluster unavailable**. The dialog refuses more than 4,096 characters. A group without a majority has only that problem.

**Test.** `replaced-cluster.test.js`, `token.test.js`, "blames the cluster" in `console.test.js`, and `GroupProblemsTest`.
