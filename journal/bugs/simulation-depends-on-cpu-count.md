# A simulation's seed gave another run on a smaller machine

Found by a model that worked on zone memory. `SlowZoneTest.successorDoesNotWaitForTheLateLogOfAnOwnerThatKeepsAClient` failed on 4 CPUs and passed on 32, so the README's test command could fail on a laptop.

**Cause.** `PoolParallelism` queued one task per real CPU, up to 11. Each task changes the random draws of a simulation.

**Fix.** The tests fix that count at 11, which is what CI had. The simulated core count would have been the better source, but it would have changed the run of every recorded seed.

**What the failure showed.** The test's case with an owner that control has not marked depends on its seed. In 6 of 12 seeds a cut took 2.1 to 3.9 s while the owner's links were delayed by 1.5 s.
That is the open bug of [one slow node](slow-node.md), before its detection. With an owner that is marked down, all 6 seeds stayed below 0.6 s.

**Cost.** None in production.

**Test.** That test failed on 4 CPUs before the change, and passes there now.
