# F7: a hold outlasted its TTL by an outage without a restart

Found by an independent tester of 0.7.0, a model. All links dropped their packets for 30 s, and holds of 25 s ended 30 s late.

**Cause.** The age stands still without a leader. Only a `Restart` entry counts the wall clock's advance, and a process that had led the partition before proposed none.

**Fix.** A new leader also proposes that entry if a hold has an end and the confirmed clock is over 2 s ahead of the age. The replicated rule is unchanged, so it works in a cluster with 0.7.0.

**Rejected, by reasoning.** Counting the clock at every entry would let a step of a single node's clock end holds early. Measuring the outage with the monotonic clock fails under load: the entries that were proposed
before the outage commit after it, and restart the measurement. A `Restart` at every election would evict the sequence gaps that refuse old feed cursors.

**Cost.** One more entry before such a leader serves. Each outage still leaves up to 2 s uncounted, which is the error of two confirmed clocks.

**Test.** `HoldSimulationTest.outagesWithoutARestartCountTowardTheExpiry` failed in 3 of 3 seeds.

**A second trigger.** Another tester paused one node of three, which later led an idle partition again. Its holds ended 20 to 26 s late, because a replica that catches up restarts its measurement of the time since the last entry.
The same fix covers that, and a third tester then measured 2.04 and 2.17 s.

**Open.** The uncounted seconds add up over several outages: `expiryIsAtMostTwoSecondsLateAfterSeveralOutages` is expected to fail. An end in wall-clock time, stored with each hold, would bound the sum, and needs a format change.
