# K21: a failover at the full load takes 4 to 20 s

**Admitted by** the repository: [all ten kills and power losses](../independent-check.md#on-separate-machines) missed the targets. **Open.**

**Cause.** A standby has no certificates, so [a takeover](../takeover.md) builds them all before its first answer. Active standbys would avoid that for 3 to 6 cores, which is speed work and was not done.

**Search for a defect.** The simulation blocked each build for a fixed time, and counted builds. One seed, three nodes:

| fault | build, s | highest age, s | repeated work |
| --- | --- | --- | --- |
| Kill | 0, 3, 8, 15 | 0.2, 3.0, 8.0, 15.1 | None, also past the gateways' timeout of 10 s and control's new zone map |
| Pause of 3 to 6 s | 3, 7 | 4.0, 8.0 | The zone's later return to its owner, which delays no answer |
| Isolation of 3 to 6 s | 3, 7 | 4.0, at most 8.0 | Also loads of other nodes' zones on the isolated node, [now fixed in part](late-after-rejoin.md#loads-of-no-use-after-a-network-partition) |

So answers wait for the build, and for the 0.9 s that detect a silent node, and for nothing else. The worst real case, 20 s, followed an isolation. This does not model the builds' competition for CPUs.
From the code: builds run in the pool of the live zones, so on a node with few cores they can delay those too.

**Attempt, not kept: takeovers at the highest priority.** `ZoneActor.executeOnPool` ran the tasks of a zone in `TAKING_OVER` in the pool of cold starts, at nice 0 instead of 5.
`bench --workload anticorrelated --scale 0.02 --partitions 8 --seed 2101 --fault kill,kill,kill --duration 10 --warmup 10`, with three nodes and the driver on 4 vCPUs of a busy machine, one run each:

| | 0.5.0 | the attempt |
| --- | --- | --- |
| Until all queries are fresh, per kill, s | 4.7, 1.1, 2.2 | 3.2, 0.4, 1.6 |
| Until writes resume, s | 2.7, 0.2, 0.9 | 1.8, 0.2, 0.8 |
| Violations of `listing` | 21 | 7 |

It may gain, but one run does not show that: writes, which the change cannot speed up, resumed sooner too, and 0.5.0 had a listing gap of 5.6 s before its first kill. The first kill still misses the 2 s.
At the full load, eight threads per zone would have the priority of Raft and the gateways' event loops, which [made those loops lag](../restarts.md) in restarts. That load was not run, so the change is not known to be safe.

**A needless wait after a link loss, fixed.** `StrictScenarioTest` (`LINK_LOSS`, seed 1) showed an answer of 3,370 ms, against a bound of 3,000. An owner that is cut off from a leader tells its followers
to stop following, but did so only with its next cut, and it had none. The follower waited for its timeout of 1.2 s. `LogWriter` now sends that at once, and the same run passes.
`ZoneLogTest.standbyLearnsWithoutANewCutThatTheOwnerHasNoClients` shows it. Seed 20,091,187 of older code had the same symptom, but was not replayed.

**Cost.** One more log record without a cut, each time that a zone loses its last client or is cut off. Its followers then subscribe up to 1.2 s earlier, so a query that moves later can be reset. Not measured.

**Tests.** `RecoveryFreshnessTest.takeoverBuildsEachZoneOnceAndWaitsForNothingElse` keeps the first row. `answersStayFreshAfterAKillWithFullSizeBuilds` is expected to fail: it injects 3 s into each build.
It would not detect a fix that only makes builds faster.
