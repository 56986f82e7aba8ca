# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read the difference of every existing test, model, oracle and simulation from fad6b65 to 15b95e3c.
It found no eased limit, timing, workload or seed, and no deleted or disabled test class. The golden data of 0.1.0 is unchanged.
It did not review new test files, and nobody has reviewed [its own changes](bugs/weakened-tests.md).

One new test was changed afterwards. `AnonymousBudgetTest` now exhausts the delay budget before it expects an eviction, because [the eviction at once was a bug](bugs/connection-burst.md).
Another model counted that as eased timing.

| change | as strict? |
| --- | --- |
| The oracle compares limits unrounded | Yes. It had shared N14 with the server. |
| `SimulatedQuery.acceptAnyRemoval` | Yes. Only the new relocation seeds use it, and the API allows such a removal. |
| `FleetModel`, `GatewayModel`, `ZoneScenario` | Yes. Without yards the bounds and draws are the same, and the model now decides ties too. |
| `PlantedFaultTest` | Yes. One mutation follows its new source text, and two are new. |
| The cluster simulation's `SimulatedCluster` and `ClusterNode` | Yes. An exit is still a violation, unless a new scenario expects it. A node's calls to itself skip the peer guard. |
| `CommandsIT`, `GoldenClusterTest` | Yes. Two exact expectations had asserted N4 and K7, and are exact again. |
| `UpdateWriterTest` | Yes. Numbers replace stamps, with the same seeds and order checks. The stamper's test left with its class. |
| `RestoredFounderTest` | Yes. The image includes the new peers file, so it still reaches the divergence that it asserts. |
| `RejoinGateTest` | Yes. The log positions are the same, in the term that forcing now sets. |
| `ChangeFeedTest` | Yes. Its disk counts syncs instead of running them, which no earlier assertion could observe. |
| `SimulatedDisk` | Yes. It forgets only closed files, which a power loss already skipped. |
| `SimulatedFleet` | Yes. A refused step throws. |
| `HttpApiTest`, `PartitionStateTest`, `LogRecoveryTest`, `FormatMigrationTest` | Yes. Exact values follow the new fields, backup markers and format versions. |

The other changes add cases or options, or follow a constructor.

## Ported scripts

Seven of the testers' scripts had to follow a changed procedure. They were compared with their originals, and not run.

- Five pass `--force-recovery-without=`, and keep their checks. One of them also fails if a founder is ready too early. They no longer exercise a start without that option.
- One deletes the peers file before it reuses a configuration for a new cluster.
- A tester's script of a rollback to one node also deletes the peers file, which [is a step of that procedure](bugs/rollback-to-one-node-waits.md).
- The script of the moved partition expected writes without forcing. It now requires none without forcing and writes with it, which is the new rule.

## After 0.3.0

Five models that wrote none of the changes read the tests of the fixes that they tested.

| change | as strict? |
| --- | --- |
| `IsolatedGatewayResumeTest.isolatedGatewayReturnsToTheOwnersThatHaveItsCuts` | No. This new test's isolation was shortened from 4 s to 3 s after it failed. The 4 s case [was kept as an expected failure](bugs/resets-after-partitions.md). |
| `NumberedUpdateTest.formerOwnerFreesAWriterOfManyTrucks`, an expected failure | Replaced by a bound on the memory of all bulk writers. One such writer is still kept for its hour. |
| `ForeignCursorTest`, an expected failure | Replaced by two cases of `RestartsTest`, of which one is expected to fail. |
| `ModelTruck`, `GoldenClusterTest` | Yes. They follow the new rule for expired removals. |
| `WatcherTest`, `FeedReadBudgetTest`, `CommandsIT`, `DamagedFileTest` | Stricter. |

The author of the change reports that `RestartsTest.wrongClocksDoNotExhaustTheBase` is unedited but proves less, because its log now ends in the range of forced recoveries.

A sixth model checked the last changes.

- `RowGrowthTest` expected at least 300 grown trucks, and rows that are a byte larger reach the limit after 200. It now requires the refusal at the first batch past a quarter of the heap, which is stricter. The reviewer asked for the floor of 200, against an overcount of rows.
- `BackupIT`, `ExportRestoreTest` and `HttpApiTest` are as strict for `--old-export` as they were for the guess that it replaced. Only JSON Lines tests the option end to end.

