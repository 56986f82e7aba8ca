package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createTruck;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createUpdate;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.listRequests;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery takes single partitions back to an earlier step of a restore, or partitions are added after either. */
final class RestoreAfterRecoveryTest {
    private static final int TRUCK_COUNT = 100;
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4);

    private static BackupPage backup = BackupPage.getDefaultInstance();

    @BeforeAll
    static void recordFleet() {
        backup = ScriptedCluster.recordBackup(source -> {
            // The last send time of the backup.
            source.applyRequest(createNumberedRequest(source.getTimeMs(), 0));
            source.awaitResult(source.getFleet().applyUpdates(createFleet("T")));
        });
    }

    @Test
    void repeatedRestoreCompletesIfANewPartitionIsUnlocked() {
        ScriptedCluster.runScenario(target -> {
            assertThat(target.sendRequests(listRequests(backup, false).subList(0, 3)))
                    .isEqualTo(Status.OK);
            startGrowth(target);
            target.simulation.runFor(Duration.ofSeconds(5));
            loseMajority(target);

            target.restoreBackup(backup);

            assertThat(listUpdates(target.takeBackup())).isEqualTo(listUpdates(backup));
        });
    }

    /** The second run also frees a removed truck, which the repetition must not bring back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRestoreSendsTheRowsThatAFinishedOneHasLost(boolean freesTruck) {
        SeedRunner.runSeed(2, simulation -> {
            var target =
                    new ScriptedCluster(simulation, NODE_IDS.size(), policy -> policy.setTombstoneRetentionSeconds(1));
            List<Integer> hostIds =
                    StateView.getHostNodeIds(target.cluster.getLatestView().getPlacement(0));
            int crashedId = NODE_IDS.stream()
                    .filter(id -> !hostIds.contains(id))
                    .findFirst()
                    .orElseThrow();
            target.gatewayId = hostIds.getFirst();
            List<RestoreRequest> requests = listRequests(backup, false);
            assertThat(target.sendRequests(requests.subList(0, 2))).isEqualTo(Status.OK);
            getMachine(target, crashedId).stop(false);
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(target.sendRequests(requests)).isEqualTo(Status.OK);
            for (int index = 0; freesTruck && index < TRUCK_COUNT; index += 4) {
                target.requireApplied(createUpdate("T" + index).setRemove(true));
            }
            simulation.runFor(Duration.ofSeconds(freesTruck ? 10 : 0));
            hostIds.subList(1, 3).forEach(id -> getMachine(target, id).stop(false));
            getMachine(target, crashedId).start();
            target.cluster.recoverNodes(List.of(target.gatewayId, crashedId));
            assertThat(target.awaitStatus(target.getFleet().openBackup()).getCode())
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(target.sendRequests(List.of(requests.getLast())).getCode())
                    .isEqualTo(Status.Code.FAILED_PRECONDITION);

            List<String> refusedIds = requests.subList(0, requests.size() - 1).stream()
                    .map(request -> target.awaitResult(target.getFleet().restoreFleet(request)))
                    .map(RestoreResponse::getRefusedTruckIdsList)
                    .flatMap(List::stream)
                    .toList();
            RestoreRequest.Builder finish = requests.getLast().toBuilder();
            finish.getFinishBuilder().setRefusedRowCount(refusedIds.size());
            assertThat(target.sendRequests(List.of(finish.build()))).isEqualTo(Status.OK);

            assertThat(refusedIds.isEmpty()).isEqualTo(!freesTruck);
            assertThat(listUpdates(target.takeBackup()))
                    .isEqualTo(listUpdates(backup).stream()
                            .filter(update -> !refusedIds.contains(update.getTruckId()))
                            .toList());
        });
    }

    @Test
    void addedPartitionsRepeatNoVersionFromBeforeARecovery() {
        ScriptedCluster.runScenario(target -> {
            long minVersion = 1_000 * target.getTimeMs();
            loseMajority(target);
            addPartitions(target);

            List<UpdateResult> results = target.awaitResult(target.getFleet().applyUpdates(createFleet("N")))
                    .getResultsList();

            assertThat(results).anyMatch(result -> result.getPartition() >= 4);
            assertThat(target.takeBackup().getRowsList()).allMatch(row -> row.getVersion() >= minVersion);
        });
    }

    @Test
    void addedPartitionsRefuseTheRetriesFromBeforeABackup() {
        ScriptedCluster.runScenario(target -> {
            BackupPage.Builder emptyBackup = backup.toBuilder().clearRows();
            emptyBackup.getSummaryBuilder().setRowCount(0);
            target.restoreBackup(emptyBackup.build());
            addPartitions(target);

            assertThat(IntStream.range(0, TRUCK_COUNT))
                    .map(index -> target.applyRequest(
                            createNumberedRequest(backup.getSummary().getNewestSentAtMs(), index)))
                    .noneMatch(UpdateResult::getApplied);
        });
    }

    private static void loseMajority(ScriptedCluster target) {
        List.of(2, 3).forEach(id -> getMachine(target, id).stop(false));
        target.cluster.recoverNodes(List.of(1));
    }

    private static void startGrowth(ScriptedCluster target) {
        var request = AddPartitionsRequest.newBuilder().setPartitionCount(8).build();
        target.awaitResult(target.cluster.getNode(1).agent.getAdmin().addPartitions(request));
    }

    private static void addPartitions(ScriptedCluster target) {
        target.simulation.runFor(Duration.ofSeconds(2));
        startGrowth(target);
        target.simulation.requireWithin(
                Duration.ofSeconds(60),
                "no growth",
                () -> StateView.getRegionCount(
                                        target.cluster.getNode(1).views.get().getState())
                                == 8
                        ? null
                        : "growing");
    }

    private static SimulatedMachine getMachine(ScriptedCluster target, int nodeId) {
        return target.cluster.machines.get(nodeId - 1);
    }

    private static UpdateRequest createFleet(String idPrefix) {
        return UpdateRequest.newBuilder()
                .addAllUpdates(IntStream.range(0, TRUCK_COUNT)
                        .mapToObj(index -> createSpreadTruck(idPrefix, index).build())
                        .toList())
                .build();
    }

    private static UpdateRequest.Builder createNumberedRequest(long sentAtMs, int index) {
        return UpdateRequest.newBuilder()
                .setWriterId(7)
                .addUpdates(
                        createSpreadTruck("W", index).setUpdateNumber(1 + index).setFirstSentAtMs(sentAtMs));
    }

    private static Update.Builder createSpreadTruck(String idPrefix, int index) {
        return createTruck(idPrefix + index)
                .setFixes(0, Fix.newBuilder().setLat(26 + index % 10 * 2.4).setLon(-124 + index * 0.55));
    }

    private static List<Update> listUpdates(BackupPage page) {
        return page.getRowsList().stream().map(TruckRow::getUpdate).toList();
    }
}
