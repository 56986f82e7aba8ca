package com.dellwyn.skyline.server.control.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlacementClaimsTest {
    private static final long FORK_VERSION = 10;

    /** A move that has only begun has already copied entries of the abandoned history. */
    @ParameterizedTest
    @ValueSource(longs = {0, FORK_VERSION})
    void nodeThatJoinedAfterAForkClaimsItsGroupsWhateverTheirGeneration(long movingSinceVersion) {
        ClusterState restored = createState(7, List.of(1, 2, 3), 0);
        ClusterState abandoned = createState(8, List.of(1, 2, 5), movingSinceVersion).toBuilder()
                .addMembers(Member.newBuilder().setNodeId(5).setAddressSinceVersion(FORK_VERSION))
                .build();

        assertThat(PlacementClaims.listClaimedGroups(5, abandoned, restored)).isEqualTo(restored.getPartitionsList());
    }

    private static ClusterState createState(long leadershipId, List<Integer> hostIds, long movingSinceVersion) {
        return Lineage.recordLeadership(
                ClusterState.newBuilder()
                        .setVersion(FORK_VERSION)
                        .addPartitions(GroupPlacement.newBuilder()
                                .addAllTargetNodeIds(hostIds)
                                .setGeneration(3)
                                .setMovingSinceVersion(movingSinceVersion))
                        .build(),
                leadershipId);
    }
}
