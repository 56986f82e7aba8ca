package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second machine runs under the id of a node. */
final class NodeReplacementTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedProcessNeverVotes(boolean isCutOffFromControl) {
        OperatedCluster.runSeeds(4, operator -> {
            startCluster(operator);
            SimulatedProcess replaced = operator.getMachine(4).getProcess();
            replaced.setPaused(true);
            operator.startNodes(List.of(5));
            // The keep-alive timeout ends the connections to a paused process.
            operator.runFor(14);
            List.of(1, 2, 3).forEach(id -> operator.cluster.network.resetConnections(id, 4));
            operator.waitUntilReady(List.of(5));
            CompletableFuture<String> exit = operator.cluster.expectExit(4);
            if (isCutOffFromControl) {
                operator.cluster.network.blockLink(4, 1);
            }
            replaced.setPaused(false);
            operator.runFor(5);

            SimulatedProcess third = operator.getMachine(3).getProcess();
            third.setPaused(true);
            operator.runFor(20);
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(List.of(2, 5));
            third.setPaused(false);
            operator.runFor(10);
            operator.cluster.network.healLinks();
            operator.runFor(20);
            assertThat(operator.getStatus(1).getPartitionsList()).noneMatch(PartitionStatus::hasLeader);
            assertThat(exit.getNow("")).contains("node_id 4 has been taken over by the node at 127.0.0.5");

            CompletableFuture<String> secondExit = operator.cluster.expectExit(4);
            operator.startNodes(List.of(4));
            operator.waitUntil("the exit of the next process on the replaced directory", secondExit::isDone);
            operator.startNodes(List.of(2, 5));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void duplicateDoesNotTakeTheIdOfALiveNode() {
        OperatedCluster.runSeeds(4, operator -> {
            startCluster(operator);
            operator.killNodes(List.of(4));
            operator.startNodes(List.of(4, 5));
            operator.killNodes(List.of(5));
            operator.getMachine(5).restoreDisk(operator.getMachine(4).getStoredFiles());
            operator.waitUntilReady(List.of(4));
            operator.startNodes(List.of(5));
            operator.killNodes(List.of(3));
            operator.runFor(20);

            for (int round = 0; round < 5; round++) {
                operator.killNodes(List.of(1));
                operator.startNodes(List.of(1));
                operator.runFor(7);
                assertThat(operator.tryStoreFleet(1)).isTrue();
                assertThat(operator.cluster.hasRejoined(5)).isFalse();
            }
        });
    }

    @Test
    void replacedDirectoryReturnsWithoutItsView() {
        OperatedCluster.runSeeds(4, operator -> {
            startCluster(operator);
            operator.killNodes(List.of(4));
            operator.startNodes(List.of(5));
            operator.waitUntilReady(List.of(5));
            operator.killNodes(List.of(5));

            SimulatedMachine machine = operator.getMachine(4);
            machine.restoreDisk(new SimulatedDisk.Image(
                    Maps.filterKeys(machine.getStoredFiles().files(), name -> !name.equals("cluster-state.gz"))));
            machine.start();
            operator.waitUntilReady(List.of(4));
        });
    }

    @Test
    void replacementsOfALostMajorityJoinAtNewAddresses() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            operator.runFor(2);
            operator.killNodes(List.of(1, 2, 3));
            operator.setNodeId(4, 2);
            operator.setNodeId(5, 3);
            operator.cluster.editSettings(settings -> settings.putSeeds(2, ClusterSettings.formatPeerAddress(4))
                    .putSeeds(3, ClusterSettings.formatPeerAddress(5)));

            operator.startNodes(List.of(1, 4, 5));
            operator.recoverNodes(List.of(1, 2, 3));
            operator.waitUntilReady(List.of(1, 4, 5));
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void drainedNodeThatRestartsAtOnceRejoinsAsANewNode() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.cluster.start();
            operator.drainNode(1, 2);
            operator.runFor(20);
            assertThat(operator.getStatus(2).getNodes(0).getDraining()).isTrue();

            operator.killNodes(List.of(1));
            operator.startNodes(List.of(1));
            operator.waitUntil(
                    "the end of the drain",
                    () -> !operator.getStatus(2).getNodes(0).getDraining());
        });
    }

    @Test
    void drainedNodeStaysDrainedAfterAPause() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.cluster.start();
            operator.drainNode(4, 2);
            operator.getMachine(4).getProcess().setPaused(true);
            operator.waitUntil(
                    "the removal of node 4", () -> operator.getStatus(2).getNodesCount() == 3);

            operator.getMachine(4).getProcess().setPaused(false);
            operator.runFor(30);
            StatusResponse status = operator.getStatus(2);
            assertThat(status.getPartitionsList())
                    .noneMatch(partition -> partition.getReplicasList().contains(4));
            assertThat(status.getNodes(3).getDraining()).isTrue();
        });
    }

    @Test
    void nodeThatReturnsFromAPauseIsReadyOnlyAsAVoter() {
        OperatedCluster.runSeeds(4, operator -> {
            startCluster(operator);
            operator.waitUntilReady(List.of(4));
            operator.getMachine(4).getProcess().setPaused(true);
            List.of(2, 3).forEach(id -> operator.cluster.network.blockLink(id, 4));
            operator.runFor(20);

            operator.getMachine(4).getProcess().setPaused(false);
            operator.runFor(10);
            assertThat(operator.cluster.hasRejoined(4)).isFalse();
            operator.cluster.network.healLinks();
            operator.waitUntilReady(List.of(4));
        });
    }

    /** Node 1 has control, and nodes 2 to 4 the partitions. Machine 5 is configured as node 4. */
    private static void startCluster(OperatedCluster operator) {
        operator.setNodeId(5, 4);
        operator.setSeeds(List.of(1));
        operator.cluster.editSettings(settings -> settings.setInitialNodeCount(4));
        operator.setRoles(List.of(1), Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
        operator.setRoles(List.of(2, 3, 4), Roles.PARTITION);
        operator.startNodes(List.of(1, 2, 3, 4));
        operator.storeFleet(1);
    }
}
