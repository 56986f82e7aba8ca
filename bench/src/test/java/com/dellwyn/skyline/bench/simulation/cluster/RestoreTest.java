package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createPosition;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createTruck;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createUpdate;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.listRequests;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.listStates;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.recordBackup;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The protocol of a restore: all rows or no service, whatever fails or runs beside it. */
final class RestoreTest {
    private static final int TRUCK_COUNT = 200;

    private static BackupPage backup = BackupPage.getDefaultInstance();

    @BeforeAll
    static void recordFleet() {
        backup = recordBackup(source -> {
            Random random = new Random(1);
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            for (int index = 0; index < 5 * TRUCK_COUNT; index++) {
                request.addUpdates(drawUpdate(random, source.getTimeMs()));
            }
            source.awaitResult(source.getFleet().applyUpdates(request.build()));
        });
        assertThat(backup.getSummary().getTruckCount()).isBetween(TRUCK_COUNT / 4L, TRUCK_COUNT * 3 / 4L);
    }

    @Test
    void restoreIsRepeatedThroughCrashesUntilEveryRowIsBack() {
        assertThat(SeedRunner.findViolations(20, simulation -> {
                    ScriptedCluster target = new ScriptedCluster(simulation);
                    List<RestoreRequest> requests = listRequests(backup, false);
                    for (int crashCount = 0; crashCount < 4; crashCount++) {
                        int lastIndex = simulation.drawElement(
                                List.of(0, simulation.getRandom().nextInt(requests.size()), requests.size() - 1));
                        crashDuringRequest(target, requests, lastIndex);
                        assertServesNothingOrAll(target);
                    }
                    Status status = target.sendRequests(requests);

                    assertThat(status.isOk() || isAlreadyRestored(status))
                            .as("%s", status)
                            .isTrue();
                    assertThat(listStates(target.takeBackup())).isEqualTo(listStates(backup));
                    target.requireApplied(createTruck("new"));
                }))
                .isEmpty();
    }

    @Test
    void clusterServesNothingElseAndStaysReadyUntilTheCountMatches() {
        runScenario(target -> {
            List<RestoreRequest> requests = listRequests(backup, false);
            assertThat(target.sendRequests(requests.subList(0, requests.size() - 2)))
                    .isEqualTo(Status.OK);
            target.cluster.machines.forEach(machine -> machine.stop(true));
            target.cluster.machines.forEach(SimulatedMachine::start);
            target.simulation.requireWithin(Duration.ofSeconds(30), "not ready", target.cluster::findPendingWork);

            assertThat(target.sendRequests(List.of(requests.getLast())).getDescription())
                    .contains("but the backup has " + backup.getRowsCount());
            Fleet fleet = target.getFleet();
            assertThat(Stream.of(
                            fleet.getTruck("T0"),
                            fleet.getTruck("unknown"),
                            fleet.confirmSequences(),
                            fleet.openExport(),
                            fleet.openBackup(),
                            fleet.readChanges(ChangePageRequest.getDefaultInstance(), new Fleet.Poll() {}),
                            fleet.getChanges(ChangesRequest.getDefaultInstance())))
                    .extracting(target::awaitStatus)
                    .allMatch(status -> status.getCode() == Status.Code.UNAVAILABLE
                            && status.toString().contains("restore"));
            for (String truckId : List.of("T0", "unknown")) {
                assertThat(target.applyUpdate(createTruck(truckId)).getError().getCode())
                        .isEqualTo("UNAVAILABLE");
            }
            BackupPage otherBackup = backup.toBuilder().removeRows(0).build();
            assertThat(target.sendRequests(listRequests(otherBackup, false)).getDescription())
                    .contains("an unfinished restore of another file");
            assertThat(target.sendRequests(listRequests(backup, true)).getDescription())
                    .contains("an unfinished restore");

            target.restoreBackup(backup);
            assertThat(listStates(target.takeBackup())).isEqualTo(listStates(backup));
        });
    }

    @Test
    void writerThatRacesTheLockEitherIsRefusedOrPreventsTheRestore() {
        Set<Status.Code> restoreCodes = EnumSet.noneOf(Status.Code.class);
        assertThat(SeedRunner.findViolations(30, simulation -> {
                    ScriptedCluster target = new ScriptedCluster(simulation);
                    List<RestoreRequest> requests = listRequests(backup, false);
                    CompletableFuture<Void> start = new CompletableFuture<>();
                    var begin = start.thenCompose(
                            _ -> target.cluster.getNode(2).getFleet().restoreFleet(requests.getFirst()));
                    simulation.schedule(simulation.getRandom().nextLong(150_000_000), () -> start.complete(null));
                    simulation.runFor(Duration.ofMillis(30));
                    boolean isApplied = target.applyUpdate(createTruck("live")).getApplied();
                    Status.Code code = target.awaitStatus(begin).getCode();
                    restoreCodes.add(code);

                    assertThat(code).isEqualTo(isApplied ? Status.Code.FAILED_PRECONDITION : Status.Code.OK);
                    if (isApplied) {
                        assertThat(target.takeBackup().getRowsCount()).isOne();
                    } else {
                        target.restoreBackup(backup);
                        assertThat(listStates(target.takeBackup())).isEqualTo(listStates(backup));
                    }
                }))
                .isEmpty();
        assertThat(restoreCodes).hasSize(2);
    }

