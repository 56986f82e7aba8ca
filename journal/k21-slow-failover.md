# K21: a failover at the full load takes 4 to 20 s

**Admitted by** the repository: [all ten kills and power losses](independent-check.md#on-separate-machines) missed the targets.

**Open.** No fix has been tried since 0.2.0.

**Cause.** A standby has no certificates, so [a takeover](takeover.md) builds them all before its first answer. The simulation's seed 20,091,187 is still not diagnosed.

**Test.** `RecoveryFreshnessTest.answersStayFreshAfterAKillWithFullSizeBuilds` is expected to fail. Simulated costs do not grow with a zone's trucks, so it injects 3 s into each build, and shows that answers wait for all of it. They are 3 s old, against 0.22 s without the delay. It would not detect a fix that only makes builds faster.
