# K17: some valid fleets overwhelm the engine

**Admitted by** the repository: [six draws of the sweep](sweep-outliers.md#results) time out. At 0.2.0, seed 3142 took 3,400 µs per update, against 87 and 83 on seeds 3001 and 3002.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Wide clouds among many pickups need an exact product per pair, and no limit refuses the queries or updates that cause them.

**Test.** None shows the cost, because the engine's work counters omit those products. [K11](k11-overlap-collapses.md) has the test of the missing limit.
