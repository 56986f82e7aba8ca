# K12: one slow node delays every answer

**Admitted by** the repository: [44 s on 48 one-core machines](tick-schedule.md#a-slow-partition-node).

**Open.** No fix has been tried since 0.2.0.

**Cause.** Every cut needs every partition, and control balances leaders by count.

**Test.** `SlowNodeFreshnessTest.answersAreFreshAMinuteAfterOneNodeHasBecomeSlow`, expected to fail. Seeds 1 to 8 gave 4.4 to 14 s, against 0.2 s on equal nodes. [K15](k15-mass-changes.md) has the test for a loss of capacity on all nodes.
