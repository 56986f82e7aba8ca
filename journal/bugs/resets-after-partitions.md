# K20: queries are reset after network partitions

**Admitted by** the repository: [17 to 65% of the queries](../cluster-recovery.md) after link losses, partitions and pauses. The answers stay exact.

**Partly fixed.** The simulation's logs showed two causes.

## An isolated gateway did not return to the owners

While it was cut off, it opened its queries at its own node, which has no standby for half of the zones. After the repair, the owner still had the clients' cuts, but was on probation.
So the queries waited for the local zone to load, or went to the first fallback, whose tail of 4 s had passed those cuts.

**Fix.** An opening that has no answer no longer keeps its node during the probation. If the first fallback has just returned too, the owner is preferred.

Resets among 69 queries in three faults of 4 s, for seeds 1 to 6:

| | isolation | link loss | pause |
| --- | --- | --- | --- |
| before | 25, 43, 16, 41, 30, 25 | 9, 3, 1, 9, 0, 0 | none |
| only the first rule | 25, 42, 9, 42, 23, 15 | 9, 3, 1, 9, 0, 0 | none |
| both | 0, 12, 5, 29, 0, 0 | 9, 0, 0, 9, 0, 0 | not run |

**Test.** `IsolatedGatewayResumeTest.isolatedGatewayReturnsToTheOwnersThatHaveItsCuts`. It has no reset in seeds 1 to 8, and fails without the fix.
Its isolations first lasted 4 s, which passed 16 seeds, and then failed 9 of 14 after other commits. In the two failures that were traced, a stale client reconnected just after the repair.
In one, that left the owner's zone without users for a moment, so it started again from the fallback's log and lost its own history.
The test now isolates for 3 s, after which no client reconnects. The scenario of 4 s stayed as `clientsThatLeaveAnIsolatedGatewayResume`, at first expected to fail.
It then passed its 8 seeds by chance, and failed 12 of the first 40; see [below](#a-reconnected-zone-published-a-cut-of-some-partitions).

**Real processes show no gain.** `bench --workload anticorrelated --scale 0.01 --partitions 8 --fault partition --seed 88101` ran on 4 vCPUs of a machine with load averages of 55 to 100.
Its Java clients leave a cut-off gateway, so they seldom meet this cause. For the first partition of each run:

| | queries reset, % | fresh after the repair, s |
| --- | --- | --- |
| with the fix | 0, 4.7, 6.7, 5.4 | 5.9, 2.9, 1.3, 4.7 |
| without | 2.7, 4.7, 7.0 | 1.3, 0.8, 4.5 |

The spread hides any effect on the recovery time. A fourth partition reset 39% with the fix, and 27% without.

## A reconnected zone published a cut of some partitions

A change of the successors, [since undone](hotspot-lags.md#failed-attempt-successors-subscribe-first), shifted the random draws, and seed 1 of that test failed. In the seven traced seeds, the isolated node's zone had published a cut
that no other zone had, in six of them after the repair, when only one partition's stream had returned. The client then left for another gateway with that cut.

**Fix.** For 1.5 s after an isolation, a zone assembles a cut only if it has a batch of every partition. The cuts that it omits were stale anyway.

The scenario's idle fleet has a new cut each second, from the empty entries that keep a partition's age, unless the position TTL is off. Turning it off for the whole class was
judged a weaker test by a reviewer (a model), so the idle scenarios now run both ways. Seeds of the first 40 with a reset:

| | with the TTL | without |
| --- | --- | --- |
| with that change of the successors, before the fix | 16 | 2 |
| the same, after the fix | 4 | 0 |
| after its undo and other commits, with the fix switched off | 13 | 3 |
| the same, with the fix | 2 | **7** |

Three of those four hold a cut from just after the isolation began, which is the open cause below. In one, a zone had started again and lost its history.

The gain with the TTL, which is the default, has repeated. Without it no gain is shown, and a loss is possible. Six of those seven seeds also failed just before the undo. In the one that was traced, seed 6, the gateway reached the first fallback
100 ms before the owner, and the fallback's tail had passed the clients' cut.

**Cost.** If a partition has no leader after the repair, the others' updates wait for up to 1.5 s more. A zone that lacks a partition for 600 ms pings its peers. It did not run on real processes.

**Test.** `IsolatedGatewayResumeTest.zoneOfAReconnectedNodePublishesNoCutThatLacksAPartition`, with the TTL, in seeds 7 and 10, which fail without the fix. Its first seeds, 14 and 27 without the TTL, had come to pass without it.

## A standby advanced past the cut of its own table

**Found by** a model that traced all nine failing seeds of the last table. In eight, a gateway reached the first fallback up to 100 ms before the owner. In one, a client came to a gateway that had the owner on probation.

**Cause.** `Standby.openReader` looked for the clients' cuts only in the tail. In an idle fleet, the record of the cut before an isolation is older than 4 s and so in the table. The reader found no held cut, and applied the tail.

**Fix.** The table's own cut counts too. Seeds of the first 40 with a reset, and resets in seeds 1 to 12 of the scenario with updates:

| | with the TTL | without | with updates |
| --- | --- | --- | --- |
| 0.5.0 | 2 | 7 | 62 |
| The fix (chosen) | 0 | 1 | 62 |
| Two rules in the gateway instead | 0 | 0 | 45 |
| Both | not run | not run | 45 |

The gateway's rules were written first, because the traces seemed to show that the tail had passed the cuts. A fallback that had just returned left a silent owner 500 ms to follow, and a fallback that lacked a cut sent the query to an owner on probation.
They were not kept: they add routing state, and can keep a returned owner's zone from starting again from its fallback's log. With updates they spared some queries, but no seed.

**Cost.** Such a takeover replays the whole tail of 4 s, as it does for a client that holds the tail's first cut.

**Tests.** `StandbyTest.readerStartsAtTheHeldCutIfTheStandbyHasIt`. `clientsThatLeaveAnIsolatedGatewayResume` passes again with its seeds 1 to 8 of 0.4.0, and so does its variant without a TTL. Without the fix, they fail in seeds 2 and 3, and 6 and 7.

**Open.**
- Seed 28 without a TTL: the owner is lost 5 s after its queries returned to it. The fallback's zone is still live, and has their cut but no longer their queries. Not tried: resuming any query whose cut is the zone's latest.
  `clientsResumeInAZoneThatTheyHaveLeftWithoutATtl` is expected to fail. It runs seeds 28 to 40 and ends at the first reset, so it costs one scenario while seed 28 fails.
- After an isolation of 6 s, 15 of 16 runs have resets, with or without the gateway's rules. In the traced one, control had moved the zone, and its new owner lacked the cut of the isolated gateway's clients.

## Open: two zones publish different cuts

A cut-off owner publishes cuts that it cannot log, and after the repair both it and its fallback are live. A query that changes sides holds a cut that the other never had, so no history leads on from it.
A node that has just handed a zone over also resets its queries if it is the only fallback that a gateway reaches.

| option | verdict |
| --- | --- |
| Publish a cut only once the standby has it | It adds a round trip to every answer, and an owner without a standby would still have to publish. Not built. |
| A cut-off owner publishes nothing | It finds out after 0.9 s, when its cuts already differ. |
| Compute the difference from both zones' whole answers | It costs two scans instead of the one of a reset. |

**Tests, expected to fail.** `IsolatedGatewayResumeTest.queriesResumeAfterNetworkPartitions`, which now runs seeds 1 to 8 because seed 1 passes, and two cases of `StrictScenarioTest`.
`clientsThatLeaveDuringALongIsolationResume` shows the isolation of 6 s.

## The idle scenario fails again in 0.7.0

After explicit founding and `recover` had shifted the draws, `clientsThatLeaveAnIsolatedGatewayResume` failed in seed 3 of its 8. The scenario has resets in 3 of 120 seeds on 0.6.0, and in 6 of 60 on main.
All nine are at the same moment, when the client leaves the third isolated gateway. The two that were traced fit the open cause above: a new leader commits an empty entry each second, and the client holds a cut that the other side lacks.
The share did not rise: on 300 new seeds, a reviewer (a model) found resets in 21 on 0.6.0 and in 19 on main. `mostIdleIsolationsResetNoQuery` now limits it to 5 of 24 seeds.

No fix was tried, because epochs and two evaluators replace this mechanism. The test is expected to fail again, and runs up to 120 seeds so that its verdict does not flip with each change. It must pass once epochs have landed.

The same shift made `clientsResumeInAZoneThatTheyHaveLeftWithoutATtl` pass all its seeds, although nothing had fixed its bug. It now aims at the cause, by isolating one node three times. With 2.5, 3.3, 4 and 5 s between
the isolations, 5, 9, 10 and 0 of 10 seeds have a reset, so it uses 4 s.
