# A node exited while it checked the removal of a replica

Found by an independent tester, a model, during a rolling upgrade. The check came with the fix of [N23](restored-view-deletes-replicas.md).

**Cause.** `RemovalCheck` read its answers through a filtered live view of the pending calls. Guava evaluates the filter twice per lookup, so a call that completed in between gave a `NullPointerException`, which is fatal in the control agent.

**Fix.** The check copies the completed answers first. No other live view in the source filters on state that another thread changes.

**Cost.** None.

**Test.** `RemovalCheckTest.callThatCompletesDuringACheckCountsInTheNext`.