    @Test
    void delayedRequestOfAFinishedRestoreChangesNothing() {
        SeedRunner.runSeed(2, simulation -> {
            ScriptedCluster target = new ScriptedCluster(simulation, policy -> policy.setTombstoneRetentionSeconds(1));
            BackupPage truck =
                    backup.toBuilder().clearRows().addRows(backup.getRows(0)).build();
            truck = truck.toBuilder()
                    .setSummary(truck.getSummary().toBuilder().setRowCount(1))
                    .build();
            target.restoreBackup(truck);
            target.requireApplied(
                    createUpdate(truck.getRows(0).getUpdate().getTruckId()).setRemove(true));
            simulation.runFor(Duration.ofMinutes(6));
            assertThat(target.takeBackup().getRowsList()).isEmpty();

            assertThat(target.awaitResult(target.getFleet()
                            .restoreFleet(listRequests(truck, false).get(1))))
                    .matches(response -> response.getFinished() && response.getChangedRowCount() == 0);
            assertThat(target.takeBackup().getRowsList()).isEmpty();
        });
    }

    @Test
    void retentionFreesNoRowBeforeTheCountIsCompared() {
        SeedRunner.runSeed(2, simulation -> {
            ScriptedCluster target = new ScriptedCluster(simulation, policy -> policy.setTombstoneRetentionSeconds(1));
            List<RestoreRequest> requests = listRequests(backup, false);
            assertThat(target.sendRequests(requests.subList(0, requests.size() - 1)))
                    .isEqualTo(Status.OK);
            simulation.runFor(Duration.ofMinutes(6));

            assertThat(target.sendRequests(List.of(requests.getLast()))).isEqualTo(Status.OK);
        });
    }

    @Test
    void olderBackupReturnsNoFreedTruckAlsoInAClusterThatWasRestoredSince() {
        Update.Builder truck =
                Update.newBuilder().setPricePerMile(2).setRating(4).setHoursLeft(8);
        truck.addFixesBuilder().setLat(40).setLon(-90);
        BackupPage older = ScriptedCluster.recordBackup(source -> source.requireApplied(
                truck.clone().setTruckId("removed").setObservedAtMs(5),
                truck.clone().setTruckId("lost").setObservedAtMs(20)));
        List<BackupPage> newer = new ArrayList<>();
        SeedRunner.runSeed(3, simulation -> {
            ScriptedCluster source = new ScriptedCluster(simulation, policy -> policy.setTombstoneRetentionSeconds(1));
            source.requireApplied(
                    Update.newBuilder().setTruckId("removed").setRemove(true).setObservedAtMs(10));
            simulation.runFor(Duration.ofSeconds(10));
            newer.add(source.takeBackup());
        });
        assertThat(newer.getFirst().getRowsList()).isEmpty();

        ScriptedCluster.runScenario(target -> {
            target.restoreBackup(newer.getFirst());
            target.restoreMissing(older);

            assertThat(target.getReadCode("removed")).isEqualTo(Status.Code.NOT_FOUND);
            assertThat(target.getReadCode("lost")).isEqualTo(Status.Code.OK);
        });
    }

    @Test
    void secondRestoreOfTheSameFileIsRefused() {
        runScenario(target -> {
            target.restoreBackup(backup);
            target.requireApplied(createPosition("T0"));

            target.assertRefused(backup, "already been restored");
        });
    }

    /** Sends the requests before {@code lastIndex}, and cuts the power of a node, which may be the gateway, during that one. */
    private static void crashDuringRequest(ScriptedCluster target, List<RestoreRequest> requests, int lastIndex) {
        Simulation simulation = target.simulation;
        if (!target.sendRequests(requests.subList(0, lastIndex)).isOk()) {
            return;
        }
        CompletableFuture<?> response = target.getFleet().restoreFleet(requests.get(lastIndex));
        simulation.runFor(simulation.drawDuration(0.1, 20));
        SimulatedMachine machine = simulation.drawElement(target.cluster.machines);
        machine.stop(true);
        simulation.runUntil(response::isDone, Duration.ofSeconds(5));
        machine.start();
        simulation.requireWithin(Duration.ofSeconds(60), "not ready", target.cluster::findPendingWork);
        target.gatewayId = simulation.drawElement(List.of(1, 2, 3));
    }

    private static void assertServesNothingOrAll(ScriptedCluster target) {
        var pages = target.getFleet().openBackup();
        if (target.awaitStatus(pages).isOk()) {
            pages.join().close();
            assertThat(listStates(target.takeBackup())).isIn(List.of(), listStates(backup));
        }
    }

    private static boolean isAlreadyRestored(Status status) {
        return status.toString().contains("already been restored");
    }

    private static Update.Builder drawUpdate(Random random, long nowMs) {
        Update.Builder update = createUpdate("T" + random.nextInt(TRUCK_COUNT));
        Fix.Builder fix = Fix.newBuilder().setLat(random.nextDouble(30, 48)).setLon(random.nextDouble(-120, -75));
        if (random.nextBoolean()) {
            update.setObservedAtMs(nowMs - random.nextInt(10));
        }
        return switch (random.nextInt(7)) {
            case 0 -> update.setRemove(true);
            case 1 -> update.addFixes(fix).addFixes(fix.setWeight(random.nextDouble(1, 9)));
            case 2 -> update.setPricePerMile(random.nextInt(9)).setRating(random.nextInt(5));
            case 3 -> update.setHoursLeft(random.nextInt(9)).setAvailable(random.nextBoolean());
            case 4 -> update.setEquipment(random.nextBoolean() ? "reefer" : "");
            default -> update.addFixes(fix).setPricePerMile(2).setRating(4).setHoursLeft(8);
        };
    }
}
