package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.RecoverySignal;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code skyline recover} is interrupted, repeated, run concurrently, and run where it must change nothing. */
final class RecoverCommandTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final List<Integer> LOST_IDS = List.of(2, 3);

    @Test
    void oneSurvivorServesAndGetsThreeReplicasAgain() {
        OperatedCluster.runSeeds(3, operator -> {
            List<Update> fleet = storeFleetAndLoseMajority(operator);
            assertThat(operator.getStatus(1).getProblemsList())
                    .anyMatch(problem -> problem.contains("skyline recover"));

            OperatorHost.Command command = operator.cluster.startRecovery(List.of(1), false);
            operator.waitUntil("the recovery", command.result()::isDone);
            assertThat(command.result()).isCompletedWithValue("");
            assertThat(command.output())
                    .anyMatch(line -> line.startsWith("Partitions 0-1: a majority is lost"))
                    .anyMatch(line -> line.startsWith("The lost nodes (2-3) can return only with an empty data_dir"));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
            List<Update> updatedFleet = operator.storeFleet(1);

            operator.eraseNodes(LOST_IDS);
            operator.startNodes(LOST_IDS);
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
            operator.killNodes(List.of(1));
            assertThat(operator.exportFleet(2)).hasSameElementsAs(updatedFleet);
        });
    }

    @Test
    void statusShowsTheProgressOfTheRepair() {
        OperatedCluster.runSeeds(3, operator -> {
            storeFleetAndLoseMajority(operator);
            operator.cluster.network.setResponseDelay(
                    response -> Duration.ofMillis(response instanceof Claims ? 500 : 0));
            CompletableFuture<String> result =
                    operator.cluster.startRecovery(List.of(1), false).result();
            List<String> problems = new ArrayList<>();
            while (!result.isDone()) {
                problems.addAll(operator.getStatus(1).getProblemsList());
            }
            assertThat(problems)
                    .anyMatch(problem -> problem.startsWith("A recovery is in progress: 0 of 2 partitions serve"));
            assertThat(operator.tryStoreFleet(1))
                    .as("updates at the end of the command")
                    .isTrue();
        });
    }

    @Test
    void dryRunAndRunOnAWorkingClusterChangeNothing() {
        OperatedCluster.runSeeds(3, operator -> {
            storeFleetAndLoseMajority(operator);
            OperatorHost.Command dryRun = operator.cluster.startRecovery(List.of(1), true);
            operator.waitUntil("the dry run", dryRun.result()::isDone);
            assertThat(dryRun.output()).contains("Rebuilding control and 2 of 2 partitions on nodes 1.");

            operator.startNodes(LOST_IDS);
            operator.waitUntilReady(NODE_IDS);
            operator.recoverNodes(NODE_IDS);
            assertThat(operator.cluster.getLatestView().getState().hasGeneration())
                    .isFalse();
        });
    }

    @Test
    void partitionsWithALeaderAreLeftAlone() {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(NODE_IDS, Roles.CONTROL);
            operator.setRoles(List.of(4, 5, 6), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(4);
            operator.killNodes(LOST_IDS);

            OperatorHost.Command command = operator.cluster.startRecovery(List.of(1, 4, 5, 6), false);
            while (!command.result().isDone()) {
                assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
            }
            assertThat(command.output()).contains("Rebuilding control and 0 of 2 partitions on nodes 1,4-6.");
            operator.waitUntil("a control leader", () -> operator.getStatus(4).hasControlLeader());
        });
    }

    /** The lost nodes were only paused, and still have a majority, a leader and open streams. */
    @Test
    void lostNodesThatResumeExitAndNeverServeAgain() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            operator.cluster.start();
            operator.storeFleet(4);
            operator.runFor(1);
            LOST_IDS.forEach(id -> operator.getMachine(id).getProcess().setPaused(true));
            operator.recoverNodes(List.of(1));
            List<Update> fleet = operator.storeFleet(4);

            List<CompletableFuture<String>> exits =
                    LOST_IDS.stream().map(operator.cluster::expectExit).toList();
            LOST_IDS.forEach(id -> operator.getMachine(id).getProcess().setPaused(false));
            operator.runFor(3);
            assertThat(exits).allMatch(exit -> exit.getNow("").contains("has missed a recovery"));
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);

            operator.killNodes(List.of(1, 4));
            operator.startNodes(LOST_IDS);
            operator.runFor(10);
            assertThat(operator.tryStoreFleet(2))
                    .as("the lost nodes acknowledge updates")
                    .isFalse();
        });
    }

    /** The recovered cluster has dropped the lost nodes, so it announces itself to neither. */
    @Test
    void lostNodesExitWhenTheyCallANodeThatDoesNotListThem() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            operator.runFor(1);
            recoverWithoutRunningNodes(operator);
            operator.setSeeds(List.of(1, 4, 5));
            operator.startNodes(List.of(4, 5));
            operator.waitUntilReady(List.of(4, 5));
            LOST_IDS.forEach(id -> operator.drainNode(id, 1));
            operator.waitUntil(
                    "three members",
                    () -> operator.cluster.getNode(1).views.get().getNodeCount() == 3);
            operator.killNodes(List.of(1));
            operator.startNodes(List.of(1));
            operator.waitUntilReady(List.of(1));

            List<CompletableFuture<String>> exits =
                    LOST_IDS.stream().map(operator.cluster::expectExit).toList();
            operator.cluster.network.healLinks();
            operator.runFor(5);

            assertThat(exits).allMatch(exit -> exit.getNow("").contains("has missed a recovery"));
        });
    }

    @Test
    void lostNodeRelaysTheRecoveryAfterItsRestartAndCanBeRecoveredWithTheOthers() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            operator.runFor(1);
            recoverWithoutRunningNodes(operator);
            operator.cluster.network.healLinks();
            isolateNodes(operator, List.of(3), List.of(1, 2));
            CompletableFuture<String> firstExit = operator.cluster.expectExit(2);
            operator.waitUntil("the exit of node 2", firstExit::isDone);
            operator.killNodes(List.of(1, 2));

            CompletableFuture<String> secondExit = operator.cluster.expectExit(3);
            operator.cluster.network.healLinks();
            operator.startNodes(List.of(2));
            operator.runFor(5);
            assertThat(secondExit.getNow("")).contains("has missed a recovery");

            operator.killNodes(List.of(3));
            operator.startNodes(List.of(3));
            operator.recoverNodes(LOST_IDS);
            assertThat(operator.exportFleet(2)).hasSameElementsAs(fleet);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleSurvivorResumesAfterTheLostNodesAreDrained(boolean recoversAgain) {
        OperatedCluster.runSeeds(3, operator -> {
            List<Update> fleet = storeFleetAndLoseMajority(operator);
            operator.recoverNodes(List.of(1));
            LOST_IDS.forEach(id -> operator.drainNode(id, 1));
            operator.runFor(10);
            if (recoversAgain) {
                operator.killNodes(List.of(1));
                operator.startNodes(List.of(1));
                operator.recoverNodes(List.of(1));
                operator.runFor(2);
            }

            operator.killNodes(List.of(1));
            operator.setSeeds(List.of(1));
            operator.startNodes(List.of(1));

            operator.waitUntilReady(List.of(1));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    /** Control runs on a disk from before nodes 3 and 4 joined, which are no seeds and have all trucks. */
    @Test
    void findsRunningNodesThatNoViewOfTheNamedOnesLists() {
        OperatedCluster.runSeeds(2, operator -> {
            operator.setSeeds(List.of(1));
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(2));
            operator.setRoles(List.of(1), Roles.CONTROL);
            operator.setRoles(List.of(2, 3, 4), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.startNodes(List.of(1, 2));
            operator.storeFleet(2);
            operator.killNodes(List.of(1));
            SimulatedDisk.Image image = operator.getMachine(1).getStoredFiles();
            operator.startNodes(List.of(1, 3, 4));
            operator.waitUntil(
                    "three replicas",
                    () -> operator.cluster.getLatestView().getState().getPartitionsList().stream()
                            .allMatch(
                                    group -> group.getTargetNodeIdsCount() == 3 && group.getMovingSinceVersion() == 0));
            List<Update> fleet = operator.storeFleet(3);
            operator.killNodes(List.of(1));
            operator.eraseNodes(List.of(2));
            operator.getMachine(1).restoreDisk(image);
            operator.startNodes(List.of(1));

            CompletableFuture<String> result =
                    operator.cluster.startRecovery(List.of(1), false).result();
            operator.waitUntil("the refusal", result::isDone);
            assertThat(result.join()).contains("Node 3 is running and has replicas");

            operator.recoverNodes(List.of(1, 3, 4));
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void gatewayThatMissedTheRecoveryFollowsIt() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            List<Update> fleet = storeFleetAndLoseMajority(operator);
            operator.killNodes(List.of(4));
            operator.recoverNodes(List.of(1));

            operator.startNodes(List.of(4));
            operator.waitUntilReady(List.of(4));
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void gatewayRestartsIfTheRecoveryHasLostAddedPartitions() {
        OperatedCluster.runSeeds(5, operator -> {
            operator.setRoles(List.of(5), Roles.GATEWAY);
            operator.cluster.start();
            operator.storeFleet(5);
            operator.killNodes(List.of(4));
            operator.runFor(8);
            var request = AddPartitionsRequest.newBuilder().setPartitionCount(4).build();
            assertThat(operator.sendRequest(5, SkylineGrpc.getAddPartitionsMethod(), request))
                    .isPresent();
            operator.waitUntil(
                    "the growth", () -> operator.cluster.getNode(5).views.get().getPartitionCount() == 4);
            operator.getMachine(5).getProcess().setPaused(true);
            operator.eraseNodes(NODE_IDS);
            operator.startNodes(List.of(4));
            operator.recoverNodes(List.of(4));
            operator.startNodes(NODE_IDS);

            CompletableFuture<String> exit = operator.cluster.expectExit(5);
            operator.getMachine(5).getProcess().setPaused(false);
            operator.runFor(15);
            assertThat(exit.getNow("")).contains("from 4 to 2 partitions");

            operator.killNodes(List.of(5));
            operator.startNodes(List.of(5));
            operator.waitUntil("the acknowledgements", () -> operator.tryStoreFleet(5));
        });
    }

    /** Nodes 1 and 2 keep their disks, so nothing may be lost, wherever the commands and the nodes are killed. */
    @Test
    void interruptedAndConcurrentRunsKeepAllPromisesUnderLoad() {
        assertThat(SeedRunner.findViolations(8, RecoverCommandTest::runInterruptedRecoveries))
                .isEmpty();
    }

    private static void runInterruptedRecoveries(Simulation simulation) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), violations);
        run.feeds.readAcrossRecoveries();
        run.startLoad(Duration.ofMillis(200));
        List<Integer> survivorIds = List.of(1, 2);
        List<SimulatedMachine> survivors = run.cluster.machines.subList(0, 2);
        SimulatedMachine lost = run.cluster.machines.getLast();
        lost.stop(true);
        survivors.getLast().stop(true);
        survivors.getLast().start();

        for (int round = 0; round < 3; round++) {
            // The prepare follows 2 s of settling and the probe of the lost node.
            CompletableFuture<Void> prepared = new CompletableFuture<>();
            run.cluster.network.setObserver((_, _, message) -> {
                if (message instanceof RecoverySignal) {
                    prepared.complete(null);
                }
            });
            List<OperatorHost.Command> commands = Stream.generate(() -> run.cluster.startRecovery(survivorIds, false))
                    .limit(simulation.drawBoolean(0.3) ? 2 : 1)
                    .toList();
            simulation.runUntil(prepared::isDone, Duration.ofSeconds(10));
            simulation.runFor(simulation.drawDuration(0, 400));
            commands.forEach(command -> command.process().kill());
            survivors.stream().filter(_ -> simulation.drawBoolean(0.5)).forEach(machine -> machine.stop(true));
            survivors.forEach(SimulatedMachine::start);
            simulation.runFor(simulation.drawDuration(0, 3_000));
        }
        run.cluster.recoverNodes(survivorIds);

        lost.emptyDisk();
        lost.start();
        run.awaitRecovery();
        run.checkHistory(true);
        assertThat(violations.getDescriptions()).isEmpty();
    }

    /** Cuts {@link #LOST_IDS} off from all other machines, and recovers node 1. */
    private static void recoverWithoutRunningNodes(OperatedCluster operator) {
        OperatorHost.Command command = operator.cluster.startRecovery(List.of(1), false);
        isolateNodes(operator, LOST_IDS, List.of(1, 4, 5, command.process().getNodeId()));
        operator.waitUntil("the recovery", command.result()::isDone);
        assertThat(command.result()).isCompletedWithValue("");
    }

    private static void isolateNodes(OperatedCluster operator, List<Integer> nodeIds, List<Integer> otherIds) {
        for (int nodeId : nodeIds) {
            for (int otherId : otherIds) {
                operator.cluster.network.blockLink(nodeId, otherId);
                operator.cluster.network.blockLink(otherId, nodeId);
            }
        }
    }

    private static List<Update> storeFleetAndLoseMajority(OperatedCluster operator) {
        operator.cluster.start();
        List<Update> fleet = operator.storeFleet(1);
        operator.runFor(1);
        operator.killNodes(LOST_IDS);
        operator.runFor(6);
        return fleet;
    }
}
