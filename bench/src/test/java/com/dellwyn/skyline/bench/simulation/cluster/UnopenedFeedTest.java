package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that cannot create the files of a partition. */
final class UnopenedFeedTest {
    @Test
    void nodeReportsTheCauseAndRejoinsAfterTheRepair() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
            cluster.start();
            SimulatedMachine machine = cluster.machines.getLast();
            machine.stop(false);
            machine.start();
            Path feedDirectory = machine.getDisk().getDirectory().resolve("feed/0");
            assertThatNoException().isThrownBy(() -> {
                Files.createDirectories(feedDirectory);
                Files.move(feedDirectory, machine.getDisk().getDirectory().resolve("moved"));
                Files.createFile(feedDirectory);
            });

            simulation.runFor(Duration.ofSeconds(20));

            Member member = cluster.getLatestView().findMember(3).orElseThrow();
            assertThat(member.getDown()).as("down").isFalse();
            assertThat(member.getStorageFailures().getCausesByGroupMap()).containsOnlyKeys(0);
            assertThat(member.getStorageFailures().getCausesByGroupOrThrow(0)).contains("feed/0");
            assertThat(cluster.getNode(3).isReady()).as("ready").isFalse();

            assertThatNoException().isThrownBy(() -> Files.delete(feedDirectory));
            simulation.requireWithin(Duration.ofSeconds(30), "no recovery", cluster::findPendingWork);
        });
    }

    @Test
    void newNodeThatCanOpenNoFeedKeepsReportingThat() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.startNodes(List.of(1, 2, 3));
            operator.waitUntilReady(List.of(1, 2, 3));
            operator.startNodes(List.of(4));
            Path directory = operator.getMachine(4).getDisk().getDirectory();
            operator.waitUntil(
                    "the admission",
                    () -> operator.cluster.getLatestView().findMember(4).isPresent());
            assertThatNoException().isThrownBy(() -> {
                Files.createDirectories(directory.resolve("feed"));
                for (Path file : listFeedPaths(operator, 4)) {
                    Files.createFile(file);
                }
            });
            operator.waitUntil("the report", () -> reportsFailure(operator));

            assertThat(simulation.runUntil(() -> !reportsFailure(operator), Duration.ofMinutes(2)))
                    .as("the failure has ended")
                    .isFalse();
            assertThat(operator.cluster.getNode(4).isReady()).as("ready").isFalse();
            assertThat(operator.getStatus(1).getProblemsList())
                    .singleElement(STRING)
                    .contains("Replicas of node 4 are down", "feed/");
            assertThat(hostsPartition(operator, 4)).as("assigned").isFalse();

            for (Path file : listFeedPaths(operator, 4)) {
                assertThatNoException().isThrownBy(() -> Files.delete(file));
            }
            waitUntilRepaired(operator);
        });
    }

    /** Its replicas open, and fail only at the snapshot of their leader. */
    @Test
    void nodeThatCanStoreNoSnapshotKeepsReportingThatAfterItsReplicasHaveMoved() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.cluster.start();
            operator.storeFleetUntilSnapshots(1);
            operator.startNodes(List.of(4));
            Path directory = operator.getMachine(4).getDisk().getDirectory().resolve("raft/snapshots");
            operator.waitUntil("the snapshot directory", () -> Files.exists(directory));
            simulation.expectError("NoSuchFileException: " + directory);
            assertThatNoException().isThrownBy(() -> Files.delete(directory));
            operator.waitUntil("the report", () -> reportsFailure(operator));

            assertThat(simulation.runUntil(() -> !reportsFailure(operator), Duration.ofMinutes(1)))
                    .as("the failure has ended")
                    .isFalse();
            assertThat(hostsPartition(operator, 4)).as("assigned").isFalse();

            assertThatNoException().isThrownBy(() -> Files.createDirectory(directory));
            waitUntilRepaired(operator);
        });
    }

    /** Like a full volume, on which the deletion of the failed replica frees just enough for the probe. */
    @Test
    void nodeThatPassesEachProbeAndFailsAgainGetsItsNextReplicaAfterABackoff() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.cluster.start();
            operator.storeFleetUntilSnapshots(1);
            operator.startNodes(List.of(4));
            Path directory = operator.getMachine(4).getDisk().getDirectory().resolve("raft/snapshots");
            operator.waitUntil("the snapshot directory", () -> Files.exists(directory));
            simulation.expectError("NoSuchFileException: " + directory);

            for (int backoffSeconds : List.of(0, 30, 60)) {
                assertThatNoException().isThrownBy(() -> Files.delete(directory));
                operator.waitUntil("the report", () -> reportsFailure(operator));
                operator.waitUntil("the moves", () -> !hostsPartition(operator, 4));
                simulation.runFor(Duration.ofSeconds(5));
                assertThatNoException().isThrownBy(() -> Files.createDirectory(directory));

                if (backoffSeconds > 0) {
                    assertThat(simulation.runUntil(
                                    () -> !reportsFailure(operator), Duration.ofSeconds(backoffSeconds - 10)))
                            .as("the failure has ended before the backoff of %d s", backoffSeconds)
                            .isFalse();
                }
                assertThat(simulation.runUntil(() -> !reportsFailure(operator), Duration.ofSeconds(10)))
                        .as("the failure has ended after the backoff of %d s", backoffSeconds)
                        .isTrue();
            }
            waitUntilRepaired(operator);
        });
    }

    private static void waitUntilRepaired(OperatedCluster operator) {
        operator.waitUntil("a new replica", () -> hostsPartition(operator, 4));
        operator.waitUntil("the end of the moves", () -> operator.cluster.findPendingWork() == null);
        operator.waitUntilReady(List.of(4));
        assertThat(operator.getStatus(1).getProblemsList()).isEmpty();
    }

    private static boolean reportsFailure(OperatedCluster operator) {
        return operator.cluster
                .getLatestView()
                .findMember(4)
                .filter(Member::hasStorageFailures)
                .isPresent();
    }

    private static boolean hostsPartition(OperatedCluster operator, int nodeId) {
        return operator.cluster.getLatestView().getState().getPartitionsList().stream()
                .anyMatch(group -> StateView.getHostNodeIds(group).contains(nodeId));
    }

    private static List<Path> listFeedPaths(OperatedCluster operator, int nodeId) {
        Path directory = operator.getMachine(nodeId).getDisk().getDirectory();
        return IntStream.range(0, operator.cluster.settings.partitionCount())
                .mapToObj(partition -> directory.resolve("feed/" + partition))
                .toList();
    }
}
