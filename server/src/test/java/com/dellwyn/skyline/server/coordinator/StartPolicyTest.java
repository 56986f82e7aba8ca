package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.coordinator.StartPolicy.Placement;
import com.dellwyn.skyline.server.coordinator.log.Standby;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StartPolicyTest {
    @ParameterizedTest
    @CsvSource({
        "false, false, 20, WAITING",
        "true, false, 20, SUBSCRIBING",
        "false, true, 20, SUBSCRIBING",
        "false, true, 5, WAITING"
    })
    void waitForTheCheckpointOfAnImpairedOwnerEnds(
            boolean isDown, boolean isSlow, int waitSeconds, ZoneState expectedState) {
        StateView view = createView(isDown, isSlow);
        Standby standby =
                new Standby(ZoneLogRecord.newBuilder().setOwnerNodeId(1).build(), 0, Long.MAX_VALUE);
        long waitNs = Duration.ofSeconds(waitSeconds).toNanos();

        assertThat(List.of(Placement.values()))
                .allMatch(placement ->
                        StartPolicy.selectFirstState(placement, standby, view, waitNs, 0) == expectedState);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 20, true", "true, false, 6, false", "false, true, 6, false", "false, true, 4, true"})
    void followerLeavesTheLogOfAnImpairedOwnerThatKeepsAClient(
            boolean isDown, boolean isSlow, int servingSeconds, boolean expectsFollowing) {
        ZoneLogRecord header =
                ZoneLogRecord.newBuilder().setOwnerNodeId(1).setHasClients(true).build();
        Standby standby = new Standby(header, 0, Long.MAX_VALUE);
        standby.appendRecord(header, 0);
        long servingNs = Duration.ofSeconds(servingSeconds).toNanos();

        assertThat(StartPolicy.shouldKeepFollowing(
                        header.getZone(), Placement.ASSIGNED, standby, createView(isDown, isSlow), servingNs, 0))
                .isEqualTo(expectsFollowing);
    }

    private static StateView createView(boolean isDown, boolean isSlow) {
        KdTree map = KdTree.create(tile -> new KdTree.Leaf(tile, List.of(1)));
        return new StateView(ClusterState.newBuilder()
                .addMembers(Member.newBuilder().setNodeId(1).setDown(isDown).setSlow(isSlow))
                .addAllRegions(map.encode())
                .addAllZones(map.encode())
                .build());
    }
}
