# O4: `recover` said that nothing is lost, and lost updates

Found by an independent tester, a model. The survivor had crashed while its group had two voters and a learner. The other two served on, and 2,030 updates were gone.

**Cause.** The planner counted the survivors among the last voters of the best log. A pair's leader and learner commit the promotion without the other voter. By reading, the same held for a last membership that was never committed.

**Fix.** A replica also reports its learners and its committed voters. The command denies a loss only if half of both memberships survives, and no lost learner of a pair could have been promoted.

A second tester, a model, saw by reading that two of the four voters of a move are not enough either. The first fix had assumed that a group never has four.

**Cost.** A restarted replica may not know that its last membership is committed, so the command can warn where nothing is lost.

**Test.** `RecoveryPlannerTest`.
