package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery loses the entries of a handoff in its source, its target or both, which run on different nodes. */
final class LostHandoffTest {
    private static final int TRUCK_COUNT = 10;
    private static final double WEST_LON = -120;
    private static final double EAST_LON = -75;
    private static final List<Integer> PARTITION_NODE_IDS = List.of(4, 5, 6, 7, 8, 9);

    /** The step that the source is sending when the entries are lost. */
    enum Step {
        ADOPT,
        SETTLE,
        NONE
    }

    /** A truck is missing only if the source keeps its release, and the target loses the only remaining copy. */
    @ParameterizedTest
    @CsvSource({
        "ADOPT, true, false, false",
        "ADOPT, false, true, false",
        "SETTLE, true, false, false",
        "SETTLE, false, true, true",
        "NONE, true, false, false",
        "NONE, false, true, true",
        "NONE, true, true, false"
    })
    void movedTruckExistsOnceUnlessEveryCopyIsLost(
            Step step, boolean losesSource, boolean losesTarget, boolean isLost) {
        OperatedCluster.runSeeds(9, operator -> {
            operator.setRoles(List.of(1, 2, 3), Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
            operator.setRoles(PARTITION_NODE_IDS, Roles.PARTITION);
            operator.cluster.start();
            int source = moveFleet(operator, WEST_LON);
            List<Integer> sourceIds = operator.cluster.getLatestView().getReplicaNodeIds(source);
            assertThat(operator.cluster.getLatestView().getReplicaNodeIds(1 - source))
                    .doesNotContainAnyElementsOf(sourceIds);
            List<Integer> lostIds = PARTITION_NODE_IDS.stream()
                    .filter(id -> sourceIds.contains(id) ? losesSource : losesTarget)
                    .toList();
            operator.killNodes(lostIds);
            Map<Integer, SimulatedDisk.Image> copies =
                    Maps.toMap(lostIds, id -> operator.getMachine(id).getStoredFiles());
            operator.startNodes(lostIds);
            operator.waitUntilReady(lostIds);
            runHandoffUntil(operator, step);

            operator.killNodes(lostIds);
            copies.forEach((id, copy) -> {
                operator.getMachine(id).restoreDisk(copy);
                SimulatedCluster.addRecoverySignal(operator.getMachine(id));
            });
            operator.runFor(2);
            operator.startNodes(lostIds);
            operator.recoverNodes(operator.cluster.listRunningIds());
            operator.waitUntilReady(lostIds);

            boolean keepsMove = !losesSource || (!losesTarget && step != Step.ADOPT);
            List<Update> fleet = checkTruckCount(operator, isLost ? 0 : TRUCK_COUNT);
            if (keepsMove) {
                assertThat(fleet).allMatch(truck -> truck.getFixes(0).getLon() == EAST_LON);
            }
            var _ = moveFleet(operator, WEST_LON);
            assertThat(checkTruckCount(operator, TRUCK_COUNT))
                    .allMatch(truck -> truck.getFixes(0).getLon() == WEST_LON);
        });
    }

    private static void runHandoffUntil(OperatedCluster operator, Step step) {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        operator.cluster.network.setObserver((_, _, message) -> {
            if (message instanceof StepRequest request
                    && (step == Step.ADOPT
                            ? request.getCommand().hasAdopt()
                            : request.getCommand().hasSettle())) {
                sent.complete(null);
            }
        });
        var _ = moveFleet(operator, EAST_LON);
        operator.waitExactlyFor("the step " + step, sent);
        operator.runFor(step == Step.NONE ? 1 : 0);
    }

    /** Returns the export, after comparing it and the partitions' own counts with {@code expectedCount}. */
    private static List<Update> checkTruckCount(OperatedCluster operator, int expectedCount) {
        List<Update> fleet = operator.exportFleet(1);
        assertThat(fleet).extracting(Update::getTruckId).hasSize(expectedCount).doesNotHaveDuplicates();
        operator.waitUntil(
                expectedCount + " stored trucks",
                () -> operator.getStatus(1).getPartitionsList().stream()
                                .mapToLong(PartitionStatus::getTruckCount)
                                .sum()
                        == expectedCount);
        return fleet;
    }

    /** Sends a full update of every truck, and returns the partition that has applied the first. */
    private static int moveFleet(OperatedCluster operator, double lon) {
        UpdateRequest.Builder request = UpdateRequest.newBuilder();
        IntStream.range(0, TRUCK_COUNT)
                .forEach(index -> request.addUpdatesBuilder()
                        .setTruckId(FleetGenerator.formatTruckId(index))
                        .setPricePerMile(2)
                        .setRating(3)
                        .setHoursLeft(4)
                        .addFixes(Fix.newBuilder().setLat(40).setLon(lon).setWeight(1)));
        CompletableFuture<UpdateResponse> response =
                operator.cluster.getNode(1).getFleet().applyUpdates(request.build());
        operator.waitUntil("the response", response::isDone);
        assertThat(response.join().getResultsList()).allMatch(UpdateResult::getApplied);
        return response.join().getResults(0).getPartition();
    }
}
