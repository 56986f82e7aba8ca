package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 4, which is no seed, moves to machine 5. Control has no leader that could record the address. */
final class NewAddressTest {
    private static final List<Integer> MACHINE_IDS = List.of(1, 2, 3, 5);
    private static final String NEW_ADDRESS = ClusterSettings.formatPeerAddress(5);

    @Test
    void clusterResumesWithoutAChangeOfSeeds() {
        OperatedCluster.runSeeds(4, operator -> {
            List<Update> fleet = restartWithNewAddress(operator);
            operator.waitUntilReady(MACHINE_IDS);
            assertThat(operator.exportFleet(5)).hasSameElementsAs(fleet);
            operator.waitUntil(
                    "the end of all problems", () -> operator.getStatus(1).getProblemsCount() == 0);
        });
    }

    @Test
    void seedRejoinsAtANewAddressWhileTheOtherNodesKeepRunning() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            operator.killNodes(List.of(3));
            operator.setNodeId(4, 3);
            operator.cluster.editSettings(settings -> settings.putSeeds(3, ClusterSettings.formatPeerAddress(4)));

            operator.startNodes(List.of(4));

            operator.waitUntilReady(List.of(4));
        });
    }

    /** Node 1 reaches only the old process, and node 2 only the copy. Each pair would be a majority. */
    @Test
    void copyDoesNotVoteWhileAVoterStillReachesTheOldAddress() {
        OperatedCluster.runSeeds(4, operator -> {
            assignControlReplica(operator);
            operator.killNodes(List.of(1, 2, 3, 4));
            moveDirectory(operator);
            operator.cluster.network.blockLink(2, 4);
            operator.cluster.network.blockLink(4, 2);
            operator.startNodes(List.of(1, 2, 3, 4, 5));
            operator.runFor(30);

            assertThat(operator.cluster.getNode(1).views.findPeerAddress(4))
                    .contains(ClusterSettings.formatPeerAddress(4));
            assertThat(operator.cluster.hasRejoined(5)).isFalse();
        });
    }

    @Test
    void statusNamesTheOtherVoterThatIsDown() {
        OperatedCluster.runSeeds(4, operator -> {
            assignControlReplica(operator);
            operator.killNodes(List.of(2, 4));
            moveDirectory(operator);
            operator.startNodes(List.of(5));
            operator.runFor(20);
            assertThat(operator.getStatus(1).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Node 4 has restarted and must hear from node 2."));
            operator.startNodes(List.of(2));
            operator.waitUntilReady(MACHINE_IDS);
        });
    }

    @Test
    void supersededProcessDoesNotTakeTheAddressBack() {
        OperatedCluster.runSeeds(4, operator -> {
            assignControlReplica(operator);
            operator.killNodes(List.of(4));
            moveDirectory(operator);
            operator.startNodes(List.of(5));
            operator.waitUntilReady(MACHINE_IDS);
            operator.runFor(3);
            operator.killNodes(MACHINE_IDS);
            operator.startNodes(List.of(1, 2));
            operator.runFor(3);

            CompletableFuture<String> exit = operator.cluster.expectExit(4);
            operator.startNodes(List.of(4));
            operator.runFor(10);

            assertThat(exit.getNow("")).contains("has been taken over");
            assertThat(operator.cluster.getNode(1).views.findPeerAddress(4)).contains(NEW_ADDRESS);
        });
    }

    private static List<Update> restartWithNewAddress(OperatedCluster operator) {
        List<Update> fleet = assignControlReplica(operator);
        operator.killNodes(List.of(1, 2, 3, 4));
        moveDirectory(operator);
        operator.startNodes(MACHINE_IDS);
        return fleet;
    }

    /** Starts the cluster, and makes node 4 a control voter instead of node 3. Returns the stored fleet. */
    private static List<Update> assignControlReplica(OperatedCluster operator) {
        operator.cluster.start();
        List<Update> fleet = operator.storeFleet(1);
        operator.drainNode(3, 1);
        operator.killNodes(List.of(3));
        operator.runFor(8);
        operator.startNodes(List.of(3));
        operator.waitUntilReady(List.of(3));
        operator.waitUntil("the end of the moves", () -> operator.cluster.findPendingWork() == null);
        return fleet;
    }

    private static void moveDirectory(OperatedCluster operator) {
        operator.setNodeId(5, 4);
        operator.cluster.addNode();
        operator.killNodes(List.of(5));
        operator.getMachine(5).restoreDisk(operator.getMachine(4).getStoredFiles());
    }
}
