package com.dellwyn.skyline.bench.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowGrowthTest {
    private static final int TRUCK_COUNT = 2_000;
    private static final int BATCH_SIZE = 100;

    /** The fleet takes 20% of this with one fix per truck, and over 60% with 32. */
    private static final long HEAP_BYTES = 2 << 20;

    /** The candidates of a truck with one fix, and the reserve for queries. */
    private static final int LEADER_BYTES_PER_TRUCK = 640 + 500;

    @Test
    void knownTrucksGrowOnlyAsFarAsTheSmallestHeapAllowsAndStayWritable() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
            cluster.start();
            cluster.machines.getLast().getProcess().setMaxHeapBytes(HEAP_BYTES);
            assertThat(updateFleet(simulation, cluster, 0, 1)).allMatch(UpdateResult::getApplied);
            long initialBytes = cluster.getNode(3).getRowBytes();

            List<UpdateResult> results = updateFleet(simulation, cluster, 1, 32);

            long appliedCount =
                    results.stream().filter(UpdateResult::getApplied).count();
            long rowBytes = cluster.getNode(3).getRowBytes();
            assertThat(appliedCount).isBetween(200L, 600L);
            assertThat(rowBytes - HEAP_BYTES / 4)
                    .as("the excess over a quarter of the heap, which only the last applied batch may cause")
                    .isBetween(1L, (rowBytes - initialBytes) * BATCH_SIZE / appliedCount);
            assertThat(results.getLast().getError().getCode()).isEqualTo("RESOURCE_EXHAUSTED");
            assertThat(updateBatch(simulation, cluster, TRUCK_COUNT - BATCH_SIZE, 2, 1))
                    .allMatch(UpdateResult::getApplied);

            cluster.machines.getLast().getProcess().setMaxHeapBytes(10 * HEAP_BYTES);
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(updateBatch(simulation, cluster, TRUCK_COUNT / 2, 1, 32))
                    .as("refused updates that are sent again with their numbers")
                    .allMatch(UpdateResult::getApplied);
        });
    }

    /** Nodes 1 to 3 have control. Node 6 has the smallest heap, and must be able to load its replicas. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void newTrucksFitANodeThatControlDoesNotHear(boolean stopsNode, boolean stopsControl) {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 6);
            operator.setRoles(List.of(1), Roles.CONTROL, Roles.GATEWAY);
            operator.setRoles(List.of(2, 3), Roles.CONTROL);
            operator.setRoles(List.of(4, 5, 6), Roles.PARTITION, Roles.COORDINATOR);
            operator.cluster.start();
            operator.getMachine(6).getProcess().setMaxHeapBytes(HEAP_BYTES);
            operator.runFor(2);
            operator.killNodes(stopsNode ? List.of(6) : List.of());
            operator.killNodes(stopsControl ? List.of(2, 3) : List.of());
            operator.runFor(6);

            List<UpdateResult> results = updateFleet(simulation, operator.cluster, 0, 32);

            assertThat(results.getFirst().getApplied()).isTrue();
            assertThat(results.getLast().getError().getMessage()).contains("node 6");
            assertThat(operator.cluster.getNode(4).getRowBytes()).isLessThan(HEAP_BYTES * 2 / 5);
            if (stopsNode) {
                assertThat(operator.getStatus(1).getProblemsList())
                        .anyMatch(problem -> problem.contains("the silent node 6 would have no memory"));
            }
        });
    }

    @Test
    void trucksThatGatherInOneRegionOverfillNoNode() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(6));
            cluster.start();
            // Each node has one of the two partitions, whose rows take a sixth of its heap.
            List<UpdateResult> results = updateFleet(simulation, cluster, 0, 1);
            List<ClusterNode> nodes = cluster.machines.stream()
                    .map(machine -> cluster.getNode(machine.getNodeId()))
                    .toList();
            nodes.forEach(node -> node.process.setMaxHeapBytes(6 * node.getRowBytes()));
            checkState(
                    results.stream().map(UpdateResult::getPartition).distinct().count() == 2,
                    "the fleet is in one partition");

            gatherFleet(simulation, cluster);

            assertThat(nodes)
                    .allSatisfy(
                            node -> assertThat(node.getRowBytes()).isLessThan(node.process.getMaxHeapBytes() * 3 / 10));
            assertThat(listOwners(simulation, cluster)).hasSize(2);

            nodes.forEach(node -> node.process.setMaxHeapBytes(10 * HEAP_BYTES));
            simulation.runFor(Duration.ofSeconds(30));
            assertThat(listOwners(simulation, cluster))
                    .containsExactly(results.getLast().getPartition());
        });
    }

    @Test
    void leaderOfTheWholeFleetKeepsMemoryForItsCandidates() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster =
                    new SimulatedCluster(simulation, new ClusterSettings(3, 1, 20, 32, 2, 0, Duration.ofMillis(1)));
            cluster.start();
            cluster.machines.forEach(machine -> machine.getProcess().setMaxHeapBytes(HEAP_BYTES));

            List<UpdateResult> results = updateFleet(simulation, cluster, 0, 1);

            assertThat(results.getLast().getError().getCode()).isEqualTo("RESOURCE_EXHAUSTED");
            assertThat(cluster.getNode(1).getRowBytes()).isBetween(HEAP_BYTES / 20, HEAP_BYTES / 9);
        });
    }

    @Test
    void trucksThatGatherInOneRegionOverfillNoLeader() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
            cluster.start();
            updateFleet(simulation, cluster, 0, 1);
            // Every node has all rows. The candidates of all trucks would take another 60% of a heap.
            long heapBytes = 10 * cluster.getNode(1).getRowBytes();
            cluster.machines.forEach(machine -> machine.getProcess().setMaxHeapBytes(heapBytes));

            gatherFleet(simulation, cluster);

            assertThat(listOwners(simulation, cluster)).hasSize(2);
        });
    }

    @Test
    void admittedFleetLeavesMemoryForQueriesAfterAFailure() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster =
                    new SimulatedCluster(simulation, new ClusterSettings(3, 24, 20, 32, 2, 0, Duration.ofMillis(1)));
            cluster.start();
            cluster.machines.forEach(machine -> machine.getProcess().setMaxHeapBytes(HEAP_BYTES));

            long truckCount = updateFleet(simulation, cluster, 0, 1).stream()
                    .filter(UpdateResult::getApplied)
                    .count();

            long rowBytes = cluster.getNode(1).getRowBytes();
            assertThat(rowBytes + LEADER_BYTES_PER_TRUCK * truckCount / 2)
                    .as("the rows and the candidates of a node that leads half of the trucks")
                    .isLessThanOrEqualTo(HEAP_BYTES * 6 / 10);
        });
    }

    private static void gatherFleet(Simulation simulation, SimulatedCluster cluster) {
        UpdateRequest.Builder moves = UpdateRequest.newBuilder();
        for (int index = 0; index < TRUCK_COUNT; index++) {
            moves.addUpdatesBuilder().setTruckId("T" + index).addFixes(createFix(TRUCK_COUNT - 1, 0));
        }

        cluster.runOnGateway(1, fleet -> fleet.applyUpdates(moves.build()).join());
        simulation.runFor(Duration.ofSeconds(30));
    }

    /** Updates the rating of every truck, and returns the partitions that applied those updates. */
    private static List<Integer> listOwners(Simulation simulation, SimulatedCluster cluster) {
        UpdateRequest.Builder request = UpdateRequest.newBuilder();
        for (int index = 0; index < TRUCK_COUNT; index++) {
            request.addUpdatesBuilder().setTruckId("T" + index).setRating(3);
        }
        List<UpdateResult> results = new ArrayList<>();
        cluster.runOnGateway(
                1,
                fleet -> results.addAll(
                        fleet.applyUpdates(request.build()).join().getResultsList()));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(results).hasSize(TRUCK_COUNT).allMatch(UpdateResult::getApplied);
        return results.stream().map(UpdateResult::getPartition).distinct().toList();
    }

    private static Fix createFix(int truckIndex, int fixIndex) {
        return Fix.newBuilder()
                .setLat(30 + truckIndex % 45 * 0.4 + fixIndex * 1e-5)
                .setLon(-120 + truckIndex * 0.02)
                .setWeight(1)
                .build();
    }

    private static List<UpdateResult> updateFleet(
            Simulation simulation, SimulatedCluster cluster, int round, int fixCount) {
        List<UpdateResult> results = new ArrayList<>();
        for (int firstIndex = 0; firstIndex < TRUCK_COUNT; firstIndex += BATCH_SIZE) {
            results.addAll(updateBatch(simulation, cluster, firstIndex, round, fixCount));
        }
        return results;
    }

    private static List<UpdateResult> updateBatch(
            Simulation simulation, SimulatedCluster cluster, int firstIndex, int round, int fixCount) {
        UpdateRequest.Builder request = UpdateRequest.newBuilder().setWriterId(1);
        for (int index = firstIndex; index < firstIndex + BATCH_SIZE; index++) {
            Update.Builder update = request.addUpdatesBuilder()
                    .setTruckId("T" + index)
                    .setUpdateNumber(1L + (long) round * TRUCK_COUNT + index)
                    .setFirstSentAtMs(1L + round)
                    .setPricePerMile(2)
                    .setRating(4)
                    .setHoursLeft(8);
            for (int fix = 0; fix < fixCount; fix++) {
                update.addFixes(createFix(index, fix));
            }
        }
        List<UpdateResult> results = new ArrayList<>();
        cluster.runOnGateway(
                1,
                fleet -> results.addAll(
                        fleet.applyUpdates(request.build()).join().getResultsList()));
        simulation.runFor(Duration.ofMillis(1_500));
        assertThat(results).hasSize(BATCH_SIZE);
        return results;
    }
}
