package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Membership;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The control group loses its log or its latest versions, after replicas have moved. */
final class ControlRestoreTest {
    private static final int SEED_COUNT = 2;
    private static final List<Integer> CONTROL_IDS = List.of(1, 2, 3);
    private static final List<Integer> OLD_IDS = List.of(4, 5, 6);
    private static final List<Integer> GATEWAY_IDS = List.of(7);
    private static final List<Integer> NEW_IDS = List.of(8, 9, 10);
    private static final List<Integer> FIRST_IDS = List.of(1, 2, 3);
    private static final List<Integer> ALL_SEED_IDS = List.of(1, 2, 3, 4, 5, 6);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionsSurviveAnOldControlState(boolean usesOldDisks) {
        assertThat(SeedRunner.findViolations(SEED_COUNT, simulation -> runScenario(simulation, usesOldDisks)))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfControlDuringADrainKeepsAllPromisesUnderLoad(boolean usesOldDisks) {
        assertThat(SeedRunner.findViolations(SEED_COUNT, simulation -> runUnderLoad(simulation, usesOldDisks)))
                .isEmpty();
    }

    /** The later nodes have later placements, but of a history that no longer exists. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true", "3, false"})
    void nodesThatJoinedAfterARestoredCopyDoNotTakeItsPartitions(int replacedCount, boolean startsAllTogether) {
        restoreEarlierCopies(replacedCount, startsAllTogether, List.of(1, 2, 3));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false", "2, true", "3, false", "3, true"})
    void seedsThatJoinedAfterARestoredCopyDoNotTakeItsPartitions(int replacedCount, boolean startsAllTogether) {
        restoreEarlierCopies(replacedCount, startsAllTogether, ALL_SEED_IDS);
    }

    /** The restored nodes have served, and only one of them runs with the later nodes. */
    @ParameterizedTest
    @CsvSource({"2, 3", "2, 1", "3, 3"})
    void laterNodesDoNotOverwriteARestoredNodeWhosePeersAreDown(int replacedCount, int restoredId) {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> laterIds = rollBackReplacements(operator, replacedCount, ALL_SEED_IDS);
            operator.startNodes(FIRST_IDS);
            operator.waitUntilReady(FIRST_IDS);
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(FIRST_IDS);
            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();

            operator.startNodes(laterIds);
            operator.startNodes(List.of(restoredId));
            operator.runFor(30);
            operator.startNodes(
                    FIRST_IDS.stream().filter(id -> id != restoredId).toList());
            operator.runFor(15);

            assertThat(exits).allMatch(exit -> exit.getNow("").contains("joined after the copies"));
            FIRST_IDS.forEach(id -> assertThat(operator.exportFleet(id)).hasSameElementsAs(fleet));
        });
    }

    /** The restored nodes have not served. One that meets a working later cluster alone equals an old disk, and joins it. */
    @ParameterizedTest
    @CsvSource({"2, 0, 3", "2, 15, 3", "3, 0, 3", "3, 15, 6"})
    void oneHistorySurvivesIfTheLaterNodesStartFirst(int replacedCount, int intervalSeconds, int expectedNodeCount) {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> laterIds = rollBackReplacements(operator, replacedCount, ALL_SEED_IDS);
            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();

            operator.startNodes(laterIds);
            for (int nodeId : FIRST_IDS.reversed()) {
                operator.runFor(intervalSeconds);
                operator.startNodes(List.of(nodeId));
            }
            operator.runFor(20);

            assertThat(exits).allMatch(exit -> exit.isDone() == (expectedNodeCount == FIRST_IDS.size()));
            List<Update> fleet = operator.storeFleet(1);
            ALL_SEED_IDS
                    .subList(0, expectedNodeCount)
                    .forEach(id -> assertThat(operator.exportFleet(id)).hasSameElementsAs(fleet));
        });
    }

    @Test
    void restoredPartitionsThatServeWithoutControlDoNotFollowLaterNodes() {
        serveWithoutRestoredControl(false);
    }

    @Test
    void restoredPartitionsThatHaveServedWithoutControlDoNotFollowLaterNodes() {
        serveWithoutRestoredControl(true);
    }

    /** The later nodes have no control role, so they offer their placement to the restored control group. */
    @ParameterizedTest
    @CsvSource({"true, 3", "false, 2"})
    void restoredControlDoesNotMergeALaterPlacementWhileAPartitionIsDown(boolean servesWithControl, int stoppedCount) {
        OperatedCluster.runSeeds(6, operator -> {
            List<Integer> laterIds = List.of(7, 8, 9);
            operator.setRoles(laterIds, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            rollBackSeparateRoles(operator, laterIds, OLD_IDS);
            operator.startNodes(servesWithControl ? ALL_SEED_IDS : OLD_IDS);
            List<Update> fleet = operator.storeFleet(4);
            operator.runFor(2);
            List<Integer> stoppedIds = OLD_IDS.subList(0, stoppedCount);
            operator.killNodes(stoppedIds);
            operator.killNodes(CONTROL_IDS);
            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();

            operator.startNodes(CONTROL_IDS);
            operator.startNodes(laterIds);
            operator.runFor(15);
            operator.startNodes(stoppedIds);
            operator.runFor(10);

            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
            assertThat(exits).allMatch(exit -> exit.getNow("").contains("joined after the copies"));
        });
    }

    /** Control cannot tell this from a start on old disks, so it waits. */
    @Test
    void restoredPartitionsThatControlHasNeverSeenKeepTheirUpdates() {
        OperatedCluster.runSeeds(6, operator -> {
            List<Integer> laterIds = List.of(7, 8, 9);
            operator.setRoles(laterIds, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            rollBackSeparateRoles(operator, laterIds, OLD_IDS);
            operator.startNodes(OLD_IDS);
            List<Update> fleet = operator.storeFleet(4);
            operator.killNodes(OLD_IDS);

            laterIds.forEach(id -> {
                var unused = operator.cluster.expectExit(id);
            });
            operator.startNodes(CONTROL_IDS);
            operator.startNodes(laterIds);
            operator.runFor(20);
            assertThat(operator.getStatus(1).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Node 7 has a later placement than control"));
            operator.startNodes(OLD_IDS);
            operator.runFor(10);

            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    /** The later leaders still count node 6 as a voter, and know its address. */
    @Test
    void pausedLaterLeadersDoNotOverwriteAReplicaThatHasServedWithoutControl() {
        OperatedCluster.runSeeds(6, operator -> {
            List<Integer> laterIds = List.of(7, 8, 9);
            operator.setRoles(List.of(9), Roles.CONTROL);
            rollBackSeparateRoles(operator, laterIds, List.of(1, 2, 3, 4, 5), true);
            operator.startNodes(OLD_IDS);
            List<Update> fleet = operator.storeFleet(4);
            operator.killNodes(List.of(4, 5));

            laterIds.forEach(id -> operator.getMachine(id).getProcess().setPaused(false));
            operator.runFor(15);
            operator.startNodes(List.of(4, 5));
            operator.runFor(10);

            OLD_IDS.forEach(id -> assertThat(operator.exportFleet(id)).hasSameElementsAs(fleet));
        });
    }

    @Test
    void laterNodeWithOnlyAControlReplicaExits() {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(List.of(7), Roles.CONTROL);
            rollBackSeparateRoles(operator, List.of(7), List.of(1));
            operator.startNodes(ALL_SEED_IDS);
            operator.waitUntilReady(ALL_SEED_IDS);

            CompletableFuture<String> exit = operator.cluster.expectExit(7);
            operator.startNodes(List.of(7));
            operator.runFor(10);

            assertThat(exit.getNow("")).contains("joined after the copies");
        });
    }

    @Test
    void laterNodesExitIfTheyReachTheRestoredNodesOnlyAfterAMinute() {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> laterIds = rollBackReplacements(operator, 2, FIRST_IDS, true);
            for (int laterId : laterIds) {
                FIRST_IDS.forEach(id -> operator.cluster.network.blockLink(laterId, id));
                FIRST_IDS.forEach(id -> operator.cluster.network.blockLink(id, laterId));
            }
            operator.startNodes(FIRST_IDS);
            operator.runFor(6);

            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();
            laterIds.forEach(id -> operator.getMachine(id).getProcess().setPaused(false));
            operator.runFor(65);
            operator.cluster.network.healLinks();
            operator.runFor(10);

            assertThat(exits).allMatch(exit -> exit.getNow("").contains("joined after the copies"));
        });
    }

    @Test
    void restoredControlDoesNotMergeThePlacementOfALaterGateway() {
        startLaterGatewayBeforeRestoredPartitions(false);
    }

    @ParameterizedTest
    @ValueSource(strings = {Roles.COORDINATOR, Roles.CONTROL})
    void restoredControlDoesNotMergeThePlacementOfALaterNodeWithoutPartitions(String role) {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(List.of(7), role);
            operator.setRoles(List.of(8, 9), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            List<Update> fleet = rollBackSeparateRoles(
                    operator, List.of(7, 8, 9), role.equals(Roles.CONTROL) ? List.of(1, 5, 6) : List.of(5, 6));
            operator.setSeeds(CONTROL_IDS);
            var unused = operator.cluster.expectExit(7);

            operator.startNodes(CONTROL_IDS);
            operator.runFor(5);
            operator.startNodes(List.of(7));
            operator.runFor(10);
            operator.startNodes(OLD_IDS);

            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
            operator.storeFleet(4);
        });
    }

    /** Only control is on old disks, so the placement of the gateway is the current one. */
    @Test
    void controlOnOldDisksAdoptsALaterPlacementOnlyInARecovery() {
        OperatedCluster.runSeeds(6, operator -> {
            List<Integer> hostIds = List.of(6, 8, 9);
            operator.setRoles(CONTROL_IDS, Roles.CONTROL);
            operator.setRoles(GATEWAY_IDS, Roles.GATEWAY);
            operator.setRoles(List.of(4, 5, 6, 8, 9), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.cluster.start();
            operator.killNodes(CONTROL_IDS);
            Map<Integer, SimulatedDisk.Image> copies =
                    Maps.toMap(CONTROL_IDS, id -> operator.getMachine(id).getStoredFiles());
            operator.startNodes(List.of(1, 2, 3, 7, 8, 9));
            operator.waitUntilReady(List.of(7, 8, 9));
            List.of(4, 5).forEach(id -> operator.drainNode(id, 7));
            List<Update> fleet = operator.storeFleet(7);
            operator.killNodes(List.of(1, 2, 3, 4, 5, 6, 8, 9));
            copies.forEach((id, copy) -> operator.getMachine(id).restoreDisk(copy));

            operator.startNodes(CONTROL_IDS);
            operator.runFor(15);
            operator.startNodes(hostIds);
            operator.runFor(20);
            assertThat(operator.cluster.getNode(1).views.get().getReplicaNodeIds(0))
                    .hasSameElementsAs(OLD_IDS);
            assertThat(operator.exportFleet(8)).hasSameElementsAs(fleet);
            assertThat(operator.getStatus(8).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Node 6 has a later placement than control"));

            operator.recoverNodes(operator.cluster.listRunningIds());
            operator.waitUntilReady(List.of(6, 7, 8, 9));
            assertThat(operator.exportFleet(7)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void restoredPartitionsServeIfTheLaterGatewayStartsEmpty() {
        startLaterGatewayBeforeRestoredPartitions(true);
    }

    /** Node 7 is the later gateway. Nodes 8 and 9 replace two partition nodes, and stay stopped after the rollback. */
    private static void startLaterGatewayBeforeRestoredPartitions(boolean erasesGateway) {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(GATEWAY_IDS, Roles.GATEWAY);
            operator.setRoles(List.of(8, 9), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            List<Update> fleet = rollBackSeparateRoles(operator, List.of(7, 8, 9), List.of(4, 5));
            operator.setSeeds(CONTROL_IDS);
            if (erasesGateway) {
                operator.eraseNodes(GATEWAY_IDS);
            }

            operator.startNodes(GATEWAY_IDS);
            operator.startNodes(CONTROL_IDS);
            operator.runFor(20);
            operator.startNodes(OLD_IDS);
            operator.runFor(20);

            assertThat(operator.getStatus(4).getPartitionsList())
                    .allSatisfy(
                            partition -> assertThat(partition.getReplicasList()).hasSameElementsAs(OLD_IDS));
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
            operator.storeFleet(4);
            operator.waitUntilReady(GATEWAY_IDS);
            List<Update> updatedFleet = operator.storeFleet(7);
            assertThat(operator.exportFleet(4)).hasSameElementsAs(updatedFleet);
        });
    }

    /** Its disk has the record of a rejoin without control, as after a rollback. */
    @Test
    void nodeThatHasServedWithoutControlReturnsAfterItsReplacement() {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(CONTROL_IDS, Roles.CONTROL);
            operator.setRoles(List.of(4, 5, 6, 7), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.cluster.start();
            operator.killNodes(ALL_SEED_IDS);
            operator.startNodes(OLD_IDS);
            operator.storeFleet(4);
            operator.killNodes(List.of(6));
            operator.startNodes(List.of(1, 2, 3, 7));
            operator.waitUntilReady(List.of(7));
            operator.drainNode(6, 4);
            List<Update> fleet = operator.storeFleet(4);

            operator.startNodes(List.of(6));
            operator.waitUntilReady(List.of(6));

            assertThat(operator.exportFleet(6)).hasSameElementsAs(fleet);
        });
    }

    /** Its disk equals that of a restored node that meets the later nodes, but its peers have followed the move. */
    @Test
    void nodeThatHasServedWithoutControlReturnsAfterControlHasBeenReplacedToo() {
        OperatedCluster.runSeeds(6, operator -> {
            operator.setRoles(List.of(1, 2, 3, 8, 9), Roles.CONTROL);
            operator.setRoles(List.of(4, 5, 6, 7), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.cluster.start();
            operator.killNodes(ALL_SEED_IDS);
            operator.startNodes(OLD_IDS);
            operator.storeFleet(4);
            operator.killNodes(List.of(6));
            operator.startNodes(List.of(1, 2, 3, 7, 8, 9));
            operator.waitUntilReady(List.of(7, 8, 9));
            List.of(6, 1, 2).forEach(id -> operator.drainNode(id, 4));

            operator.startNodes(List.of(6));

            operator.waitUntilReady(List.of(6));
        });
    }

    private static void serveWithoutRestoredControl(boolean stopsPartitions) {
        OperatedCluster.runSeeds(6, operator -> {
            List<Integer> laterIds = List.of(7, 8, 9);
            rollBackSeparateRoles(operator, laterIds, ALL_SEED_IDS);

            operator.startNodes(OLD_IDS);
            List<Update> fleet = operator.storeFleet(4);
            List<Integer> stoppedIds = stopsPartitions ? List.of(5, 6) : List.of();
            operator.killNodes(stoppedIds);
            operator.startNodes(laterIds);
            operator.runFor(10);
            operator.killNodes(OLD_IDS);
            operator.startNodes(OLD_IDS);

            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    private static List<Update> rollBackSeparateRoles(
            OperatedCluster operator, List<Integer> laterIds, List<Integer> drainedIds) {
        return rollBackSeparateRoles(operator, laterIds, drainedIds, false);
    }

    /** Replaces {@code drainedIds} by {@code laterIds}, stops all, and restores the disks of the control and partition nodes. Returns the restored fleet. */
    private static List<Update> rollBackSeparateRoles(
            OperatedCluster operator, List<Integer> laterIds, List<Integer> drainedIds, boolean pausesLaterNodes) {
        List<Integer> earlierIds = ALL_SEED_IDS;
        operator.setRoles(CONTROL_IDS, Roles.CONTROL);
        operator.setRoles(OLD_IDS, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
        operator.cluster.start();
        List<Update> fleet = operator.storeFleet(4);
        operator.runFor(2);
        operator.killNodes(earlierIds);
        Map<Integer, SimulatedDisk.Image> copies =
                Maps.toMap(earlierIds, id -> operator.getMachine(id).getStoredFiles());
        operator.startNodes(earlierIds);
        operator.startNodes(laterIds);
        operator.waitUntilReady(laterIds);
        drainedIds.forEach(id -> operator.drainNode(id, drainedIds.contains(4) ? 7 : 4));
        operator.killNodes(earlierIds);
        stopLaterNodes(operator, laterIds, pausesLaterNodes);
        operator.setSeeds(Stream.concat(CONTROL_IDS.stream(), laterIds.stream()).toList());
        copies.forEach((id, copy) -> operator.getMachine(id).restoreDisk(copy));
        operator.runFor(2);
        return fleet;
    }

    private static void stopLaterNodes(OperatedCluster operator, List<Integer> laterIds, boolean pausesLaterNodes) {
        if (pausesLaterNodes) {
            laterIds.forEach(id -> operator.getMachine(id).getProcess().setPaused(true));
        } else {
            operator.killNodes(laterIds);
        }
    }

    /** Node 1 replaces node 7 as a voter. A replica of a second control group would have brought its own log. */
    @Test
    void founderThatHasMetAnOldViewDoesNotUndoADrain() {
        // A snapshot would replace the founder's log, so the interval is higher than the number of entries.
        ClusterSettings settings = new ClusterSettings(4, 2, 600, 10_000, 2, 0, Duration.ofMillis(1));
        List<String> violations = SeedRunner.findViolations(SEED_COUNT, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, settings);
            List<Integer> laterIds = List.of(5, 6, 7);
            startFoundersBesideOldView(operator, laterIds, true);
            operator.runFor(30);
            assertThat(operator.getStatus(4).hasControlLeader())
                    .as("a second control group")
                    .isFalse();
            operator.runFor(3);
            operator.killNodes(List.of(1));
            operator.runFor(18);
            operator.killNodes(List.of(2, 3, 4));
            operator.setSeeds(laterIds);
            operator.startNodes(List.of(5, 6, 7, 4));
            waitUntilMember(operator, 4);
            // Node 1 deletes its replica if the answers to its removal check arrive before the assignment.
            operator.cluster.network.setResponseDelay(
                    response -> Duration.ofSeconds(response instanceof Membership ? 2 : 0));
            operator.startNodes(List.of(1));
            waitUntilMember(operator, 1);
            operator.waitUntil(
                    "the start of the drain",
                    () -> operator.sendRequest(
                                    5,
                                    SkylineGrpc.getDrainNodeMethod(),
                                    DrainNodeRequest.newBuilder().setNodeId(7).build())
                            .isPresent());
            operator.runFor(1);
            operator.cluster.network.setResponseDelay(_ -> Duration.ZERO);
            operator.drainNode(7, 5);
            operator.runFor(5);

            for (int round = 0; round < 3; round++) {
                int leaderId = operator.getStatus(5).getControlLeader();
                if (leaderId == 5 || leaderId == 6) {
                    operator.killNodes(List.of(leaderId));
                    operator.runFor(3);
                    operator.startNodes(List.of(leaderId));
                    operator.runFor(10);
                }
            }

            assertThat(operator.getStatus(5).getNodesList())
                    .as("node 7 is still drained")
                    .anyMatch(node -> node.getId() == 7 && node.getDraining());
        });
        assertThat(violations).isEmpty();
    }

    private static void waitUntilMember(OperatedCluster operator, int nodeId) {
        operator.waitUntil(
                "the admission of node " + nodeId,
                () -> operator.cluster.hasRejoined(5)
                        && operator.cluster
                                .getNode(5)
                                .views
                                .get()
                                .findMember(nodeId)
                                .isPresent());
    }

    /** Drains and empties the founders while gateway 4 is down, and starts them while {@code laterIds} are down. */
    private static List<Update> startFoundersBesideOldView(
            OperatedCluster operator, List<Integer> laterIds, boolean awaitsLeaders) {
        operator.setRoles(List.of(4), Roles.GATEWAY);
        operator.cluster.start();
        operator.waitUntil(
                "a view in which the partitions have had leaders",
                () -> !awaitsLeaders
                        || operator.cluster.getNode(4).views.get().getState().getPartitionsList().stream()
                                .allMatch(group -> group.getGeneration() > 0));
        operator.killNodes(List.of(4));
        operator.startNodes(laterIds);
        operator.waitUntilReady(laterIds);
        FIRST_IDS.forEach(id -> operator.drainNode(id, 5));
        List<Update> fleet = operator.storeFleet(5);
        operator.eraseNodes(FIRST_IDS);
        operator.runFor(7);
        operator.killNodes(laterIds);

        operator.startNodes(List.of(1, 2, 3, 4));
        operator.runFor(10);
        return fleet;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainedFoundersOnNewMachinesFindTheRunningControlGroup(boolean awaitsLeaders) {
        OperatedCluster.runSeeds(4, operator -> {
            List<Integer> laterIds = List.of(5, 6, 7);
            List<Update> fleet = startFoundersBesideOldView(operator, laterIds, awaitsLeaders);
            assertThat(operator.tryStoreFleet(1))
                    .as("a second history acknowledges updates")
                    .isFalse();

            operator.startNodes(laterIds);
            operator.runFor(15);
            assertThat(operator.exportFleet(5)).hasSameElementsAs(fleet);
            assertThat(operator.getStatus(4).getControlLeader()).isIn(5, 6, 7);
            List<Update> updatedFleet = operator.storeFleet(1);
            List.of(4, 5).forEach(id -> assertThat(operator.exportFleet(id)).hasSameElementsAs(updatedFleet));
        });
    }

    /** Their state still lists node 3 as a control voter, and they have a majority without it. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1})
    void pausedLaterNodesDoNotOverwriteARestoredNodeWhosePeersAreDown(int restoredId) {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> laterIds = rollBackReplacements(operator, 2, ALL_SEED_IDS, true);
            operator.startNodes(FIRST_IDS);
            operator.waitUntilReady(FIRST_IDS);
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(FIRST_IDS);
            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();

            operator.startNodes(Stream.of(restoredId, 3).distinct().toList());
            operator.runFor(8);
            laterIds.forEach(id -> operator.getMachine(id).getProcess().setPaused(false));
            operator.runFor(30);
            operator.startNodes(restoredId == 3 ? List.of(1, 2) : List.of(2));
            operator.runFor(15);

            assertThat(exits).allMatch(exit -> exit.getNow("").contains("joined after the copies"));
            FIRST_IDS.forEach(id -> assertThat(operator.exportFleet(id)).hasSameElementsAs(fleet));
        });
    }

    /** Its placements then have no higher generation than those of the restored cluster. */
    @Test
    void laterNodeExitsAfterTheRestoredClusterHasMovedItsReplicasToo() {
        OperatedCluster.runSeeds(3, operator -> {
            rollBackReplacements(operator, 1, FIRST_IDS);
            operator.startNodes(List.of(1, 2, 3, 5, 6));
            operator.waitUntilReady(List.of(5, 6));
            List.of(1, 2).forEach(id -> operator.drainNode(id, 3));

            CompletableFuture<String> exit = operator.cluster.expectExit(4);
            operator.startNodes(List.of(4));
            operator.runFor(10);

            assertThat(exit.getNow("")).contains("joined after the copies");
        });
    }

    @Test
    void stoppedNodeRejoinsAfterControlHasRunOnOldDisksAndReplacedANode() {
        OperatedCluster.runSeeds(5, operator -> {
            operator.setRoles(List.of(1, 2, 3, 6), Roles.CONTROL);
            operator.setRoles(List.of(4), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.setRoles(List.of(5), Roles.GATEWAY);
            operator.startNodes(List.of(1, 2, 3, 4, 5));
            List<Update> fleet = operator.storeFleet(4);
            operator.killNodes(CONTROL_IDS);
            Map<Integer, SimulatedDisk.Image> copies =
                    Maps.toMap(CONTROL_IDS, id -> operator.getMachine(id).getStoredFiles());
            operator.startNodes(CONTROL_IDS);
            operator.runFor(3);
            operator.killNodes(List.of(1, 2, 3, 5));
            copies.forEach((id, copy) -> operator.getMachine(id).restoreDisk(copy));
            operator.startNodes(List.of(1, 2, 3, 6));
            operator.waitUntilReady(List.of(6));
            operator.drainNode(3, 4);

            operator.startNodes(List.of(5));
            operator.waitUntil(
                    "the current view",
                    () -> operator.cluster.getNode(5).views.get().findMember(6).isPresent());

            assertThat(operator.exportFleet(5)).hasSameElementsAs(fleet);
        });
    }

    /** Replaces nodes by later ones, stops all, and restores the first nodes' earlier disks. Returns the later nodes. */
    private static List<Integer> rollBackReplacements(
            OperatedCluster operator, int replacedCount, List<Integer> seedIds) {
        return rollBackReplacements(operator, replacedCount, seedIds, false);
    }

    private static List<Integer> rollBackReplacements(
            OperatedCluster operator, int replacedCount, List<Integer> seedIds, boolean pausesLaterNodes) {
        List<Integer> laterIds = List.of(4, 5, 6).subList(0, replacedCount);
        operator.cluster.start();
        operator.storeFleet(1);
        operator.runFor(2);
        operator.killNodes(FIRST_IDS);
        Map<Integer, SimulatedDisk.Image> copies =
                Maps.toMap(FIRST_IDS, id -> operator.getMachine(id).getStoredFiles());
        operator.startNodes(FIRST_IDS);
        operator.startNodes(laterIds);
        operator.waitUntilReady(laterIds);
        FIRST_IDS.subList(0, replacedCount).forEach(id -> operator.drainNode(id, 4));
        operator.storeFleet(4);
        operator.killNodes(FIRST_IDS);
        stopLaterNodes(operator, laterIds, pausesLaterNodes);
        operator.setSeeds(seedIds);
        copies.forEach((id, copy) -> operator.getMachine(id).restoreDisk(copy));
        operator.runFor(2);
        return laterIds;
    }

    private static void restoreEarlierCopies(int replacedCount, boolean startsAllTogether, List<Integer> seedIds) {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> laterIds = rollBackReplacements(operator, replacedCount, seedIds);
            operator.startNodes(FIRST_IDS);
            List<Update> fleet = operator.storeFleet(1);
            if (startsAllTogether) {
                operator.killNodes(FIRST_IDS);
                operator.startNodes(FIRST_IDS);
            }
            List<CompletableFuture<String>> exits =
                    laterIds.stream().map(operator.cluster::expectExit).toList();
            operator.startNodes(laterIds);
            operator.runFor(30);

            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
            operator.storeFleet(1);
            assertThat(operator.getStatus(1).getPartitionsList())
                    .allMatch(partition -> partition.getReplicasList().containsAll(FIRST_IDS));
            assertThat(exits).allMatch(exit -> exit.getNow("").contains("joined after the copies"));
        });
    }

    /** The view no longer assigns the replicas, as after a crash that precedes the sync of their deletion. */
    @Test
    void restartedNodeDeletesTheReplicasThatItsGroupsHaveRemoved() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 4);
            operator.cluster.start();
            operator.storeFleet(2);
            simulation.runFor(Duration.ofSeconds(10));
            SimulatedMachine machine = operator.getMachine(1);
            machine.stop(false);
            Map<String, byte[]> files = new TreeMap<>(machine.getStoredFiles().files());
            machine.start();
            assertThat(operator.countStoredPartitions(1)).isPositive();
            operator.drainNode(1, 2);
            operator.waitUntil("the deletion", () -> operator.countStoredPartitions(1) == 0);

            machine.stop(false);
            files.put("cluster-state.gz", machine.getStoredFiles().files().get("cluster-state.gz"));
            machine.restoreDisk(new SimulatedDisk.Image(files));
            operator.setRoles(List.of(1), Roles.GATEWAY);
            machine.start();
            simulation.runFor(Duration.ofSeconds(10));
            assertThat(operator.cluster.getNode(1).getRecoveredGroupIds()).isNotEmpty();
            machine.stop(false);
            machine.start();
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(operator.cluster.getNode(1).getRecoveredGroupIds()).isEmpty();
        });
    }

    private static void runUnderLoad(Simulation simulation, boolean usesOldDisks) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(7), violations);
        run.cluster.editSettings(settings -> settings.addAllRoles(
                CONTROL_IDS.contains(settings.getNodeId())
                        ? List.of(Roles.CONTROL, Roles.GATEWAY)
                        : List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)));
        run.startLoad(Duration.ofMillis(200));
        List<SimulatedMachine> controlMachines = run.cluster.machines.subList(0, CONTROL_IDS.size());
        controlMachines.forEach(machine -> machine.stop(false));
        Map<SimulatedMachine, SimulatedDisk.Image> disks = Maps.toMap(
                controlMachines, machine -> usesOldDisks ? machine.getStoredFiles() : SimulatedDisk.Image.EMPTY);
        controlMachines.forEach(SimulatedMachine::start);
        run.awaitRecovery();

        run.requests.drainNode(run.cluster.getLatestView().getReplicaNodeIds(0).getFirst());
        simulation.runFor(simulation.drawDuration(300, 5000));
        disks.forEach((machine, disk) -> {
            machine.stop(true);
            machine.restoreDisk(disk);

            machine.start();
        });
        run.cluster.recoverNodes(run.cluster.listRunningIds());
        run.awaitRecovery();
        run.checkHistory(true);
        assertThat(violations.getDescriptions()).isEmpty();
    }

    private static void runScenario(Simulation simulation, boolean usesOldDisks) {
        OperatedCluster operator = new OperatedCluster(simulation, 7);
        operator.setRoles(CONTROL_IDS, Roles.CONTROL);
        operator.setRoles(OLD_IDS, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
        operator.setRoles(NEW_IDS, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
        operator.setRoles(GATEWAY_IDS, Roles.GATEWAY);
        operator.cluster.start();
        operator.killNodes(GATEWAY_IDS);
        operator.killNodes(CONTROL_IDS);
        List<SimulatedDisk.Image> oldDisks = CONTROL_IDS.stream()
                .map(id -> operator.getMachine(id).getStoredFiles())
                .toList();
        operator.startNodes(CONTROL_IDS);
        operator.startNodes(NEW_IDS);
        operator.waitUntilReady(NEW_IDS);
        OLD_IDS.forEach(id -> operator.drainNode(id, 8));
        List<Update> fleet = operator.storeFleet(8);

        long lastVersion = operator.cluster.getLatestView().getVersion();
        operator.killNodes(OLD_IDS);
        operator.killNodes(NEW_IDS);
        operator.eraseNodes(CONTROL_IDS);
        if (usesOldDisks) {
            CONTROL_IDS.forEach(id -> operator.getMachine(id).restoreDisk(oldDisks.get(id - 1)));
        }
        operator.startNodes(CONTROL_IDS);
        // Each absence of the gateway raises the version.
        for (int round = 0;
                usesOldDisks
                        && round < lastVersion
                        && operator.cluster.getNode(1).views.get().getVersion() <= lastVersion;
                round++) {
            operator.startNodes(GATEWAY_IDS);
            simulation.runFor(Duration.ofSeconds(2));
            operator.killNodes(GATEWAY_IDS);
            simulation.runFor(Duration.ofSeconds(6));
        }
        if (!usesOldDisks) {
            operator.startNodes(GATEWAY_IDS);
            simulation.runFor(Duration.ofSeconds(20));
            operator.killNodes(GATEWAY_IDS);
        }
        StateView oldView = operator.cluster.getNode(1).views.get();
        assertThat(oldView.getVersion() > lastVersion).isEqualTo(usesOldDisks);
        assertThat(oldView.getReplicaNodeIds(0)).hasSameElementsAs(OLD_IDS);

        if (simulation.drawBoolean(0.5)) {
            operator.startNodes(OLD_IDS);
            simulation.runFor(Duration.ofSeconds(10));
            assertThat(operator.tryStoreFleet(4))
                    .as("drained nodes acknowledge updates")
                    .isFalse();
        }
        operator.startNodes(NEW_IDS);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(NEW_IDS.stream().mapToLong(operator::countStoredPartitions).sum())
                .as("stored replicas")
                .isPositive();
        operator.setSeeds(List.of(1, 2, 3, 8));
        operator.recoverNodes(operator.cluster.listRunningIds());
        operator.startNodes(GATEWAY_IDS);
        operator.waitUntilReady(GATEWAY_IDS);
        assertThat(operator.exportFleet(7)).hasSameElementsAs(fleet);
    }
}
