package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.RaftBatch;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.simulation.SimulatedDisk;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node keeps running and reporting while its disk fails. */
final class FailedDiskTest {
    enum Fault {
        FULL("No space left on device"),
        STALLED("has taken over");

        private final String cause;

        Fault(String cause) {
            this.cause = cause;
        }

        void setActive(SimulatedDisk disk, boolean isActive) {
            disk.setFull(isActive && this == FULL);
            disk.setStalled(isActive && this == STALLED);
        }
    }

    @ParameterizedTest
    @EnumSource
    void nodeCountsAsDownUntilItsDiskWorksAgain(Fault fault) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.runFor(2);
            int failedId = operator.getStatus(1).getPartitions(0).getLeader();
            int gatewayId = failedId % 3 + 1;

            fault.setActive(operator.getMachine(failedId).getDisk(), true);
            operator.storeFleet(gatewayId);
            operator.runFor(30);

            assertThat(operator.getStatus(gatewayId).getPartitionsList())
                    .allMatch(partition -> partition.hasLeader() && partition.getLeader() != failedId);
            assertThat(listNodeIds(operator, StateView::getVoterNodeIds)).doesNotContain(failedId);
            assertThat(operator.cluster.hasRejoined(failedId)).isFalse();
            assertThat(operator.getStatus(gatewayId).getProblemsList())
                    .anyMatch(problem -> problem.contains("node " + failedId) && problem.contains(fault.cause));
            restartNode(operator, gatewayId % 3 + 1);
            List<Update> fleet = operator.storeFleet(gatewayId);

            fault.setActive(operator.getMachine(failedId).getDisk(), false);
            operator.waitUntil("three voters", () -> operator.cluster.findPendingWork() == null);
            assertThat(operator.getStatus(gatewayId).getProblemsList()).isEmpty();
            assertThat(operator.exportFleet(failedId)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void shutdownWaitsForTheSuspensionOfAFailedReplica() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.getMachine(3).getDisk().setFull(true);
            operator.storeFleet(1);
            operator.runFor(2);
            assertThat(operator.cluster.hasRejoined(3)).isFalse();

            restartNode(operator, 2);

            operator.storeFleet(1);
        });
    }

    @Test
    void controlLeaderWithABlockedReplicationThreadCountsAsDown() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.runFor(2);
            int blockedId = operator.getStatus(1).getControlLeader();
            int gatewayId = blockedId % 3 + 1;

            // The observer runs on the sender's thread.
            AtomicBoolean hasBlocked = new AtomicBoolean();
            operator.cluster.network.setObserver((fromNodeId, _, message) -> {
                if (fromNodeId == blockedId && message instanceof RaftBatch && !hasBlocked.getAndSet(true)) {
                    Tasks.sleepFor(operator.getMachine(blockedId).getProcess(), Duration.ofSeconds(60));
                }
            });
            operator.runFor(40);

            assertThat(operator.cluster.hasRejoined(blockedId)).isFalse();
            assertThat(listNodeIds(operator, StateView::getVoterNodeIds)).doesNotContain(blockedId);
            assertThat(operator.getStatus(gatewayId).getProblemsList())
                    .anyMatch(problem -> problem.contains("has been blocked"));
            operator.waitUntil("three voters", () -> operator.cluster.findPendingWork() == null);
        });
    }

    /** 13 nodes are divided into pools. */
    @ParameterizedTest
    @ValueSource(ints = {4, 13})
    void replicasAreReplacedAndDoNotReturnToAFullDisk(int nodeCount) {
        OperatedCluster.runSeeds(nodeCount, operator -> {
            operator.cluster.editSettings(
                    settings -> settings.getPolicyBuilder().setReplacementDelaySeconds(20));
            operator.cluster.start();
            int failedId = operator.cluster.getLatestView().getReplicaNodeIds(0).getLast();

            operator.getMachine(failedId).getDisk().setFull(true);
            operator.storeFleet(failedId % 3 + 1);

            operator.waitUntil(
                    "the replacement",
                    () -> !listNodeIds(operator, StateView::getHostNodeIds).contains(failedId));
            for (int second = 0; second < 30; second++) {
                operator.runFor(1);
                assertThat(listNodeIds(operator, StateView::getHostNodeIds)).doesNotContain(failedId);
            }
        });
    }

    private static void restartNode(OperatedCluster operator, int nodeId) {
        SimulatedMachine machine = operator.getMachine(nodeId);
        machine.restart();
        operator.waitUntil("the shutdown", () -> !machine.isShuttingDown());
        operator.waitUntilReady(List.of(nodeId));
    }

    /** Returns the result of {@code selector} for all groups. */
    private static List<Integer> listNodeIds(
            OperatedCluster operator, Function<GroupPlacement, List<Integer>> selector) {
        return IntStream.range(ReplicaHost.CONTROL_GROUP_ID, operator.cluster.settings.partitionCount())
                .mapToObj(operator.cluster.getLatestView()::getPlacement)
                .flatMap(group -> selector.apply(group).stream())
                .toList();
    }
}
