# F3: a failure during a promotion left a wrong answer

Found by an independent tester of 0.7.0, a model. A drain moved a zone, and the promoted evaluator was killed or paused before its first delta. The client kept a truck's old state in fresh frames.

**Cause.** If a shadow has skipped the client's cut, the gateway names an earlier cut that the source has too, with the source's deltas since. A promoted source that has not answered yet
has all of those cuts, but it got their frames as a shadow, without deltas. So the gateway claimed that the client had changed nothing, and a truck that changed back within the skipped cuts was never corrected.

**The same kind.** The lead on repeated cuts is real by reading: a delegation sends deltas in a second frame of the same cut, which `ZoneProgress` did not keep. They change only trucks within 1e-9 of the threshold, so it was not shown on processes.
The other ways to a first delta (a demotion, a move, a new zone instance, a dropped query) were read, and each starts the range of cuts again or ends the stream.

**Fix.** Frames count only for a streaming source, and only if no later frame of their cut has a delta of the query.

**Cost.** Such a promotion now waits for a common cut, or resets the query. Keeping the repeated frames would avoid the second case, but they also carry all first answers.

**Tests.** `OpeningTest` failed in both cases. `PromotionFaultTest` finds the bug by itself: 1 of 100 seeds (seed 6) on 0.7.0's gateway. Its first version toggled random trucks, reached the state 6 times in 24 seeds, and found nothing,
because those trucks were in few answers. With the fix, 1,500 seeds passed.
