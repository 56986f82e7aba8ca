package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a stop of all nodes, node 4, a control voter that is no seed, starts with its directory on machine 5. */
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

    private static List<Update> restartWithNewAddress(OperatedCluster operator) {
        operator.cluster.start();
        List<Update> fleet = operator.storeFleet(1);
        operator.drainNode(3, 1);
        operator.killNodes(List.of(3));
        operator.runFor(8);
        operator.startNodes(List.of(3));
        operator.waitUntilReady(List.of(3));
        operator.waitUntil("the end of the moves", () -> operator.cluster.findPendingWork() == null);
        operator.killNodes(List.of(1, 2, 3, 4));
        operator.setNodeId(5, 4);
        operator.cluster.addNode();
        operator.killNodes(List.of(5));
        operator.getMachine(5).restoreDisk(operator.getMachine(4).getStoredFiles());
        operator.startNodes(MACHINE_IDS);
        return fleet;
    }
}
