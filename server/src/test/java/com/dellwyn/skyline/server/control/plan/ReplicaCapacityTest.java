package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.GroupPlacement;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplicaCapacityTest {
    private static final int PARTITION_COUNT = 40;

    @Test
    void thirteenthNodeMakesNoNodeRefuseNewTrucks() {
        // Ten replicas take 15% of a heap.
        SimulatedCluster cluster = createCluster(12, 15);

        cluster.startNode(SimulatedCluster.createMember(13, "machine-13", ""));

        assertThat(runAndFindMaxReplicaCount(cluster) * 15).isLessThanOrEqualTo(200);
        assertThat(cluster.countReplicasByNode()).containsKey(13);
    }

    @Test
    void partitionPoolGrowsWithTheRows() {
        SimulatedCluster cluster = createCluster(16, 1);
        assertThat(Collections.max(cluster.countReplicasByNode().values()) * 10).isGreaterThan(200);

        cluster.rowBytesByPartition = _ -> 10;
        cluster.runSeconds(300);

        assertThat(runAndFindMaxReplicaCount(cluster) * 10).isLessThanOrEqualTo(200);
    }

    @Test
    void lostNodeIsReplacedOnlyAsFarAsItsReplicasFit() {
        SimulatedCluster cluster = createCluster(5, 8);

        cluster.liveIds.remove(5);

        assertThat(runAndFindMaxReplicaCount(cluster) * 8).isBetween(201L, 250L);
        assertThat(findBlockedPartitions(cluster))
                .hasSize(cluster.countReplicasByNode().get(5).intValue());

        cluster.startNode(SimulatedCluster.createMember(6, "machine-6", ""));
        cluster.runSeconds(300);

        assertThat(cluster.countReplicasByNode()).doesNotContainKey(5);
        assertThat(findBlockedPartitions(cluster)).isEmpty();
        assertThat(runAndFindMaxReplicaCount(cluster) * 8).isLessThanOrEqualTo(200);
    }

    @Test
    void nodeWithASmallHeapEndsWithFewerReplicas() {
        SimulatedCluster cluster = createCluster(6, 5);

        cluster.heapBytesByNode = nodeId -> nodeId == 4 ? 300 : 1_000;
        cluster.runSeconds(300);
        List<GroupPlacement> partitions = cluster.state.getPartitionsList();
        cluster.runSeconds(60);

        assertThat(cluster.countReplicasByNode().get(4) * 5).isLessThanOrEqualTo(60);
        assertThat(cluster.state.getPartitionsList()).isEqualTo(partitions);
    }

    private static List<Integer> findBlockedPartitions(SimulatedCluster cluster) {
        return ReplicaCapacity.findBlockedPartitions(cluster.state, cluster.createObservation());
    }

    private static SimulatedCluster createCluster(int nodeCount, long replicaBytes) {
        SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.createMembers(nodeCount), PARTITION_COUNT);
        cluster.heapBytesByNode = _ -> 1_000;
        cluster.rowBytesByPartition = _ -> replicaBytes;
        cluster.runSeconds(30);
        return cluster;
    }

    private static long runAndFindMaxReplicaCount(SimulatedCluster cluster) {
        long maxCount = 0;
        for (int round = 0; round < 400; round++) {
            cluster.runRound();
            maxCount = Math.max(
                    maxCount, Collections.max(cluster.countReplicasByNode().values()));
        }
        return maxCount;
    }
}
