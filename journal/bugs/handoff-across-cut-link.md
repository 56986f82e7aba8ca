# N48: one cut link froze the trucks of a handoff

Found by an independent tester, a model, with `history/handoff_link_cut.py`.

**Symptom.** Trucks took no update while the link between two leaders was cut, although every partition had a majority.

**Cause.** Only the source's leader sent the adoption and the settlement, directly to the target's leader.

**Fix.** After 700 ms without a response, it also sends the step through the replicas of both partitions. No new handoff starts across the cut link.

**Rejected.** An abort needs the target's answer too, since it may have adopted.

**Cost.** Up to five more calls for a slow step, each of which can append an entry without effect.

**Test.** `HandoffAvailabilityTest.trucksTakeUpdatesWhileTheLinkBetweenBothLeadersIsCut`, which failed 3 of 3 seeds without the fix.
