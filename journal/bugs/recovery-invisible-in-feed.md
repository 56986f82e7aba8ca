# A forced recovery was invisible in the feed, and versions repeated (B6)

**Symptom.** Only a cursor into the lost entries was refused. A consumer that was behind them read on, and kept the trucks that were lost with their handoff. A truck that lost updates then reused their versions.

**Fix for the feed.** Every cursor from before a partition's repair gets `OUT_OF_RANGE`, with the advice to start from an export. `LossyRecoveryScenario` checks it.
Writing the repair into the feed was not built. The partition does not know which updates it lost, so it would have to list every truck, and a consumer that had read a lost update must start again anyway.

**Fix for versions.** The fence of a repair, which every partition commits, raises that partition's lowest next version to the Unix time in microseconds, and a handoff carries that floor.
The repaired partition alone is not enough: a source unlocks trucks that the lost log had adopted and updated.

**Failed attempt.** The first floor also rose by at least 2^32 per fence, to be independent of the clock. That is 71 minutes, so the floor ran ahead of the clock, and a second loss fell below it.
`OwnershipRepairTest` now checks that each update of a truck has a higher version than all earlier ones, lost or not. It failed in 92 of 100 seeds with that floor.
