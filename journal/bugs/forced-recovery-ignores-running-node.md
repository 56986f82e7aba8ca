# A forced recovery ignored a named node that was running

A tester's lead, reproduced in the cluster simulation. Testers are models.

**Symptom.** Two nodes with empty disks and a leftover `--force-recovery-without=3` began a new log, while node 3 ran with all trucks.

**Cause.** The rejoin gate dropped the reports of the named nodes, and the survey for a control group did not ask them.

**Fix.** A named node counts as lost only after 2 s without a report. The survey asks every host.

**Cost.** A forced recovery takes 2 s longer. A node that starts later than that is still overruled, as the option says.

**Test.** `ReturningNodeTest.forcedRecoveryKeepsTheLogOfALostNodeThatAnswers`.
