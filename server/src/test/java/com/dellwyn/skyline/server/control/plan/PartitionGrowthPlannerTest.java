package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitionGrowthPlannerTest {
    @ParameterizedTest
    @CsvSource({"1, 1024, 192", "2, 1024, 384", "4, 256, 128", "32, 24000, 768"})
    void growthStopsAtTheReplicasThatANodeCanRun(int coreCount, long heapMb, int maxPartitionCount) {
        ClusterState state = createState(3, coreCount, heapMb);

        assertThat(PartitionGrowthPlanner.startGrowth(state, maxPartitionCount).getPartitionsCount())
                .isEqualTo(maxPartitionCount);
        assertThatThrownBy(() -> PartitionGrowthPlanner.startGrowth(state, maxPartitionCount + 1))
                .hasMessageContainingAll(
                        "FAILED_PRECONDITION: partition_count is " + (maxPartitionCount + 1),
                        "its limit is " + maxPartitionCount);
        assertThat(PartitionGrowthPlanner.startGrowth(createState(9, coreCount, heapMb), 2 * maxPartitionCount)
                        .getPartitionsCount())
                .isEqualTo(2 * maxPartitionCount);
    }

    @Test
    @ExpectedToFail(value = "only a growth is compared with the nodes' capacity", withExceptions = AssertionError.class)
    void newClusterGetsNoMoreReplicasThanItsNodesCanRun() {
        List<Member> members = createState(3, 1, 1024).getMembersList();

        assertThatThrownBy(() -> InitialPlacement.placePartitions(members, List.of(), 1024))
                .hasMessageContaining("its limit is 192");
    }

    private static ClusterState createState(int nodeCount, int coreCount, long heapMb) {
        List<Member> members = SimulatedCluster.createMembers(nodeCount).stream()
                .map(member -> member.toBuilder()
                        .setCoreCount(coreCount)
                        .setHeapBytes(heapMb << 20)
                        .build())
                .toList();
        return ClusterState.newBuilder()
                .setVersion(1)
                .addAllMembers(members)
                .addAllPartitions(InitialPlacement.placePartitions(members, List.of(), 8))
                .build();
    }
}
