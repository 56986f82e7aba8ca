package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.Lists;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A simulated cluster, by default of three nodes, with the calls of one client. Each call runs the simulation until it ends. */
final class ScriptedCluster {
    private static final int PAGE_ROW_COUNT = 20;

    final Simulation simulation;
    final SimulatedCluster cluster;
    int gatewayId = 1;

    ScriptedCluster(Simulation simulation, Consumer<ControlPolicy.Builder> policy) {
        this(simulation, 3, policy);
    }

    ScriptedCluster(Simulation simulation, int nodeCount, Consumer<ControlPolicy.Builder> policy) {
        this.simulation = simulation;
        cluster = new SimulatedCluster(
                simulation, new ClusterSettings(nodeCount, 4, 600, 32, 2, 0, Duration.ofMillis(1)));
        cluster.editSettings(settings -> policy.accept(settings.getPolicyBuilder()));
        cluster.start();
    }

    ScriptedCluster(Simulation simulation) {
        this(simulation, _ -> {});
    }

    static void runScenario(Consumer<ScriptedCluster> scenario) {
        SeedRunner.runSeed(2, simulation -> scenario.accept(new ScriptedCluster(simulation)));
    }

    /** Returns the backup of another cluster after {@code scenario}. */
    static BackupPage recordBackup(Consumer<ScriptedCluster> scenario) {
        AtomicReference<BackupPage> backup = new AtomicReference<>();
        SeedRunner.runSeed(1, simulation -> {
            ScriptedCluster source = new ScriptedCluster(simulation);
            scenario.accept(source);
            backup.set(source.takeBackup());
        });
        return backup.get();
    }

    static Update.Builder createUpdate(String truckId) {
        return Update.newBuilder().setTruckId(truckId);
    }

    static Update.Builder createPosition(String truckId) {
        return createUpdate(truckId).addFixes(Fix.newBuilder().setLat(39).setLon(-93));
    }

    static Update.Builder createTruck(String truckId) {
        return createPosition(truckId).setPricePerMile(2).setRating(4).setHoursLeft(8);
    }

    /** Returns the requests of the command {@code restore}, in their order. */
    static List<RestoreRequest> listRequests(BackupPage backup, boolean onlyMissing) {
        RestoreRequest.Builder common = RestoreRequest.newBuilder()
                .setRestoreId(Integer.toString(backup.toByteString().hashCode()))
                .setSummary(backup.getSummary())
                .setOnlyMissing(onlyMissing);
        List<RestoreRequest> requests = new ArrayList<>();
        requests.add(common.setBegin(RestoreRequest.Begin.getDefaultInstance()).build());
        for (List<TruckRow> rows : Lists.partition(backup.getRowsList(), PAGE_ROW_COUNT)) {
            requests.add(common.setRows(RestoreRequest.Rows.newBuilder().addAllRows(rows))
                    .build());
        }
        requests.add(
                common.setFinish(RestoreRequest.Finish.getDefaultInstance()).build());
        return requests;
    }

    /** Returns the rows without their position ages, which grow. */
    static List<TruckRow> listStates(BackupPage backup) {
        return backup.getRowsList().stream()
                .map(row -> row.toBuilder().clearPositionAgeMs().build())
                .toList();
    }

    Fleet getFleet() {
        return cluster.getNode(gatewayId).getFleet();
    }

    long getTimeMs() {
        return cluster.getNode(gatewayId).process.getWallTime().toEpochMilli();
    }

    void shiftClocks(Duration offset) {
        cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(offset));
        simulation.runFor(Duration.ofSeconds(3));
    }

    UpdateResult applyRequest(UpdateRequest.Builder request) {
        return awaitResult(getFleet().applyUpdates(request.build())).getResults(0);
    }

    UpdateResult applyUpdate(Update.Builder update) {
        return applyRequest(UpdateRequest.newBuilder().addUpdates(update));
    }

    void requireApplied(Update.Builder... updates) {
        for (Update.Builder update : updates) {
            assertThat(applyUpdate(update)).matches(UpdateResult::getApplied);
        }
    }

    GetTruckResponse getTruck(String truckId) {
        return awaitResult(getFleet().getTruck(truckId));
    }

    Status.Code getReadCode(String truckId) {
        return awaitStatus(getFleet().getTruck(truckId)).getCode();
    }

    /** Returns all rows as one page, ordered by id. */
    BackupPage takeBackup() {
        BackupPage.Builder backup = BackupPage.newBuilder();
        List<TruckRow> rows = new ArrayList<>();
        try (Fleet.Export<BackupPage> pages = awaitResult(getFleet().openBackup())) {
            for (Optional<BackupPage> page = awaitResult(pages.readPage());
                    page.isPresent();
                    page = awaitResult(pages.readPage())) {
                backup.setSummary(page.get().getSummary());
                rows.addAll(page.get().getRowsList());
            }
        }
        rows.sort(Comparator.comparing(row -> row.getUpdate().getTruckId()));
        return backup.addAllRows(rows).build();
    }

    /** Returns the status of the first request that fails, or OK. */
    Status sendRequests(List<RestoreRequest> requests) {
        for (RestoreRequest request : requests) {
            var response = getFleet().restoreFleet(request);
            Status status = awaitStatus(response);
            if (!status.isOk() || response.join().getFinished()) {
                return status;
            }
        }
        return Status.OK;
    }

    void restoreBackup(BackupPage backup) {
        assertThat(sendRequests(listRequests(backup, false))).isEqualTo(Status.OK);
    }

    void restoreMissing(BackupPage backup) {
        assertThat(sendRequests(listRequests(backup, true))).isEqualTo(Status.OK);
    }

    /** Asserts that a restore of {@code backup} is refused with {@code message}, and changes no row. */
    void assertRefused(BackupPage backup, String message) {
        List<TruckRow> states = listStates(takeBackup());
        Status status = sendRequests(listRequests(backup, false));
        assertThat(status.getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
        assertThat(status.getDescription()).contains(message);
        assertThat(listStates(takeBackup())).isEqualTo(states);
    }

    /** The call of a killed gateway never ends. */
    Status awaitStatus(CompletableFuture<?> call) {
        if (!simulation.runUntil(call::isDone, Duration.ofSeconds(20))) {
            return Status.DEADLINE_EXCEEDED;
        }
        return call.isCompletedExceptionally() ? Status.fromThrowable(call.exceptionNow()) : Status.OK;
    }

    <T> T awaitResult(CompletableFuture<T> call) {
        assertThat(awaitStatus(call)).isEqualTo(Status.OK);
        return call.join();
    }
}
