package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Founders lose their disks while other nodes have the cluster's data. */
final class FoundingTest {
    private static final List<Integer> FOUNDER_IDS = List.of(1, 2, 3);

    @Test
    void foundersOnNewMachinesWaitForAFormerMember() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.setRoles(FOUNDER_IDS, Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
            operator.startNodes(List.of(1, 2, 3, 4));
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(List.of(4));
            operator.eraseNodes(FOUNDER_IDS);
            operator.setRoles(FOUNDER_IDS, Roles.ALL.toArray(String[]::new));

            operator.startNodes(FOUNDER_IDS);
            operator.runFor(20);
            assertThat(operator.tryStoreFleet(1))
                    .as("a second cluster acknowledges updates")
                    .isFalse();

            operator.startNodes(List.of(4));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
            operator.recoverNodes(List.of(1, 2, 3, 4));
            operator.waitUntilReady(FOUNDER_IDS);
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void foundersOnNewMachinesJoinTheClusterOfARunningMember() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            operator.cluster.start();
            operator.setSeeds(FOUNDER_IDS);
            for (int round = 0; round < 5; round++) {
                operator.eraseNodes(FOUNDER_IDS);
                operator.runFor(1 + round);
                operator.startNodes(FOUNDER_IDS);
                operator.waitUntil(
                        "a view", () -> operator.cluster.getNode(1).views.get().getVersion() > 0);

                assertThat(operator.cluster.getNode(1).views.getClusterId())
                        .isEqualTo(operator.cluster.getNode(4).views.getClusterId());
            }
        });
    }

    @Test
    void lastSeedRejoinsWithAnEmptyDirectory() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            operator.setSeeds(List.of(1));
            operator.eraseNodes(List.of(1));

            operator.startNodes(List.of(1));
            operator.waitUntilReady(List.of(1));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void lastSeedLeadsControlForTheOtherMembers() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.setSeeds(List.of(1));
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(3));
            operator.setRoles(List.of(2, 3), Roles.PARTITION, Roles.GATEWAY);
            operator.startNodes(FOUNDER_IDS);
            operator.storeFleet(1);
            operator.setSeeds(List.of(1));
            operator.killNodes(FOUNDER_IDS);

            operator.startNodes(FOUNDER_IDS);
            operator.waitUntilReady(FOUNDER_IDS);
        });
    }

    @Test
    void emptyFounderJoinsThroughASeedThatIsNoFounder() {
        OperatedCluster.runSeeds(5, operator -> {
            operator.setSeeds(List.of(1, 2, 3, 4, 5));
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(1);
            List.of(2, 3).forEach(id -> operator.drainNode(id, 4));
            operator.eraseNodes(FOUNDER_IDS);

            operator.startNodes(List.of(1));
            operator.waitUntilReady(List.of(1));
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controlIsRestoredAfterAFounderWasReplaced(boolean updatesSeeds) {
        OperatedCluster.runSeeds(4, operator -> {
            List<Integer> controlIds = List.of(1, 2, 5);
            List<Update> fleet = replaceThirdFounder(operator);
            if (updatesSeeds) {
                operator.setSeeds(controlIds);
            }
            operator.eraseNodes(controlIds);
            operator.startNodes(controlIds);
            operator.recoverNodes(List.of(1, 2, 4, 5));
            operator.waitUntilReady(controlIds);
            operator.killNodes(controlIds);
            operator.startNodes(controlIds);
            operator.waitUntilReady(controlIds);
            assertThat(operator.getStatus(4).getControlLeader()).isIn(controlIds);
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void statusNamesTheControlNodeThatARestoreWaitsFor() {
        OperatedCluster.runSeeds(4, operator -> {
            replaceThirdFounder(operator);
            operator.eraseNodes(List.of(1, 2, 3, 5));
            operator.startNodes(FOUNDER_IDS);
            for (int second = 0; second < 20; second++) {
                operator.runFor(1);
                StatusResponse status = operator.getStatus(4);
                assertThat(status.hasControlLeader()).isFalse();
                assertThat(status.getPartitionsList()).hasSize(2);
            }
            assertThat(operator.getStatus(4).getProblemsList())
                    .anyMatch(problem ->
                            problem.contains("empty on node 1 and node 2") && problem.contains("skyline recover"));

            operator.recoverNodes(List.of(1, 2, 3, 4));
            operator.waitUntilReady(FOUNDER_IDS);
        });
    }

    /** So no image of it can serve beside later members. With lower ids, the new nodes would be the founders. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "4, false", "4, true"})
    void clusterOfOneNodeDoesNotGrow(int soleId, boolean startsNewNodesFirst) {
        OperatedCluster.runSeeds(1, operator -> {
            List<Integer> allIds = List.of(1, 2, 3, 4);
            List<Integer> newIds = allIds.stream().filter(id -> id != soleId).toList();
            operator.setSeeds(List.of(soleId));
            operator.startNodes(allIds);
            operator.eraseNodes(newIds);
            List<Update> fleet = operator.storeFleet(soleId);
            operator.killNodes(List.of(soleId));

            operator.setSeeds(allIds);
            operator.startNodes(startsNewNodesFirst ? newIds : List.of(soleId));
            operator.runFor(3);
            operator.startNodes(allIds);
            operator.runFor(20);

            assertThat(operator.runInit(newIds.getFirst())).contains("Node " + soleId + " already belongs");
            for (int nodeId : newIds) {
                ClusterNode node = operator.cluster.getNode(nodeId);
                assertThat(node.views.getClusterId()).isEmpty();
                assertThat(node.agent.findWaitingReason()).get().asString().contains("does not grow");
            }
            operator.waitUntilReady(List.of(soleId));
            assertThat(operator.getStatus(soleId).getNodesList()).hasSize(1);
            assertThat(operator.exportFleet(soleId)).hasSameElementsAs(fleet);
        });
    }

    /** Node 1 is its own only seed and has every replica. The cluster must not shrink to it when its gateway is drained. */
    @Test
    void machineImageOfTheOnlyHostWaitsForLaterMembers() {
        OperatedCluster.runSeeds(2, operator -> {
            operator.setSeeds(List.of(1));
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(2));
            operator.setRoles(List.of(2), Roles.GATEWAY);
            operator.startNodes(List.of(1, 2));
            operator.storeFleet(1);
            operator.drainNode(2, 1);
            operator.killNodes(List.of(2));
            operator.runFor(10);
            operator.killNodes(List.of(1));
            SimulatedDisk.Image image = operator.getMachine(1).getStoredFiles();

            List<Integer> allIds = List.of(1, 2, 3, 4);
            operator.startNodes(allIds);
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(allIds);

            operator.getMachine(1).restoreDisk(image);
            operator.startNodes(List.of(1));
            operator.runFor(10);
            assertThat(operator.tryStoreFleet(1))
                    .as("the image acknowledges updates alone")
                    .isFalse();
            operator.startNodes(allIds);
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void firstStartSucceedsIfANodeWithOneSeedReplacesAMissingSeed() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setSeeds(List.of(1, 2, 3, 4));
            operator.cluster.editSettings(settings -> {
                if (settings.getNodeId() == 5) {
                    settings.clearSeeds().putSeeds(1, ClusterSettings.formatPeerAddress(1));
                }
            });
            operator.cluster.omitFirstInit();
            operator.startNodes(List.of(1, 2, 3, 4, 5));
            operator.eraseNodes(List.of(4));
            // The file that init reads omits the missing seed. The nodes have read theirs.
            operator.runFor(1);
            operator.setSeeds(FOUNDER_IDS);
            assertThat(operator.runInit(1)).isEmpty();

            operator.waitUntilReady(List.of(1, 2, 3, 5));
        });
    }

    private static List<Update> replaceThirdFounder(OperatedCluster operator) {
        operator.setRoles(List.of(1, 2, 3, 5), Roles.CONTROL);
        operator.setRoles(List.of(4), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
        operator.startNodes(List.of(1, 2, 3, 4, 5));
        List<Update> fleet = operator.storeFleet(4);
        operator.drainNode(3, 4);
        operator.killNodes(List.of(3));
        return fleet;
    }
}
