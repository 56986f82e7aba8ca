package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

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

                    var _ = run.cluster
                            .getNode(1)
                            .agent
                            .getAdmin()
                            .addPartitions(AddPartitionsRequest.newBuilder()
                                    .setPartitionCount(PARTITION_COUNT)
                                    .build());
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
                            run.cluster.network.setRequestFilter(message -> message instanceof NodeReport report
                                            && report.getMember().getNodeId() == 4
                                    ? report.toBuilder()
                                            .setStateVersion(
                                                    run.cluster.getLatestView().getVersion() + 1)
                                            .clearReplicas()
                                            .setChecksHistory(true)
                                            .build()
                                    : message);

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

    private static void waitUntilWritten(Simulation simulation, ClusterRun run) {
        simulation.requireWithin(
                TIMEOUT,
                "no growth",
                () -> Arrays.stream(run.requests.getAcknowledgedCut()).skip(2).anyMatch(sequence -> sequence > 0)
                        ? null
                        : "no new partition has acknowledged an update");
    }
}
