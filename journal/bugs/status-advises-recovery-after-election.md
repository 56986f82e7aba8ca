# F28: `status` advised `recover` during a graceful stop of the control leader

Found by an independent tester of 0.7.0, a model, in 3 of 9 stops.

**Cause.** A new leader has no reports, and the status took each node without one for lost, and each group for leaderless.

**Fix.** No group counts as leaderless for that advice until every member has reported or timed out. A survey asks every member, so its silent ones count at once.

**Cost.** If a node is down, the advice is absent for 5 s after each control election.

**Test.** `GroupProblemsTest.newControlLeaderAdvisesRecoveryOnlyAfterTheFailureTimeout`.