## After 0.4.0

A model that wrote none of these changes compared each test with its predecessor, and ran the first three against a build with the tested rules removed.

| test | as strict? |
| --- | --- |
| `OldBackupTest.lineWithoutFieldTimesUndoesNoUpdate`, an expected failure before | Narrower in its input, and stricter in its checks. The line now has `must_be_newest`, so the old case, a bare line sent to the API, still undoes the update and has no test. Such a line equals a valid update. `BackupIT.oldExportUndoesAnUpdateOnlyIfItIsStatedToBeNone` shows that `import` sets the field. The test now also compares the row, and fails without the refusal. |
| `OldBackupTest.expiredRemovalHoldsInAClusterThatWasRestoredSince`, an expected failure before | Stricter. It keeps its assertion, uses the real capture, and repeats over three restores. It fails if the capture omits the removals. |
| `NumberedUpdateTest.attemptThatOutlastsATombstoneCreatesNoTruckInAnotherPartition` | Yes, for the property in its name. The old one asserted a limit on the clock that was removed on purpose. The new one expires a real tombstone, and both cases fail if the grant's watermark is ignored. It has no handoff between the first owner and the directory. |
| `UpdateWriterTest.numbersRiseWhenTheClocksStepBackAndGivenTimesStay` | Yes for the two checks of the stamper's test: the order rises, and a given time stays. Its step of the system clock is inert, because only standing queries read that option. A writer that read the system clock directly would pass; today none does. The step of the cluster's clock is effective. The inert step was removed later, and the test renamed to `numbersRiseWhenTheClusterClockStepsBackAndGivenTimesStay`. |

### All changes up to 0.5.0

A model that wrote none of the changes read every change of an existing test, model and simulation between 0.4.0 and 24ccca2e. Except for one run of `SkylineClientTest`, the verdicts come from reading.

| change | as strict? |
| --- | --- |
| `IsolatedGatewayResumeTest.clientsThatLeaveAnIsolatedGatewayResume` | **No.** It passed 8 seeds in 0.4.0, and is now an expected failure over 40. The bug is not new, and the README lists it. But an expected failure ends at the first reset, so it would not notice if every seed had one. Only seeds 7 and 10, chosen because they fail without the fix, still guard the isolation of 4 s. |
| `IsolatedGatewayResumeTest`, the other cases | Yes. The isolation of 3 s keeps its seed and TTL, and also runs without a TTL. |
| `HandoffAvailabilityTest` | Yes. It was eased to two attempts and then restored, and equals that of 0.4.0. |
| `RowGrowthTest.admittedFleetFitsTheLeadersThatRemainAfterAFailure`, an expected failure before | Yes. It has the same formula and limit, and now passes. The new expected failure adds the memory of queries. |
| `SlowZoneTest` | Yes, compared with 0.4.0, in which `queriesAdvanceWhileASuccessorWaitsForItsFirstOwnCut` was an expected failure too. It passed in between. The undo of that fix marked it again, and deleted `divisionWithSlowSnapshotsNeitherDelaysNorResetsQueries`, which had come with the fix. So the README's row on a divided zone has the test of a move only. |
| `ControlRestoreTest` | Yes. Three expected failures now pass, and later nodes must exit. The two cases of drained founders on new machines now also lose the file beside the configuration, which is harder. In the case that keeps that file, "acknowledges nothing" is checked only until the control nodes return, and then it must serve the same fleet. The variant of `gatewayWithAViewFromBeforeControlMoved...` that loses the file is a new expected failure. |
| `SkylineClientTest.leavesASilentGatewayBeforeAnyAttemptTimesOut` | Narrower. Its four concurrent calls of `applyUpdates` became four writers. Overlapping calls now share a request, and the fake gateway returns one result per request. The timeouts are the same, but the shared writer meets no silent gateway in this test. With one result per update in the fake, the original calls pass (one run), so no bug is hidden. They are restored, with that fake. |
| `WrongClockTest` | Yes. One expected failure has a narrower description and the same body. Two more are new cases. No passing test was marked. |
| `NumberedUpdateTest` | Yes. One expected failure has a new description and the same body. The replaced test of a tombstone is judged above, and the steps of the clock are new. |
| `OldBackupTest` | As judged above: `lineWithoutFieldTimesUndoesNoUpdate` has a narrower input. The others are as strict or stricter. |
| `RestartsTest.wrongClocksDoNotExhaustTheBase` | Stricter. It keeps its assertion, for every cursor, and checks the remaining range. |
| `FoundingTest`, `GoldenClusterTest`, `FormatMigrationTest`, `DamagedFileTest`, `BackupOrderTest`, `FleetSimulationTest`, `RelocatingGateway` | Stricter: more cases, releases or checks. The old cases and seed counts stay. |
| `PartitionStateTest`, `ChangeFeedTest`, `FeedRetentionTest`, `PageReadQueueTest`, `FeedIsolationTest`, `GroupProblemsTest`, `EquipmentPrunerTest`, the fakes and simulations | Yes. They follow new signatures, file names and the format version, and their defaults are unchanged. |

