package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 4, which is no seed, moves to machine 5. Control has no leader that could record the address. */
final class NewAddressTest {
    private static final List<Integer> MACHINE_IDS = List.of(1, 2, 3, 5);
    private static final String NEW_ADDRESS = ClusterSettings.formatPeerAddress(5);

    @Test
    void statusNamesTheAddressAndItsAdviceRestoresTheCluster() {
        OperatedCluster.runSeeds(4, operator -> {
            List<Update> fleet = restartWithNewAddress(operator);
            operator.runFor(10);

            MACHINE_IDS.forEach(id -> assertThat(operator.getStatus(id).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Node 4 runs at the new address " + NEW_ADDRESS))
                    .noneMatch(problem -> problem.contains("--force-recovery-without")));

            operator.killNodes(List.of(1, 2));
            operator.cluster.editSettings(settings -> settings.putSeeds(4, NEW_ADDRESS));
            operator.startNodes(List.of(1, 2));
            operator.waitUntilReady(MACHINE_IDS);
            assertThat(operator.exportFleet(5)).hasSameElementsAs(fleet);
            operator.waitUntil(
                    "the end of all problems", () -> operator.getStatus(1).getProblemsCount() == 0);
        });
    }

    @Test
    @ExpectedToFail(
            value = "only a control leader records a new address, and its election needs that node",
            withExceptions = AssertionError.class)
    void clusterResumesWithoutAChangeOfSeeds() {
        OperatedCluster.runSeeds(4, operator -> {
            restartWithNewAddress(operator);

            operator.waitUntilReady(MACHINE_IDS);
        });
    }

    @Test
    void statusIgnoresTheNewAddressOfAGateway() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4, 5), Roles.GATEWAY);
            operator.cluster.start();
            operator.storeFleet(1);
            operator.killNodes(List.of(1, 2, 4));
            moveDirectory(operator);
            operator.startNodes(List.of(5));
            operator.runFor(10);

            assertThat(operator.getStatus(3).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("There is no majority without node 1 and node 2"))
                    .noneMatch(problem -> problem.contains("new address"));
        });
    }

    @Test
    void statusAdvisesNoRestartWhileAnotherVoterIsDown() {
        OperatedCluster.runSeeds(4, operator -> {
            assignControlReplica(operator);
            operator.killNodes(List.of(2, 4));
            moveDirectory(operator);
            operator.startNodes(List.of(5));
            operator.runFor(10);

            assertThat(operator.getStatus(1).getProblemsList())
                    .noneMatch(problem -> problem.contains("seeds"))
                    .anyMatch(problem -> problem.startsWith("Node 4 runs at the new address " + NEW_ADDRESS)
                            && problem.endsWith("Start or reconnect node 2 first."));
        });
    }

    @Test
    void statusIgnoresTheAddressOfASupersededProcess() {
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
            assertThat(operator.getStatus(1).getProblemsList())
                    .isNotEmpty()
                    .noneMatch(problem -> problem.contains("new address"));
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
