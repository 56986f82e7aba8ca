# K15: mass changes delay answers

**Admitted by** the repository: `dominant-churn`, `repricing` and `depot` reached 2.7 to 4.6 s. **Partly fixed.** Those three were not run again.

**Cause.** Gateways admitted updates by count. If updates became costlier, those of [the first 2 s](../burst-window.md) were acknowledged before any limit fell.

**Fix.** [The limit per partition](overlap-collapses.md) follows the applied rate, from a backlog of 450 ms on. In the model, a fivefold cost lags by 1.8 s instead of 5.4 s.

**Open.** The updates of that first half second are acknowledged at the old rate, so a load that suddenly needs over 2.5 times the capacity is late once. An earlier limit would slow loads that hold.
Closing this needs the cost of an update before its acknowledgement, or acknowledgements that wait for the zones. No limit helps against one update that changes most answers, and no test shows that.

**Tests.** `AdmissionFreshnessTest.fivefoldCostPerUpdateStaysFresh`. `tenfoldCostPerUpdateStaysFresh` is expected to fail.
