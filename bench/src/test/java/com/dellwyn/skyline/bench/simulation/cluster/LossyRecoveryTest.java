package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class LossyRecoveryTest {
    private static final int SEED_COUNT = 2;

    @ParameterizedTest
    @CsvSource({"2, 2", "2, 3", "3, 3"})
    void partitionThatHasLeftItsFirstNodesRecoversOnlyIfForced(int drainedCount, int erasedCount) {
        assertThat(SeedRunner.findViolations(SEED_COUNT, simulation -> {
                    OperatedCluster operator = new OperatedCluster(simulation, 6);
                    operator.setRoles(List.of(1, 2, 3), Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
                    operator.setRoles(listNodeIds(4, 6), Roles.PARTITION, Roles.GATEWAY);
                    operator.cluster.start();
                    var _ = operator.storeFleet(1);
                    operator.startNodes(listNodeIds(7, drainedCount));
                    operator.waitUntilReady(listNodeIds(7, drainedCount));
                    listNodeIds(4, drainedCount).forEach(nodeId -> operator.drainNode(nodeId, 1));
                    operator.waitUntil(
                            "the deletions",
                            () -> listNodeIds(4, drainedCount).stream()
                                    .allMatch(nodeId -> operator.countStoredPartitions(nodeId) == 0));
                    List<Integer> hostIds = listNodeIds(4 + drainedCount, 3);
                    operator.killNodes(hostIds);
                    operator.eraseNodes(hostIds.reversed().subList(0, erasedCount));
                    operator.startNodes(hostIds);
                    simulation.runFor(Duration.ofSeconds(5));
                    assertThat(operator.tryStoreFleet(1))
                            .as("updates without a recovery")
                            .isFalse();
                    CompletableFuture<StatusResponse> status =
                            operator.cluster.getNode(1).agent.getAdmin().getStatus();
                    operator.waitUntil("the status", status::isDone);
                    assertThat(status.join().getProblemsList())
                            .anyMatch(problem -> problem.contains("empty on") && problem.contains("skyline recover"));

                    operator.recoverNodes(operator.cluster.listRunningIds());
                    List<Update> fleet = operator.storeFleet(1);

                    operator.killNodes(hostIds);
                    operator.startNodes(hostIds);
                    operator.waitUntilReady(hostIds);
                    assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
                }))
                .isEmpty();
    }

    /** A cut from after the copy must then be earlier than the restored cluster's, and not one of another log. */
    @Test
    void partitionWithoutUpdatesKeepsItsSequenceBaseInARollback() {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> nodeIds = listNodeIds(1, 3);
            operator.cluster.start();
            operator.killNodes(nodeIds);
            Map<Integer, SimulatedDisk.Image> copies =
                    Maps.toMap(nodeIds, id -> operator.getMachine(id).getStoredFiles());
            operator.startNodes(nodeIds);
            long[] lostCut = storeFleetAndReadCut(operator);
            operator.killNodes(nodeIds);
            copies.forEach((id, copy) -> operator.getMachine(id).restoreDisk(copy));
            operator.runFor(2);

            operator.startNodes(nodeIds);
            long[] cut = storeFleetAndReadCut(operator);
            for (int partition = 0; partition < cut.length; partition++) {
                assertThat(Sequences.isForeign(lostCut[partition], cut[partition]))
                        .isFalse();
                assertThat(cut[partition]).isGreaterThan(lostCut[partition]);
            }
        });
    }

    private static long[] storeFleetAndReadCut(OperatedCluster operator) {
        var _ = operator.storeFleet(1);
        CompletableFuture<long[]> cut = operator.cluster.getNode(1).getFleet().confirmSequences();
        operator.waitUntil("a confirmed cut", cut::isDone);
        return cut.join();
    }

    @ParameterizedTest
    @EnumSource
    void clusterKeepsItsPromisesAfterTheLoss(LossyRecoveryScenario.Loss loss) {
        assertThat(SeedRunner.findViolations(
                        SEED_COUNT, SEED_COUNT, simulation -> new LossyRecoveryScenario(simulation).runPhases(loss)))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "No partition notices that another depends on entries that its restored disks lack.",
            withExceptions = AssertionError.class)
    void copiesOfDifferentTimesAreRepairedWithoutTheOperator() {
        assertThat(SeedRunner.findViolations(
                        1,
                        1,
                        simulation -> new LossyRecoveryScenario(simulation)
                                .omitRecovery()
                                .runPhases(LossyRecoveryScenario.Loss.PARTIAL_ROLLBACK)))
                .isEmpty();
    }

    private static List<Integer> listNodeIds(int firstId, int count) {
        return IntStream.range(firstId, firstId + count).boxed().toList();
    }
}
