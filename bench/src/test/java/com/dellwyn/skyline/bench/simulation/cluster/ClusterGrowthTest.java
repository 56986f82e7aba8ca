package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stopped cluster restarts with new nodes, so its replicas move while their rejoins are still stored. */
final class ClusterGrowthTest {
    private static final List<Integer> GROWN_IDS = List.of(1, 2, 3);

    @ParameterizedTest
    @CsvSource({"2, 0", "2, 3", "2, 8"})
    void clusterGrowsIfTheNewNodesStartFirst(int oldNodeCount, int delaySeconds) {
        OperatedCluster.runSeeds(oldNodeCount, operator -> {
            List<Integer> oldIds = GROWN_IDS.subList(0, oldNodeCount);
            operator.setSeeds(oldIds);
            List<Update> fleet = storeFleetAndStop(operator, oldIds);
            operator.setSeeds(GROWN_IDS);

            operator.startNodes(GROWN_IDS.subList(oldNodeCount, GROWN_IDS.size()));
            operator.runFor(delaySeconds);
            operator.startNodes(oldIds);

            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
            operator.waitUntilReady(GROWN_IDS);
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }

    /** The first new state that it receives has a control group with a majority of unknown nodes. */
    @Test
    void soleHostFollowsAGrowthDuringWhichItWasPaused() {
        OperatedCluster.runSeeds(2, operator -> {
            operator.setSeeds(List.of(1));
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(2));
            operator.setRoles(List.of(1), Roles.CONTROL);
            operator.setRoles(List.of(2), Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            List<Update> fleet = storeFleetAndStop(operator, List.of(1, 2));
            List<Integer> allIds = List.of(1, 2, 3, 4);
            operator.startNodes(List.of(2));
            operator.runFor(3);
            StateView oldView = operator.cluster.getNode(2).views.get();
            operator.startNodes(List.of(1, 3, 4));
            operator.waitUntil(
                    "a view of the new control leader",
                    () -> operator.cluster.getNode(2).views.get().getVersion() > oldView.getVersion());

            operator.getMachine(2).getProcess().setPaused(true);
            operator.waitUntil(
                    "three control hosts",
                    () -> IntStream.of(3, 4)
                            .allMatch(StateView.getHostNodeIds(
                                    operator.cluster.getLatestView().getState().getControlGroup())::contains));
            operator.getMachine(2).getProcess().setPaused(false);

            operator.waitUntilReady(allIds);
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }

    /** They have the only copies, and restart with a view that lists none of the new control nodes. */
    @Test
    void hostsFollowAMoveThatBeganAsTheyStopped() {
        OperatedCluster.runSeeds(3, operator -> {
            List<Integer> hostIds = List.of(2, 3);
            List<Integer> controlIds = List.of(1, 4, 5);
            operator.setSeeds(List.of(1));
            operator.cluster.editSettings(settings -> settings.setInitialNodeCount(3));
            operator.setRoles(List.of(1), Roles.CONTROL);
            operator.setRoles(hostIds, Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
            operator.startNodes(GROWN_IDS);
            operator.storeFleet(2);
            operator.runFor(3);

            operator.killNodes(hostIds);
            operator.startNodes(List.of(4, 5));
            operator.runFor(10);
            assertThat(operator.cluster.getLatestView().getState().getPartitionsList())
                    .anyMatch(group -> StateView.getHostNodeIds(group).size() > hostIds.size());
            operator.killNodes(controlIds);
            operator.startNodes(hostIds);
            List<Update> fleet = operator.storeFleet(2);
            operator.startNodes(controlIds);

            operator.waitUntilReady(List.of(1, 2, 3, 4, 5));
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
            assertThat(operator.exportFleet(4)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void nodeThatHasMissedAGrowthStartsWithTheNewPartitionCount() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            operator.killNodes(List.of(4));
            operator.runFor(8);
            var request = AddPartitionsRequest.newBuilder().setPartitionCount(3).build();
            assertThat(operator.sendRequest(1, SkylineGrpc.getAddPartitionsMethod(), request))
                    .isPresent();

            operator.cluster.editSettings(settings -> settings.setPartitionCount(3));
            operator.startNodes(List.of(4));
            operator.waitUntilReady(List.of(4));

            operator.killNodes(List.of(4));
            operator.cluster.editSettings(settings -> settings.setPartitionCount(5));
            CompletableFuture<String> exit = operator.cluster.expectExit(4);
            operator.startNodes(List.of(4));
            operator.runFor(5);
            assertThat(exit.getNow("")).contains("partition_count is 5");
        });
    }

    @Test
    void nodeWithAnotherPartitionCountExitsWithoutJoining() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.cluster.editSettings(settings -> settings.setPartitionCount(5));
            CompletableFuture<String> exit = operator.cluster.expectExit(4);

            operator.startNodes(List.of(4));
            operator.runFor(3);

            assertThat(exit.getNow("")).contains("partition_count is 5, but the cluster was created with 2");
            assertThat(operator.cluster.getLatestView().findMember(4)).isEmpty();
        });
    }

    private static List<Update> storeFleetAndStop(OperatedCluster operator, List<Integer> nodeIds) {
        operator.startNodes(nodeIds);
        List<Update> fleet = operator.storeFleet(nodeIds.getLast());
        operator.runFor(3);
        operator.killNodes(nodeIds);
        return fleet;
    }
}
