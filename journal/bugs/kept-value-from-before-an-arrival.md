# A probability was from before an update that its cut included (F2)

Found by an independent tester of 0.7.0, a model. Two queries shared a pickup. One raised its threshold, a truck arrived, and it lowered the threshold: 15 of 24 answers were wrong. One-shot queries at a standing pickup did the same.

**Cause.** When the cutoff of a lane rose above its value, the lane stopped following arrivals but kept the value. When the cutoff fell, the lane was completed again, but only a value of 0 was replaced.

**Fix.** A requested lane computes its value again whenever that is below its new cutoff (`ProductUpdater.addQueries`). So a lane with a value is always complete, which `StateAudit` checks.
Replacing every requested value would be wrong: one that drifts below the cutoff would become 0 while a standing query still stores it.

**Cost.** None.

**Test.** `TransitionSimulationTest`, and "value of a lower cutoff" in `PlantedFaultTest`, which reverts the fix.
