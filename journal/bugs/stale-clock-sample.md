# The last sample of a stopped node supported a later wrong clock

**Found by** an independent tester, a model.

**How it showed.** Node 3 was stopped while its clock was an hour off. Later node 2 stepped the same way. Node 1, whose clock was always right, assigned times an hour ahead, or refused current ones.

**Cause.** The sample of a silent node voted without a limit, also if it was the outlier.

**Fix.** Each round of requests, and each step of the local clock, first sets all samples to their median. A node that answers replaces its own, so a silent one counts with the last median. To do that only after a failed request was not built: a second wrong clock could arrive in the same round, and make the median wrong.

**Cost.** No message. If both running clocks are wrong together while the third node is down, the wrong time now holds until both are corrected. That looks the same as a suspension after which one clock steps back.

**Test.** `ClusterTimeTest.lastSampleOfAStoppedNodeSupportsNoLaterWrongClock`. Its four cases failed before.
