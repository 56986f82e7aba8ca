# The ledger's sum of engines was quadratic in the partitions

**Found by** a model that reran an old case with 4,096 partitions on one node. It passed in 38 s on 0.7.0, and its query got no answer in 90 s with the new ledger. No release had the bug.

**Cause.** Every engine summed all engines at every tick, under one lock. Thread dumps showed the engine threads there, and ticks waited for over 4 s.

**Fix.** A tick adjusts the sums by its own change. All accounts are visited only when the largest shrinks, one opens or closes, or the rows are sampled.

**Test.** `EngineAccountTest.tickOfOneEngineVisitsNoOtherEngine` failed.
