package com.dellwyn.skyline.server.control;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GrowthNotice;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SoleMemberFenceTest {
    private static final ClusterState SOLE_STATE = createState(1);

    @TempDir
    Path directory;

    private SoleMemberFence fence;
    private ClusterState grownState;
    private GrowthNotice notice;

    @BeforeEach
    void growCluster() {
        fence = new SoleMemberFence(directory);
        fence.recordRun(11);
        grownState = fence.recordGrowth(SOLE_STATE, createState(3));
        notice = SoleMemberFence.createNotice(grownState);
    }

    @Test
    void oldDirectoryRejoinsOnlyWithTheCurrentSeeds() {
        assertThatThrownBy(() -> fence.checkNotice(notice, SOLE_STATE, true)).hasMessageContaining("seeds names only");
        assertThatCode(() -> new SoleMemberFence(directory).checkNotice(notice, SOLE_STATE, false))
                .doesNotThrowAnyException();
    }

    @Test
    void divergedDirectoryIsRefusedWithTheCurrentSeedsAndAfterARestart() {
        fence.recordRun(12);
        assertThatThrownBy(() -> fence.checkNotice(notice, SOLE_STATE, false)).hasMessageContaining("has served");
        assertThatThrownBy(() -> new SoleMemberFence(directory)).hasMessageContaining("has served");
    }

    @Test
    void clusterThatGrewWithoutARecordFencesItsFounder() {
        GrowthNotice unrecorded = SoleMemberFence.createNotice(createState(3));
        assertThatThrownBy(() -> fence.checkNotice(unrecorded, SOLE_STATE, true))
                .hasMessageContaining("has served");
    }

    @Test
    void ignoresARemovedMemberAndAnotherCluster() {
        ClusterState shrunkState = fence.recordGrowth(grownState, SOLE_STATE);
        fence.recordRun(12);
        assertThatCode(() -> {
                    fence.checkNotice(notice, shrunkState, true);
                    fence.checkNotice(notice.toBuilder().setClusterId("other").build(), SOLE_STATE, true);
                })
                .doesNotThrowAnyException();
    }

    private static ClusterState createState(int memberCount) {
        ClusterState.Builder state = ClusterState.newBuilder().setClusterId("cluster");
        state.getControlGroupBuilder().addInitialNodeIds(1);
        for (int nodeId = 1; nodeId <= memberCount; nodeId++) {
            state.addMembersBuilder().setNodeId(nodeId);
        }
        return state.build();
    }
}
