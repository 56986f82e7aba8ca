# `drain` advised a forced recovery during a link fault

**Found by** a tester, a model.

**Symptom.** While a link was briefly down, `drain` printed that a node `has restarted`, and advised `--force-recovery-without`, which can lose acknowledged updates.

**Cause.** `drain` prints the problems of `status`. Every fenced replica that awaited a node got that advice, also the new replica of a move in a working group.

**Fix.** The advice needs a group without a leader, and awaited nodes that no longer report. Otherwise the problem only names the nodes.

**Cost.** If a replica awaits both a lost and a running node, the advice appears only once the running one has answered.

**Test.** `GroupProblemsTest.forcedRecoveryIsAdvisedOnlyWithoutALeaderAndForASilentNode`. With the condition temporarily removed, its two cases that expect no advice failed.
