# After a suspension, a node assigned old times and refused current ones

**Found by** an independent tester, a model, who stopped the monotonic clocks of paused processes.

**How it showed.** In the half second after a suspension of 20 s, updates without a time were stamped 20 s old, so older updates undid 28 of 60 bookings. After over 5 minutes, current times got `INVALID_ARGUMENT`.

**Cause.** `ClusterClock` keeps its samples relative to the monotonic clock, which stands still in a suspension. Their median then overruled the correct local clock until the next check.

**Fix.** Every use of the clock looks for a step, and requests new samples at once. Until a majority is new, a leader proposes no updates, and a gateway answers `UNAVAILABLE` instead of `INVALID_ARGUMENT`.
A sample whose request precedes the step is dropped. The wait ends after 1.5 s, and further steps do not extend it.

That was incomplete, as a second tester, also a model, showed: when three nodes resumed 2 s apart, 12 to 17 of 100 bookings were undone. The requests timed out after 1 s and were repeated only after 5 s, so the old median returned.
Outdated samples are now requested at every check. While they are the majority after a forward step and the wait, they count neither in the median nor in the report to other nodes. A backward step is no suspension, so it keeps them.
A wait without a limit was rejected: two failed replicas of partition 0 would block the writes of other partitions.

**Cost.** A step of over 1 s delays a leader's writes by one round trip. This fix let a node without a majority of the clocks use a wrong one, which [a later fix](cut-off-node-uses-wrong-clock.md) ended.
A node that is down is asked twice a second after a step, instead of every 5 s.

**Tests.** `ClusterTimeTest.suspensionCausesNoPermanentRefusalAndNoOldTime`, `nodeThatResumesBeforeTheOthersUsesNoOldTime` and `wrongStepWhileTheOthersArePausedHasNoEffectAfterTheirResume`. `clockThatKeepsSteppingWhileANodeIsDownBlocksNoUpdate` guards against a wait that never ends.
