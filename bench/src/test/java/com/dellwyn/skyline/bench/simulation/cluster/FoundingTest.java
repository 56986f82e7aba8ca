package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Founders lose their disks while other nodes have the cluster's data. */
final class FoundingTest {
    private static final List<Integer> FOUNDER_IDS = List.of(1, 2, 3);

    @Test
    void emptyFoundersWaitForAFormerMember() {
        restartEmptyFounders(operator -> operator.eraseDataDirectories(FOUNDER_IDS));
    }

    @Test
    @ExpectedToFail(
            value = "founders that also lose the files beside their configurations create a second cluster",
            withExceptions = AssertionError.class)
    void foundersOnNewMachinesWaitForAFormerMember() {
        restartEmptyFounders(operator -> operator.eraseNodes(FOUNDER_IDS));
    }

    private static void restartEmptyFounders(Consumer<OperatedCluster> diskLoss) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.setRoles(FOUNDER_IDS, Roles.CONTROL, Roles.COORDINATOR, Roles.GATEWAY);
            operator.startNodes(List.of(1, 2, 3, 4));
            List<Update> fleet = operator.storeFleet(1);
            operator.killNodes(List.of(4));
            diskLoss.accept(operator);
            operator.setRoles(FOUNDER_IDS, Roles.ALL.toArray(String[]::new));

            operator.startNodes(FOUNDER_IDS);
            operator.runFor(20);
            assertThat(operator.tryStoreFleet(1))
                    .as("a second cluster acknowledges updates")
                    .isFalse();

            operator.startNodes(List.of(4));
            operator.waitUntilReady(FOUNDER_IDS);
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void foundersOnNewMachinesRestoreTheClusterOfARunningMember() {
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
            operator.eraseDataDirectories(List.of(1));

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
    @CsvSource({"true, true", "true, false", "false, false"})
    void controlIsRestoredAfterAFounderWasReplaced(boolean updatesSeeds, boolean losesMachines) {
        OperatedCluster.runSeeds(4, operator -> {
            List<Integer> controlIds = List.of(1, 2, 5);
            List<Update> fleet = replaceThirdFounder(operator);
            if (updatesSeeds) {
                operator.setSeeds(controlIds);
            }
            operator.eraseDataDirectories(controlIds);
            operator.eraseNodes(losesMachines ? controlIds : List.of());

            operator.startNodes(controlIds);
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
                    .anyMatch(problem -> problem.contains("--force-recovery-without=5"));

            operator.killNodes(List.of(1, 2));
            List.of(1, 2).forEach(id -> operator.cluster.forceRecovery(id, Set.of(5)));
            operator.startNodes(FOUNDER_IDS);
            operator.waitUntilReady(FOUNDER_IDS);
        });
    }

    @Test
    void directoryOfAClusterOfOneWaitsForLaterMembers() {
        OperatedCluster.runSeeds(1, operator -> {
            operator.restoreDataDirectory(1, growClusterOfOne(operator));
            assertThat(acknowledgesAlone(operator)).isFalse();
        });
    }

    @Test
    @ExpectedToFail(
            value = "the image of a whole machine cannot show that its cluster of one has grown since",
            withExceptions = AssertionError.class)
    void machineImageOfAClusterOfOneWaitsForLaterMembers() {
        OperatedCluster.runSeeds(1, operator -> {
            SimulatedDisk.Image image = growClusterOfOne(operator);
            operator.getMachine(1).restoreDisk(image);
            assertThat(acknowledgesAlone(operator)).isFalse();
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
            operator.startNodes(List.of(1, 2, 3, 4, 5));
            operator.eraseNodes(List.of(4));

            operator.waitUntilReady(List.of(1, 2, 3, 5));
        });
    }

    /** The new nodes are founders, start first, and restore the view of the first node. */
    @ParameterizedTest
    @ValueSource(ints = {4, 3})
    void machineImageExitsAfterAGrowthByLowerIds(int initialNodeCount) {
        OperatedCluster.runSeeds(1, operator -> {
            List<Integer> allIds = List.of(1, 2, 3, 4);
            operator.setSeeds(List.of(4));
            operator.startNodes(allIds);
            operator.eraseNodes(FOUNDER_IDS);
            operator.storeFleet(4);
            operator.killNodes(List.of(4));
            SimulatedDisk.Image image = operator.getMachine(4).getStoredFiles();
            operator.setSeeds(allIds);
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(initialNodeCount));
            if (initialNodeCount == FOUNDER_IDS.size()) {
                // They create a control group at once, but no cluster without a coordinator.
                operator.setRoles(FOUNDER_IDS, Roles.CONTROL, Roles.PARTITION, Roles.GATEWAY);
            }
            operator.startNodes(FOUNDER_IDS);
            operator.runFor(3);
            operator.startNodes(List.of(4));
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);

            operator.killNodes(List.of(4));
            operator.getMachine(4).restoreDisk(image);
            operator.setSeeds(List.of(4));
            CompletableFuture<String> exit = operator.cluster.expectExit(4);
            operator.startNodes(List.of(4));
            operator.runFor(5);

            assertThat(exit.getNow("")).contains("its cluster has grown");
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

    /** Returns the disk of node 1 from before the growth, and leaves all nodes stopped. */
    private static SimulatedDisk.Image growClusterOfOne(OperatedCluster operator) {
        operator.setSeeds(List.of(1));
        operator.startNodes(List.of(1));
        operator.storeFleet(1);
        operator.killNodes(List.of(1));
        SimulatedDisk.Image image = operator.getMachine(1).getStoredFiles();
        operator.setSeeds(FOUNDER_IDS);
        operator.startNodes(FOUNDER_IDS);
        operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
        operator.killNodes(FOUNDER_IDS);
        return image;
    }

    private static boolean acknowledgesAlone(OperatedCluster operator) {
        operator.setSeeds(List.of(1));
        operator.startNodes(List.of(1));
        operator.runFor(10);
        return operator.tryStoreFleet(1);
    }
}
