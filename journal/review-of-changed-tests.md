# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read the difference of every existing test, model, oracle and simulation from fad6b65 to 15b95e3c.
It found no eased limit, timing, workload or seed, and no deleted or disabled test class. The golden data of 0.1.0 is unchanged.
It did not review new test files, and nobody has reviewed [its own changes](k26-weakened-tests.md).

One new test was changed afterwards. `AnonymousBudgetTest` now exhausts the delay budget before it expects an eviction, because [the eviction at once was a bug](connection-burst.md).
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
- A tester's script of a rollback to one node also deletes the peers file, which [is a step of that procedure](rollback-to-one-node-waits.md).
- The script of the moved partition expected writes without forcing. It now requires none without forcing and writes with it, which is the new rule.

## After 0.3.0

Five models that wrote none of the changes read the tests of the fixes that they tested.

| change | as strict? |
| --- | --- |
| `IsolatedGatewayResumeTest.isolatedGatewayReturnsToTheOwnersThatHaveItsCuts` | No. This new test's isolation was shortened from 4 s to 3 s after it failed. The 4 s case [was kept as an expected failure](k20-resets-after-partitions.md). |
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
| `UpdateWriterTest.numbersRiseWhenTheClocksStepBackAndGivenTimesStay` | Yes for the two checks of the stamper's test: the order rises, and a given time stays. Its step of the system clock is inert, because only standing queries read that option. A writer that read the system clock directly would pass; today none does. The step of the cluster's clock is effective. |
