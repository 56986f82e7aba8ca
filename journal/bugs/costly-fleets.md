# K17: some valid fleets overwhelm the engine

**Admitted by** the repository: [six draws of the sweep](../sweep-outliers.md#results) time out. At 0.2.0, seed 3142 took 3,400 µs per update, against 87 and 83 on seeds 3001 and 3002.

**Cause.** Wide clouds among many pickups need an exact product per pair, and no limit refused the queries or updates that cause them.

**Partly fixed.** [The limit per partition](overlap-collapses.md) admits updates at the rate at which the zones apply them, whatever they cost. The six fleets were not run on a cluster, and the sweep has no admission, so it still times out.

**Open.** The engine is as slow as before. [The first backlog](mass-changes.md) of such a load is late, and new queries are not refused for their cost above a threshold of 0.01.

**Tests.** `AdmissionFreshnessTest.tenfoldCostPerUpdateIsFreshAfterItsFirstBacklog`. `tenfoldCostPerUpdateStaysFresh` is expected to fail.
