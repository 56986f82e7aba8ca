# K15: mass changes delay answers

**Admitted by** the repository: `dominant-churn`, `repricing` and `depot` reach 2.7 to 4.6 s. They were not run again after [the fix of the kernels](k10-hotspot-lags.md).

**Open.** No fix has been tried since 0.2.0.

**Cause.** Gateways admit updates by count. If updates become costlier, those of [the first 2 s](burst-window.md) are acknowledged before any limit falls.

**Test.** `AdmissionFreshnessTest.fivefoldCostPerUpdateStaysFresh`, expected to fail, lags by 5.4 s. No test shows one update that changes most answers.
