# K21: a failover at the full load takes 4 to 20 s

**Admitted by** the repository: [all ten kills and power losses](independent-check.md#on-separate-machines) missed the targets.

**Open.** No fix has been tried since 0.2.0.

**Cause.** A standby has no certificates, so [a takeover](takeover.md) builds them all before its first answer. The simulation's seed 20,091,187 is still not diagnosed.

**Test.** None. Simulated answers were at most 0.9 s old after a kill, even at ten times the CPU costs, which do not grow with a zone's trucks.
