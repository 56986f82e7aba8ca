# After a suspension, a node assigned old times and refused current ones

**Found by** an independent tester, a model, who stopped the monotonic clocks of paused processes.

**How it showed.** In the half second after a suspension of 20 s, updates without a time were stamped 20 s old, so older updates undid 28 of 60 bookings. After over 5 minutes, current times got `INVALID_ARGUMENT`.

**Cause.** `ClusterClock` keeps its samples relative to the monotonic clock, which stands still in a suspension. Their median then overruled the correct local clock until the next check.

**Fix.** Every use of the clock looks for a step, and requests new samples at once. Until a majority is new, a leader proposes no updates, and a gateway answers `UNAVAILABLE` instead of `INVALID_ARGUMENT`.
A sample whose request precedes the step is dropped. The wait ends after 1.5 s, and further steps do not extend it.

**Cost.** A step of over 1 s delays a leader's writes by one round trip. A node that reaches at most one of three clocks in those 1.5 s keeps the old median until it reaches another.

**Tests.** `ClusterTimeTest.suspensionCausesNoPermanentRefusalAndNoOldTime`. `clockThatKeepsSteppingWhileANodeIsDownBlocksNoUpdate` guards against a wait that never ends.