No test file was deleted, none is disabled, and the build's test settings are the same. Each of the 29 expected failures accepts only an `AssertionError`.
Every class in the README's known issues has an expected failure for its row, and every expected failure has a row. Three matches are loose:
the divided zone above; the heap that thousands of 0.3.0 clients exhaust, which no expected failure shows; and the reads that fail from a round trip of 1 s, where the test covers only updates.

### Three points from a later review

Another model read 14 of the test files that had lost lines since 0.2.0. It found no eased number, and raised these points.

| point | result |
| --- | --- |
| The clients of `SingleEventScenario` check reachability, so they can leave a gateway earlier than in 0.2.0. | They may also return to it, which [is harder](bugs/weakened-tests.md). Neither form implies the other, so `StrictScenarioTest.boundsHoldForClientsWithoutReachabilityChecks` restores the old one with the same bounds. It passed 8 seeds of each of three faults, and runs 2. |
| `ClusterNode` waits for zones before it is ready, and its calls to itself skip the peer guard. | Both follow the real node. The later readiness shortens the intervals of `freshness`, but `rejoin_freshness` does not depend on it. |
| `GoldenClusterTest` expects `applied: false` for an old removal of a truck of 0.1.0. | Intended. The removal had only dropped the time of an empty equipment, which changes no value. The truck is checked as before. |

## 0.7.0

The reviewer is a model that wrote none of these changes. It compared 02ecdbc1 with ec281c4c by reading, and ran no test class. It ran only the two experiments that are named below.

### Findings at ec281c4c

1. **`import` of an export of 0.1.0, or a CSV export of 0.2.0, can undo a later update.** `BackupIT.oldExportUndoesAnUpdateOnlyIfItIsStatedToBeNone` has no successor. On a real node, a truck had a position a minute ahead and a current price of 9.
   A line of 0.1.0 with the position's time and the price 2 was then imported. 0.6.0 refuses it, exits with 1 and keeps 9. 0.7.0 exits with 0 and stores 2. A user's own update can have the same bytes, but a refusal was possible. The changelog says to use `restore`; no user page names the effect.
