package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionGrowth.Stage;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class AddPartitionsTest {
    private static final int PARTITION_COUNT = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void growthResetsNoQueryAndMakesNoAnswerStale() {
        assertThat(SeedRunner.findViolations(
                        2,
                        simulation -> ClusterSimulationTest.requireNoViolation(violations -> {
                            ClusterRun run = new ClusterRun(
                                    simulation, ClusterSettings.createSmall(3), violations, PARTITION_COUNT);
                            run.startLoad(Duration.ofMillis(100), 3, 1);
                            simulation.runFor(Duration.ofSeconds(15));
                            long startNs = simulation.getTimeNs();

                            run.addPartitions();
                            waitUntilWritten(simulation, run);
                            simulation.runFor(Duration.ofSeconds(3));

                            run.clients.history.healthyIntervals.add(
                                    new History.Interval(startNs, simulation.getTimeNs()));
                            assertThat(run.clients.history.restarts).noneMatch(restart -> restart.timeNs() > startNs);
                            assertThat(run.clients.history.queries)
                                    .flatMap(History.QueryTrace::frames)
                                    .noneMatch(frame -> frame.receivedNs() > startNs && frame.isStale());
                            run.checkHistory(true);
                        })))
                .isEmpty();
    }

    @Test
    void growthUnderRandomFaultsKeepsAllPromises() {
        assertThat(SeedRunner.findViolations(
                        4,
                        4,
                        simulation -> ClusterSimulationTest.requireNoViolation(
                                violations -> new RandomFaultScenario(simulation, violations, 3).runPhases())))
                .isEmpty();
    }

    @Test
    void growthCompletesAlthoughAFounderHasJustFailedForGood() {
        assertThat(SeedRunner.findViolations(2, simulation -> {
                    ClusterRun run = new ClusterRun(
                            simulation,
                            new ClusterSettings(4, 2, 10, 32, 2, 0, Duration.ofMillis(1)),
                            new Violations(),
                            PARTITION_COUNT);
                    run.cluster.start();
                    simulation.runFor(Duration.ofSeconds(1));
                    run.cluster.machines.getLast().stop(false);

                    requestGrowth(run.cluster);
                    simulation.runFor(Duration.ofSeconds(1));
                    assertThat(run.cluster
                                    .getLatestView()
                                    .getState()
                                    .getPartitionsList()
                                    .subList(2, PARTITION_COUNT))
                            .anyMatch(group -> group.getInitialNodeIdsList().contains(4));
                    simulation.runFor(Duration.ofSeconds(30));

                    StateView view = run.cluster.getLatestView();
                    assertThat(view.getRegionCount()).isEqualTo(PARTITION_COUNT);
                    assertThat(view.getState().getPartitionsList())
                            .allSatisfy(group ->
                                    assertThat(StateView.getVoterNodeIds(group)).containsExactlyInAnyOrder(1, 2, 3));
                }))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(value = Stage.class, mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
    void recoveryDuringAGrowthCompletesIt(Stage stage) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            requestGrowth(operator.cluster);
            operator.waitUntil("the stage", () -> {
                ClusterState state = operator.cluster.getNode(1).views.get().getState();
                return state.hasGrowth() && state.getGrowth().getStage() == stage;
            });
            operator.killNodes(List.of(1));
            operator.eraseNodes(List.of(2, 3));
            operator.startNodes(List.of(1, 2, 3));
            operator.runFor(2);

            operator.recoverNodes(List.of(1, 2, 3));

            operator.waitUntil(
                    "the growth", () -> operator.cluster.getLatestView().getRegionCount() == PARTITION_COUNT);
            operator.waitUntilReady(List.of(1, 2, 3));
            assertThat(operator.exportFleet(1)).hasSameSizeAs(fleet);
        });
    }

    @Test
    void recoveryFromANodeThatHasMissedTheGrowthKeepsItsTrucks() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(1), Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
            operator.setRoles(List.of(4), Roles.PARTITION);
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            freezeView(operator.cluster, 4);
            requestGrowth(operator.cluster);
            operator.waitUntil(
                    "the growth", () -> operator.cluster.getLatestView().getRegionCount() == PARTITION_COUNT);
            operator.eraseNodes(List.of(1, 2, 3));
            assertThat(operator.cluster.getNode(4).views.get().getState().getPartitionsCount())
                    .isLessThan(PARTITION_COUNT);
            operator.cluster.network.setRequestFilter(UnaryOperator.identity());
            operator.startNodes(List.of(1, 2, 3));
            operator.runFor(2);

            operator.recoverNodes(List.of(1, 2, 3, 4));

            operator.waitUntil(
                    "the growth", () -> operator.cluster.getLatestView().getRegionCount() == PARTITION_COUNT);
            operator.waitUntilReady(List.of(1, 2, 3));
            assertThat(operator.exportFleet(1)).hasSameSizeAs(fleet);
        });
    }

    /** A group without a majority of its founders is like any other that has lost its majority. */
    @Test
    void recoveryCompletesAGrowthWhoseFoundersHaveJustFailed() {
        OperatedCluster.runSeeds(5, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(List.of(4, 5));
            requestGrowth(operator.cluster);
            operator.runFor(10);
            assertThat(operator.cluster.getLatestView().getState().getPartitionsList())
                    .anyMatch(group -> group.getGeneration() == 0);

            operator.recoverNodes(List.of(1, 2, 3));

            operator.waitUntil(
                    "the growth", () -> operator.cluster.getLatestView().getRegionCount() == PARTITION_COUNT);
            operator.waitUntilReady(List.of(1, 2, 3));
            assertThat(operator.exportFleet(1)).hasSameSizeAs(fleet);
        });
    }

    /** The node's gateway and zones keep their view, and reach all the partitions that they know. */
    @Test
    void nodeThatMissesTheGrowthClaimsNoFreshness() {
        assertThat(SeedRunner.findViolations(
                        2,
                        simulation -> ClusterSimulationTest.requireNoViolation(violations -> {
                            ClusterRun run = new ClusterRun(
                                    simulation, ClusterSettings.createSmall(4), violations, PARTITION_COUNT);
                            run.cluster.editSettings(settings -> {
                                if (settings.getNodeId() == 4) {
                                    settings.clearRoles()
                                            .addRoles(Roles.GATEWAY)
                                            .addRoles(Roles.COORDINATOR);
                                }
                            });
                            run.startLoad(Duration.ofMillis(100));
                            long version = run.cluster.getNode(4).views.get().getVersion();
                            freezeView(run.cluster, 4);

                            run.addPartitions();
                            waitUntilWritten(simulation, run);
                            simulation.runFor(Duration.ofSeconds(5));
                            assertThat(run.cluster.getNode(4).views.get().getVersion())
                                    .isEqualTo(version);

                            run.cluster.network.setRequestFilter(UnaryOperator.identity());
                            run.awaitRecovery();
                            run.checkHistory(true);
                        })))
                .isEmpty();
    }

    /** The creation of a truck leaves no later entry in an old partition, so only the link shows it to such a node. */
    @Test
    void nodeThatMissesTheGrowthIsStaleOnceATruckCanBeCreatedInANewPartition() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(1, 2, 3), Roles.CONTROL, Roles.PARTITION, Roles.GATEWAY);
            operator.setRoles(List.of(4), Roles.COORDINATOR, Roles.GATEWAY);
            operator.cluster.start();
            operator.runFor(2);
            SkylineRequest query = SkylineRequest.newBuilder()
                    .setPickup(Pickup.newBuilder().setLat(40).setLon(-90))
                    .setThreshold(0.5)
                    .build();
            assertThat(operator.sendRequest(4, SkylineGrpc.getQuerySkylineMethod(), query)
                            .orElseThrow()
                            .getStale())
                    .isFalse();
            freezeView(operator.cluster, 4);

            requestGrowth(operator.cluster);
            operator.waitUntil(
                    "the growth", () -> operator.cluster.getLatestView().getRegionCount() == PARTITION_COUNT);

            assertThat(operator.sendRequest(4, SkylineGrpc.getQuerySkylineMethod(), query)
                            .filter(answer -> !answer.getStale()))
                    .isEmpty();
        });
    }

    private static void requestGrowth(SimulatedCluster cluster) {
        var _ = cluster.getNode(1)
                .agent
                .getAdmin()
                .addPartitions(AddPartitionsRequest.newBuilder()
                        .setPartitionCount(PARTITION_COUNT)
                        .build());
    }

    /** No other node then counts a report of {@code nodeId}, or answers it with a state. */
    private static void freezeView(SimulatedCluster cluster, int nodeId) {
        cluster.network.setRequestFilter(message ->
                message instanceof NodeReport report && report.getMember().getNodeId() == nodeId
                        ? report.toBuilder()
                                .setStateVersion(cluster.getLatestView().getVersion() + 1)
                                .clearReplicas()
                                .setChecksHistory(true)
                                .build()
                        : message);
    }

    private static void waitUntilWritten(Simulation simulation, ClusterRun run) {
        simulation.requireWithin(
                TIMEOUT,
                "no growth",
                () -> Arrays.stream(run.requests.getAcknowledgedCut()).skip(2).anyMatch(sequence -> sequence > 0)
                        ? null
                        : "no new partition has acknowledged an update");
    }
}
