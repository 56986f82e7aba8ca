package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createPosition;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createTruck;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createUpdate;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.listStates;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.recordBackup;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restored cluster knows of its trucks, and that no backup undoes an update. */
final class RestoredStateTest {
    private static final int TTL_SECONDS = 300;

    @Test
    void positionAgeCarriesOverPlusTheTimeSinceTheBackup() {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(createTruck("silent"));
            source.simulation.runFor(Duration.ofMinutes(2));
            source.requireApplied(createTruck("recent"));
            source.simulation.runFor(Duration.ofMinutes(1));
        });
        SeedRunner.runSeed(2, simulation -> {
            var target = new ScriptedCluster(simulation, policy -> policy.setPositionTtlSeconds(TTL_SECONDS));
            target.shiftClocks(Duration.ofMillis(backup.getSummary().getTakenAtMs() + 150_000 - target.getTimeMs()));
            target.restoreBackup(backup);

            assertThat(isExpired(target, "silent")).isTrue();
            simulation.runFor(Duration.ofSeconds(75));
            assertThat(isExpired(target, "recent")).isFalse();
            simulation.runFor(Duration.ofSeconds(15 + TTL_SECONDS / 10));
            assertThat(isExpired(target, "recent")).isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 0, true", "false, 120, false", "true, 0, true", "true, 120, false"})
    void holdCountsTheTimeSinceTheBackup(boolean isRemoved, int delaySeconds, boolean isStillHeld) {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(createTruck("T"));
            holdTruck(source);
            source.requireApplied(isRemoved ? createRemoval("T") : createPosition("T"));
        });
        runScenario(target -> {
            target.shiftClocks(Duration.ofSeconds(delaySeconds));
            target.restoreBackup(backup);
            target.requireApplied(createTruck("T"));
            target.simulation.runFor(Duration.ofSeconds(5));

            assertThat(target.getTruck("T").getTruck().getHeld()).isEqualTo(isStillHeld);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "incomplete", "complete"})
    void onlyMissingRevivesNoReleasedHold(String rowKind) {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(createTruck("T"));
            holdTruck(source);
        });
        runScenario(target -> {
            if (!rowKind.equals("absent")) {
                target.requireApplied(rowKind.equals("complete") ? createTruck("T") : createPosition("T"));
            }
            releaseHold(target);
            target.restoreMissing(backup);

            assertThat(target.getTruck("T").getTruck().getHeld()).isFalse();
        });
    }

    /** After an hour, only a lost field shows that the hold was lost, and not released. */
    @ParameterizedTest
    @CsvSource({"'', 0, true", "'', 90, false", "acme, 90, true"})
    void onlyMissingReturnsTheHoldAndTheCarrierOfARecreatedTruck(String carrierId, int delayMinutes, boolean isHeld) {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(
                    carrierId.isEmpty() ? createTruck("T") : createTruck("T").setCarrierId(carrierId));
            HoldRequest hold =
                    HoldRequest.newBuilder().setTruckId("T").setHoldId("H").build();
            source.awaitResult(source.getFleet().holdTruck(hold, Caller.ANONYMOUS));
        });
        runScenario(target -> {
            target.shiftClocks(Duration.ofMinutes(delayMinutes));
            target.requireApplied(createTruck("T").setPricePerMile(7));
            target.restoreMissing(backup);

            assertThat(target.getTruck("T").getTruck())
                    .extracting(Truck::getPricePerMile, Truck::getCarrierId, Truck::getHeld)
                    .containsExactly(7.0, carrierId, isHeld);
        });
    }

    @ParameterizedTest
    @CsvSource({"30, false, FAILED_PRECONDITION", "90, false, OK", "30, true, FAILED_PRECONDITION"})
    void endedHoldIdIsRefusedForTheRestOfItsHour(int delayMinutes, boolean hasTruck, Status.Code expectedCode) {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(createTruck("T"));
            holdTruck(source);
            releaseHold(source);
        });
        SeedRunner.runSeed(2, simulation -> {
            var target = new ScriptedCluster(simulation, policy -> policy.setPositionTtlSeconds(10_000));
            target.shiftClocks(Duration.ofMinutes(delayMinutes));
            if (hasTruck) {
                target.requireApplied(createTruck("T"));
                target.restoreMissing(backup);
            } else {
                target.restoreBackup(backup);
            }

            HoldRequest hold =
                    HoldRequest.newBuilder().setTruckId("T").setHoldId("H").build();
            assertThat(target.awaitStatus(target.getFleet().holdTruck(hold, Caller.ANONYMOUS))
                            .getCode())
                    .isEqualTo(expectedCode);
        });
    }

    /** The tracker's clock is a minute ahead, so an export with one time per truck dates the old price after the new one. */
    @Test
    void updateThatMustBeNewestUndoesNoLaterValue() {
        runScenario(target -> {
            long aheadMs = target.getTimeMs() + 60_000;
            Update.Builder line = createTruck("T").setObservedAtMs(aheadMs).setMustBeNewest(true);
            target.requireApplied(
                    createTruck("T").setObservedAtMs(target.getTimeMs() - 1),
                    createPosition("T").setObservedAtMs(aheadMs),
                    createUpdate("T").setPricePerMile(9).setObservedAtMs(target.getTimeMs()));

            assertThat(target.applyUpdate(line).getError().getMessage()).contains("must_be_newest");
            assertThat(target.getTruck("T").getTruck().getPricePerMile()).isEqualTo(9);
            target.requireApplied(line.setObservedAtMs(aheadMs + 1));
            assertThat(target.applyUpdate(line).hasError())
                    .as("a repetition fails")
                    .isFalse();
        });
    }

    /** One node is down, and the clock of another is two days behind. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void backupWithoutAConfirmedClockEndsNoHoldAndExpiresNoPosition(int wrongNodeId) {
        BackupPage backup = recordBackup(source -> {
            source.requireApplied(createTruck("T"));
            holdTruck(source);
            source.cluster.machines.getLast().stop(false);
            source.cluster.getNode(wrongNodeId).process.shiftWallClock(Duration.ofDays(-2));
            source.simulation.runFor(Duration.ofSeconds(15));
        });
        // The time of such a backup is a lower bound, which is early by any amount after a suspension or a restart.
        BackupPage.Builder earlyBackup = backup.toBuilder();
        earlyBackup
                .getSummaryBuilder()
                .setTakenAtMs(
                        backup.getSummary().getTakenAtMs() - Duration.ofDays(2).toMillis());
        runScenario(target -> {
            target.restoreBackup(earlyBackup.build());
            target.simulation.runFor(Duration.ofSeconds(5));

            assertThat(target.getTruck("T").getTruck()).matches(truck -> truck.getHeld() && !truck.getExpired());
        });
    }

    @Test
    void positionOfAnExportIsAsOldAsItsTime() {
        runScenario(target -> {
            long monthAgoMs = target.getTimeMs() - Duration.ofDays(30).toMillis();
            target.restoreBackup(createExport(
                    createTruck("silent").setObservedAtMs(monthAgoMs),
                    createTruck("recent").setObservedAtMs(target.getTimeMs()),
                    createTruck("reset").setObservedAtMs(7)));

            assertThat(List.of("silent", "recent", "reset"))
                    .filteredOn(truckId -> isExpired(target, truckId))
                    .containsExactly("silent", "reset");
        });
    }

    /** The first cluster may have applied any number of updates after the backup. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noVersionOfTheFirstClusterIsUsedAgain(boolean onlyMissing) {
        BackupPage backup = recordBackup(source -> source.requireApplied(
                createTruck("T"), createPosition("T"), createTruck("removed"), createRemoval("removed")));
        runScenario(target -> {
            long startMs = target.getTimeMs();
            if (onlyMissing) {
                target.restoreMissing(backup);
            } else {
                target.restoreBackup(backup);
                assertThat(target.getTruck("T").getVersion()).isEqualTo(2);
            }
            target.requireApplied(createPosition("T"), createTruck("removed"));

            assertThat(target.takeBackup().getRowsList())
                    .hasSize(2)
                    .allMatch(row -> row.getVersion() >= 1_000 * startMs);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "export", "only-missing"})
    void retryFromBeforeTheBackupDoesNotApplyAgain(String kind) {
        UpdateRequest.Builder attempt = UpdateRequest.newBuilder().setWriterId(7);
        BackupPage backup = recordBackup(source -> {
            // A client's clock may be ahead. An export does not record that.
            long sentAtMs = source.getTimeMs() + (kind.equals("export") ? 0 : 3_600_000);
            attempt.addUpdates(createTruck("T").setUpdateNumber(0).setFirstSentAtMs(sentAtMs));
            assertThat(source.applyRequest(attempt).getApplied()).isTrue();
            source.requireApplied(createUpdate("T").setPricePerMile(9));
        });
        runScenario(target -> {
            target.shiftClocks(Duration.ofMinutes(1));
            switch (kind) {
                case "backup" -> target.restoreBackup(backup);
                case "export" -> target.restoreBackup(createExport(backup.getRows(0).getUpdate().toBuilder()));
                default -> target.restoreMissing(backup);
            }

            var refusal = target.applyRequest(attempt);
            assertThat(refusal.getError().getCode()).isEqualTo("UNKNOWN");
            assertThat(target.getTruck("T").getTruck().getPricePerMile()).isEqualTo(9);
            attempt.getUpdatesBuilder(0).setUpdateNumber(1).setFirstSentAtMs(refusal.getClusterTimeMs());
            assertThat(target.applyRequest(attempt).getApplied()).isTrue();
        });
    }

    @Test
    void onlyMissingAddsRowsAndMissingFieldsAndReplacesNothing() {
        BackupPage backup = recordBackup(source -> {
            for (String truckId : List.of("lost", "live", "incomplete", "removed", "moved-after-removal")) {
                source.requireApplied(createTruck(truckId).setEquipment("van").setObservedAtMs(900));
            }
            source.requireApplied(createRemoval("lost-removal").setObservedAtMs(900));
            source.requireApplied(createTruck("removed-in-backup"), createRemoval("removed-in-backup"));
            source.requireApplied(createUpdate("removed-in-backup")
                    .setPricePerMile(1)
                    .setRating(1)
                    .setHoursLeft(1));
        });
        runScenario(target -> {
            target.requireApplied(
                    createTruck("live").setPricePerMile(7).setObservedAtMs(5),
                    createUpdate("incomplete").setPricePerMile(7).setObservedAtMs(5),
                    createRemoval("removed").setObservedAtMs(5),
                    createRemoval("moved-after-removal").setObservedAtMs(5),
                    createPosition("moved-after-removal").setObservedAtMs(6),
                    createPosition("removed-in-backup"));
            List<TruckRow> untouchedRows = listStates(target.takeBackup()).stream()
                    .filter(row -> !List.of("live", "incomplete", "removed-in-backup")
                            .contains(row.getUpdate().getTruckId()))
                    .toList();

            target.restoreMissing(backup);

            List<TruckRow> rows = listStates(target.takeBackup());
            assertThat(rows).containsAll(untouchedRows).hasSize(backup.getRowsCount());
            for (String truckId : List.of("live", "incomplete")) {
                assertThat(target.getTruck(truckId).getTruck())
                        .extracting(Truck::getPricePerMile, Truck::getRating, Truck::getEquipment)
                        .containsExactly(7.0, 4.0, "van");
            }
            assertThat(target.getReadCode("removed-in-backup")).isEqualTo(Status.Code.NOT_FOUND);
            assertThat(target.getTruck("lost").getTruck().getEquipment()).isEqualTo("van");
            assertThat(target.applyUpdate(createTruck("lost-removal").setObservedAtMs(899))
                            .getApplied())
                    .isFalse();
            target.restoreMissing(backup);
            assertThat(listStates(target.takeBackup())).isEqualTo(rows);
        });
    }

    /** The position is newer than all of the backup, or has a time that a wrong clock has put below it. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 850})
    void positionThatArrivesBeforeOnlyMissingDropsNoRemovalAndNoFullUpdate(long positionMs) {
        BackupPage backup = recordBackup(source -> source.requireApplied(
                createTruck("full").setObservedAtMs(900),
                createRemoval("removed").setObservedAtMs(900)));
        runScenario(target -> {
            for (String truckId : List.of("full", "removed")) {
                Update.Builder position = createPosition(truckId).setObservedAtMs(positionMs);
                position.getFixesBuilder(0).setLat(45);
                target.requireApplied(position);
            }

            target.restoreMissing(backup);

            target.applyUpdate(createRemoval("full").setObservedAtMs(800));
            assertThat(target.getTruck("full").getTruck().getFixes(0).getLat()).isEqualTo(45);
            target.applyUpdate(createTruck("removed").setObservedAtMs(800));
            target.requireApplied(
                    createUpdate("removed").setPricePerMile(1).setRating(1).setHoursLeft(1));
            assertThat(target.getReadCode("removed")).isEqualTo(Status.Code.NOT_FOUND);
            target.requireApplied(createTruck("removed"));
            assertThat(target.getReadCode("removed")).isEqualTo(Status.Code.OK);
        });
    }

    @Test
    void oldBackupRestoresNoReplacedValueOfAnIncompleteTruck() {
        runScenario(target -> {
            target.requireApplied(createUpdate("T").setPricePerMile(2));
            BackupPage backup = target.takeBackup();
            target.requireApplied(createUpdate("T").setPricePerMile(3));

            target.assertRefused(backup, "0 trucks and 1 removed or incomplete");
            target.restoreMissing(backup);
            target.requireApplied(createPosition("T").setRating(4).setHoursLeft(8));
            assertThat(target.getTruck("T").getTruck().getPricePerMile()).isEqualTo(3);
        });
    }

    /** Some exports of earlier releases lack removals. */
    @Test
    void olderBackupRestoresNoRemovedTruckInAClusterThatWasRestoredSince() {
        runScenario(target -> {
            target.restoreBackup(createExport(createTruck("kept").setObservedAtMs(5)));

            target.assertRefused(
                    createExport(
                            createTruck("kept").setObservedAtMs(5),
                            createTruck("removed").setObservedAtMs(5)),
                    "1 trucks and 0 removed or incomplete");
            assertThat(target.getReadCode("removed")).isEqualTo(Status.Code.NOT_FOUND);
        });
    }

    /** A cluster with the wrong times, as from a copy of the disks, is refused, and a new one gets the corrected ones. */
    @Test
    void backupFromAfterTheCorrectionOfAClockNeverLosesToWrongTimes() {
        BackupPage backup = recordBackup(source -> {
            assignWrongTime(source, Duration.ofMinutes(2));
            source.requireApplied(createUpdate("T").setPricePerMile(7).setObservedAtMs(source.getTimeMs()));
        });
        runScenario(copy -> {
            assignWrongTime(copy, Duration.ofMinutes(2));
            copy.shiftClocks(Duration.ofHours(1));
            copy.assertRefused(backup, "1 trucks");
        });
        runScenario(target -> {
            target.restoreBackup(backup);
            assertThat(target.getTruck("T").getTruck().getPricePerMile()).isEqualTo(7);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 86_400})
    void backupFromAClockThatWasAheadUndoesAndBlocksNoUpdate(int leadSeconds) {
        BackupPage backup = recordBackup(source -> assignWrongTime(source, Duration.ofSeconds(leadSeconds)));
        runScenario(target -> {
            target.requireApplied(createUpdate("T").setPricePerMile(7).setObservedAtMs(target.getTimeMs()));
            target.assertRefused(backup, "--only-missing");
            target.restoreMissing(backup);
            assertThat(target.getTruck("T").getTruck().getPricePerMile()).isEqualTo(7);

            target.simulation.runFor(Duration.ofSeconds(5));
            target.requireApplied(createUpdate("T").setRating(1).setObservedAtMs(target.getTimeMs()));
        });
        runScenario(target -> {
            target.restoreBackup(backup);
            target.simulation.runFor(Duration.ofSeconds(5));
            target.requireApplied(createUpdate("T").setRating(1).setObservedAtMs(target.getTimeMs()));
        });
    }

    @Test
    void timeOfATrackerThatWasAheadStillSupersedesAfterARestore() {
        BackupPage backup = recordBackup(
                source -> source.requireApplied(createTruck("T").setObservedAtMs(source.getTimeMs() + 120_000)));
        runScenario(target -> {
            target.restoreBackup(backup);
            target.simulation.runFor(Duration.ofSeconds(5));

            assertThat(target.applyUpdate(createUpdate("T").setRating(1).setObservedAtMs(target.getTimeMs())))
                    .matches(result -> !result.getApplied() && !result.hasError());
        });
    }

    @Test
    void updateWithFieldTimesMayNotBeFarAheadOfTheClock() {
        runScenario(target -> assertThat(target.applyUpdate(createTruck("T")
                                .setObservedAtMs(5)
                                .setFieldTimesMs(FieldTimes.newBuilder().setRating(target.getTimeMs() + 400_000)))
                        .getError()
                        .getCode())
                .isEqualTo("INVALID_ARGUMENT"));
    }

    /** Creates truck T while all clocks are ahead by {@code lead}, and then corrects them. */
    private static void assignWrongTime(ScriptedCluster cluster, Duration lead) {
        cluster.shiftClocks(lead);
        cluster.requireApplied(createTruck("T"));
        cluster.shiftClocks(lead.negated());
    }

    /** Holds truck T for a minute. */
    private static void holdTruck(ScriptedCluster cluster) {
        HoldRequest hold = HoldRequest.newBuilder()
                .setTruckId("T")
                .setHoldId("H")
                .setTtlSeconds(60)
                .build();
        cluster.awaitResult(cluster.getFleet().holdTruck(hold, Caller.ANONYMOUS));
    }

    private static void releaseHold(ScriptedCluster cluster) {
        ReleaseRequest release =
                ReleaseRequest.newBuilder().setTruckId("T").setHoldId("H").build();
        cluster.awaitResult(cluster.getFleet().releaseHold(release, Caller.ANONYMOUS));
    }

    private static boolean isExpired(ScriptedCluster cluster, String truckId) {
        return cluster.getTruck(truckId).getTruck().getExpired();
    }

    private static Update.Builder createRemoval(String truckId) {
        return createUpdate(truckId).setRemove(true);
    }

    private static BackupPage createExport(Update.Builder... trucks) {
        BackupPage.Builder export =
                BackupPage.newBuilder().setSummary(BackupSummary.newBuilder().setRowCount(trucks.length));
        for (Update.Builder truck : trucks) {
            export.addRows(TruckRow.newBuilder().setUpdate(truck.mergeFieldTimesMs(FieldTimes.getDefaultInstance())));
        }
        return export.build();
    }
}