2. **`restore --only-missing` returns a truck whose removal 0.5.0 evicted** (read, not run). In the upgraded cluster, 0.6.0 refused such a line by the bound `evicted_removal_ms`, which format 7 no longer uses.
   `OldBackupTest.backupFromBeforeARemovalThatFormatFiveEvictedIsRefused` passed, and has no successor. So "no system can tell" in [the journal](backup-and-restore.md#what-remains) is too strong: the truck could not be identified, but it could be refused. The manual names expired removals, and not evicted ones.
3. **The limits of `--only-missing` have no proof and no test,** and are not in the failure model. The manual says that a removed truck can return. It does not say that an incomplete truck which 0.6.0 deleted, or which a retention freed, gets its replaced values back.
4. **A truncated JSON Lines export of 0.7.0 restores with a note and no error.** 0.6.0 failed on it. This affects backup jobs that skip step 4 of the upgrade.
5. **With one wrong clock and one node down, an update with a current time can get `UNAVAILABLE`.** The data model says so. The changelog and the failure model name only updates without a time.

### Changes after these findings

The reviewer read both commits, and ran neither.

- 028772d8 closes points 2 and 3. The bound is kept and covers a retention too. `ForgottenRemovalTest` replaces the deleted test as strictly. What left no trace is in the failure model, and [its proof](../docs/dev/backup.md#removals-without-a-trace) holds. No test covers the command's list of refused trucks and its exit code.
- f1597b08 describes point 1 in the manual, with a proof in the journal. The behaviour is unchanged, and neither the failure model nor the README lists it.
- Points 4 and 5 remain.

### The 11 rows

| row of 0.6.0 | test now | as strict? |
| --- | --- | --- |
| 1. Founders without disks | `FoundingTest.foundersOnNewMachinesWaitForAFormerMember` | Yes. It passes with the same faults and seeds. Readiness now needs `recover`, and the fleet is checked before that too. |
| 2. An image of a sole node | `FoundingTest.clusterOfOneNodeDoesNotGrow`, `machineImageOfTheOnlyHostWaitsForLaterMembers`, `SingleNodeUpgradeTest` | Yes. The growth is gone. An image of an earlier release serves only after a confirmation. |
| 3. Removals that a backup lacks | `RestoredStateTest.olderBackupRestoresNoRemovedTruckInAClusterThatWasRestoredSince` | For `restore`, which refuses. Not for `--only-missing`: points 2 and 3. |
| 4. A deleted incomplete truck | `TombstoneTest.incompleteTruckKeepsItsValuesAndTheirTimesForYears`, `RestoredStateTest.oldBackupRestoresNoReplacedValueOfAnIncompleteTruck` | Yes, except for rows from before the upgrade or past a retention: point 3. |
| 5. A backup loses to wrong times | `RestoredStateTest.backupFromAfterTheCorrectionOfAClockNeverLosesToWrongTimes` | Yes. The copy of the disks is refused, and a new cluster gets the values. The case of two wrong clocks has no test of a restore, which compares no times. |
| 6. A backup from a clock that was ahead | `RestoredStateTest.backupFromAClockThatWasAheadUndoesAndBlocksNoUpdate` | Yes, in both modes. `import` of a CSV export still merges by times, but that was never a backup. |
| 7. Fewer than three clocks | `ClockAgreementTest.twoClocksThatDisagreeRefuseOnlyTheUpdatesThatNeedThem` | Yes for two clocks. The only clock moved to the failure model, and [its proof](../docs/dev/clocks.md#what-no-system-can-decide) holds. `WrongClockTest` asserts the recovery. |
| 8. A clock that stood still | `ClusterTimeTest.clockThatStandsStillInASuspensionWhileANodeIsDownHasNoEffect` | No wrong time is assigned. The old assertion, that a current time applies, now also accepts `UNAVAILABLE`. The proof is written. |
| 9. Clients of 0.3.0 | `NumberedUpdateTest.attemptWithoutASendTimeNeverApplies`, `FleetClientTest` | Yes. The attempt is refused and takes no memory. |
| 10. Stray quotes | The two cases of `DamagedFileTest` | Yes. They pass unchanged. |
| 11. Foreign cursors and files | `RestartsTest.earlierCursorOfAnotherLogOfTheFirstReleaseIsRefused`, `ClusterLabelsTest` | Yes. A file that was copied in before the upgrade is in the failure model, and [its proof](../docs/dev/unlabelled-files.md) holds. |

### Changed tests

| change | as strict? |
| --- | --- |
| `IsolatedGatewayResumeTest.clientsThatLeaveAnIsolatedGatewayResume` | **No,** it is an expected failure again, and would not notice if every seed had a reset. But the product is no worse: in the new seeds 121 to 420, 0.6.0 has resets in 21 and ec281c4c in 19. A limit on that share would restore the guard. |
| `IsolatedGatewayResumeTest.clientsResumeInAZoneThatTheyHaveLeftWithoutATtl` | Yes. Its seeds and timing changed so that it reaches its open bug again. It was an expected failure before. |
| `ClusterTimeTest` | Yes for wrong times, and **no for availability.** Five passing tests with two clocks that disagree expected an update to apply, and now expect or accept `UNAVAILABLE`. That is the design; see point 5. Their faults, delays and seeds are the same. |
| `ClockAgreementTest` | New in this release. One case now sends a time, because the rule that it asserted was a bug. No test has an update without a time after an election with slow samples. |
| `WrongClockTest`, `OldBackupTest`, `BackupOrderTest`, `RestoredCopyTest`, `ExportRestoreTest`, `BackupIT` | The merge is gone. `RestoreTest`, `RestoredStateTest` and `RestorerTest` replace them, except for points 1, 2 and 4. A newer backup no longer repairs old values in a running cluster, as the manual says. |
| `FoundingTest`, `ControlRestoreTest` | Yes for data. Cases that healed by themselves now call `recover`, which the changelog lists. Two cases lose more files than before. With empty control disks, `runScenario` no longer raises the version above the old one. |
| `DoubleFailureTest` | Yes. Writes must resume 5 s after `recover`, which may take 30 s, instead of 15 s after a restart. The checker now reads the earlier feed as a replica does, and `LossyRecoveryScenario` asserts the refusal that users get. |
| `RestoreTest`, the delay of the racing writer | Stricter. It is new in this release, keeps 30 seeds, and requires both outcomes. |
| `ChangeFeedTest` | A replay may write 40 entries instead of 25, still exactly, because a failed sync requires the rewrite. The test of the deleted directory passes and is stricter. |
| `VectorsIT` | Yes. All times move by one offset and stay in the past. The vectors' own times would expire on arrival, which the changelog lists. |
| `DamagedFileTest`, `TransferFuzzTest` | Yes. Valid cells with line breaks need the option. The fuzz tests now always pass it, so they do not cover the default. |
| `PublicPortGuardTest` | It pipelines 128 requests at a time instead of 1,000, after a listed break. Its limit on open requests is stricter. |
| `NumberedUpdateTest`, `RestartsTest`, `NewAddressTest`, `ReturningNodeTest`, `LossyRecoveryTest`, `LostHandoffTest`, `RestartIT`, `HandoffTest`, `FleetSimulationTest`, `GoldenClusterTest` | Yes. They follow `init`, `recover` and the retention, or have more cases. |

Apart from these rows, no limit, timing, workload or seed of a fault test was found eased.

**Not read:** the server's code, apart from a few lines of `import` and the migration; the sources of the JavaScript and Python clients; `ClusterNode`, `SimulatedFleet`, `FakeFleet`, `ModelTruck`, `HttpApiTest`, `NodeConfigTest`, and most files that lost under 5 lines.
Only the test names or the removed lines were read of `BackupOrderTest`, `RestoredCopyTest`, `ExportRestoreTest`, `SoleMemberFenceTest`, `RestoredFounderTest`, `RestorerTest`, `InitTest`, `RecoverCommandTest`, `SingleNodeUpgradeTest`, `ClusterLabelsTest`, `BackupIT`, `CommandsIT`,
`FormatMigrationTest`, `WorkloadTest`, the access tests and the console's tests. Whether `RecoverCommandTest` covers the four deleted cases of `RejoinGateTest` was not checked.

## The redesign of 0.7.0

The reviewer is a model that wrote none of these changes. It compared f4cf2960 with 361d01ed by reading, and ran no test class.

| change | as strict? |
| --- | --- |
| `AdmissionFreshnessTest`: a burst of five times the capacity | **No.** It passed, and is now an expected failure, with a lag of 2.4 s by its author's measurement. Three times the capacity passes. The README has the limit. |
| `AdmissionFreshnessTest`: an overloaded zone limits no other partition | **No.** The limits are the same, but the other partition's updates now have requests of their own. A request for both waits as a whole. The two tests of partly refused requests went with that feature. |
| `smallLossOfCapacityInOneZoneStaysFresh`, `GrpcApiTest.lagLimitsAHeavyWriterOnly`, `WriterThrottleTest`, `BurstWindowTest`, `CapacityShareTest` | `WriteAdmissionTest` replaces them for busy nodes. **Not** for a zone that lags beside free CPU time: a test now asserts that no writer waits then, and that the lag exceeds 2 s. The README has listed that since this review. |
| `SlowZoneTest`: a zone while a partition has no majority | **No.** It used to move without a reset. Now it stays, and the cut that its queries must reach is one lower. |
| `ZoneScenario` without its check for resets | Not for failures of an only evaluator, as the manual says. For planned changes, `StrictScenarioTest.plannedChangesOfOnlyEvaluatorsResetNoQuery` was added after this review. |
| `clientsThatLeaveAnIsolatedGatewayResume`, `isolationResetsNoQuery` | Yes. They were expected failures over 120 and 100 seeds, and passed on 8 and 6. After this review both have 24, and their author reports that 100 pass. |
| Five faults in `FailoverTargetTest`, and `killAfterAZoneChangeResetsNoQuery` | They were expected failures over 100 seeds, and now pass on 2 and 6. That is stricter than before, but **too few seeds to show that the bugs are gone.** Their author ran 12 seeds of each fault without a miss, but a link loss came within 26 ms of its target. Nobody ran 100. |
| `RecoveryFreshnessTest` | Yes. A limit had grown by 500 ms, and all cases had got 8 cores instead of 2. After this review the limit is the old one, and only the cases with a kill have 8 cores, because their artificial delay blocks a thread. |
| `DoubleFailureTest` | Yes. No update that is sent in the outage may be acknowledged, now also in its first second. |
| `RestoreTest`, the delay of the racing writer | Yes. The range of the delay changed twice, so that both outcomes still occur. |
| `SourceMemoryTest` | Yes. Its share doubled, but of a smaller base: the limit fell from 110 to 92 bytes per truck. |
| `RowGrowthTest`, `SlowNodeFreshnessTest`, and the other cases of `IsolatedGatewayResumeTest` and `SlowZoneTest` | Stricter: expected failures now pass. |
| `FeedRetentionTest`, `ClusterTimeTest` | Yes. One blocks another link, and the other moves a truck, so that each still reaches its situation. |
| `PlantedFaultTest`, `PruningInvariantTest`, `ShadowPromotionTest` | Yes. The planted faults follow the code, and there are more. |
| The tests of planning | They follow the new policy. Leaders take 45 s instead of 20 s to even out, the pool of coordinators may be twice as large, and hot zones are divided on 12 nodes instead of 3. Most cases of zones now have one evaluator. `idleNodeKeepsTheZoneOfALostOneCoreCoordinator` has no replacement. |
| The tests of the zone log, standbys, takeovers, the heap reserve and the compiler throttle | Deleted with their code. `RecoveryFreshnessTest`, `ShadowPromotionTest` and `WatchResumeTest` check what users got from them. |
| `PublicPortGuardTest` | It has not changed since f4cf2960. Its last change only replaced a fake of the tokens. The one before lowered the pipelining depth to the library's new limit, and made the check of open requests exact. |

The checkers and the oracle changed only to accept cuts of different lengths, and to check carriers, tags and filters. The first review wrongly called `AdmissionFreshnessTest` deleted.

**Not read:** the bodies of the deleted classes and of most new ones, the simulation's models of gateways and zones, and the tests of the JavaScript and Python clients.

## The speed work of 0.7.0

The reviewer is a model that wrote none of these changes, except two new cases for the Kafka sink. It compared a12f78ef with a9f2660e by reading, and ran only the connectors' tests.

| change | as strict? |
| --- | --- |
| `ClusterBacklogTest`, replaced by `OverloadDetectorTest` | Yes, for the new rules. **Not** for the zones of filters, which now slow no writer. After this review, that holds only for tags and carriers. |
| `AdmissionFreshnessTest`, `WriteAdmissionTest`, `ZoneAdmissionTest` | Stricter. Two expected failures pass, mixed requests are back, and a zone that lags beside free CPU time is limited. |
| `EvaluatorPlanningTest`: three cases deleted, and nodes of 12 cores | `LoadPlanningTest` replaces them. After this review it also has a hot zone that keeps both evaluators, and settles for 300 s. |
| `LoadPlanningTest`, two cases that were new the same day | **No.** A hot zone's cost fell from 18 to 12 times, and a cold start from 2.2 times the load for 7 s to twice for 5 s. [Its author's entry](placement-by-cpu-time.md) names the first as a limit, and the second as intended. |
| `ZonePlanningTest`, `RolePlanningTest` | They follow the new model, and two cases have more nodes. One now counts only the successors of the hot tile. |
| The samples of a fault run | **Not** above scale 0.2. At the full load, the oracle checks a fifth as many answers. The test suite's runs are smaller. |
| `SimulatedQuery` accepts the removal of a non-member | Slightly weaker, as the API allows: only for a truck within the tolerance below the threshold. |
| `ConnectorsTest`, `PartitionProgressTest` | Yes. A last record with a later timestamp lets the sink commit all others, which is the new rule. |
| `EvaluatorSimulation` | Yes. For a while, half of its seeds kept products. Those now have seeds of their own. |
| `PlantedFaultTest` | Yes. The faults follow the code, and there are more. |
| The tests of restoring a zone's log, and of standbys | Deleted with their code. |
| `WatchTest`, `WatchClient` | Yes. Compact frames replace `?cut=delta`. This client ignores their details, which `FrameParserTest` and both client libraries check. |
| The resume tests of the JavaScript and Python clients, and the console's click on the plot | Yes. They choose their gateway, or measure the plot again, and keep their assertions. |
| `ReplicaPlanningTest`, `FailoverTargetTest`, `CertifiedFleetTest`, `AnswerHistoryTest` | Stricter: more assertions or seeds. |
| The tests of the ledger, the pool, `PeerHealth` and the heap's trimming | Yes. They follow new names and rules. `DetailBudgetTest` and `SteadyReaderTest` keep their byte counts with other records. |

**Not read:** the bodies of most new test classes, and parts of the differences of `RolePlanningTest` and `HeapTrimmerTest`.

## The last changes of 0.7.0

The reviewer is a model that wrote none of these changes, except the two tests below. It compared 2d715ef0 with 078991d7 by reading.

| change | as strict? |
| --- | --- |
| `ConnectorsTest`: closing records 240 s ahead instead of 30, and one committed record instead of two | Yes for losses. **Not** for commits, which the sink now makes later. |
| `PartitionProgressTest` | Stricter, with two model tests and the sequences that lost a record. |
| `LoadPlanningTest`: a severe start lasts 6 s instead of 4 before evaluators are shed | **No.** It follows the new policy, which waits for 3 s of late cuts. |
| `RolePlanningTest` | Yes. A range became the exact sizes of the new pools. |
| `EngineBenchmarkTest` | It lost the call of the deleted warm followers. |
| `BlockStoreTest`, `ZoneProgressTest`, and the selection of ports | Yes. They have more cases, or follow a constructor. |

No expected failure was added or removed.

### The deleted tests of backups, clocks and founding

This time the bodies at 02ecdbc1 were read. A promise of the deleted merge of backups needs no test.

| old test | promises that still hold | tested by |
| --- | --- | --- |
| `OldBackupTest` | No older backup undoes a removal, or the value of an incomplete truck. | `RestoredStateTest`, `ForgottenRemovalTest` |
| | An expired removal of an earlier release survives restores, and lets partial updates create the truck. An expired position expires no other. | **Nothing.** Now the new `OldBackupTest`. |
| `BackupOrderTest`, `RestoredCopyTest` | Backups of random histories, also with wrong clocks, change nothing in their cluster. A restored cluster treats late updates as its source does. | Only fixed cases, and export lines in `UpdateOrderTest`. Now the new `OldBackupTest`. |
| `ExportRestoreTest`, `BackupIT` | Exports of every release restore, truncated files are refused, CSV keeps cleared equipment, and files are synced. | `RestorerTest`, `BackupIT`, `CsvExportTest`. The refusal of an old export by `import` is gone, as point 1 above says. |
| `WrongClockTest` | Wrong times block no later update, also after a restore. | `WrongClockTest`, `RestoredStateTest` |
| `FoundingTest` | Empty founders and old images create and acknowledge nothing. | `FoundingTest`, `InitTest` |
| `RestoredFounderTest` | A directory from before a growth exits when a member reaches it. | `SingleNodeUpgradeTest` |
| | Its diverged updates stay readable under another `cluster_name`. | **Nothing.** Now `SingleNodeUpgradeTest`. |

Four planted faults at once made 7 of the new `OldBackupTest`'s 9 cases fail. The case of an expired removal beside an existing truck, the case without a wrong clock, and the new step of `SingleNodeUpgradeTest` were not seen to fail.
