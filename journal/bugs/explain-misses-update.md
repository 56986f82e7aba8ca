# `explain` was not stale although it lacked an earlier update

Found by an independent tester, a model. While a partition had no leader, `explain` said `stale: false` without an update that was acknowledged before the call.

**Cause.** It used only the 2 s rule of standing queries. A one-shot query also requires that its own probe has confirmed every partition.

**Fix.** Both use `FreshnessMonitor.isStaleForCall`. More explanations are stale during an election, which is the only cost.

**Test.** `ExplainFreshnessTest`.
