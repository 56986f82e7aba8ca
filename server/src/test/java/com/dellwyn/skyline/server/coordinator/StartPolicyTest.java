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
        KdTree map = KdTree.create(tile -> new KdTree.Leaf(tile, List.of(1)));
        StateView view = new StateView(ClusterState.newBuilder()
                .addMembers(Member.newBuilder().setNodeId(1).setDown(isDown).setSlow(isSlow))
                .addAllRegions(map.encode())
                .addAllZones(map.encode())
                .build());
        Standby standby =
                new Standby(ZoneLogRecord.newBuilder().setOwnerNodeId(1).build(), 0, Long.MAX_VALUE);
        long waitNs = Duration.ofSeconds(waitSeconds).toNanos();

        assertThat(List.of(Placement.values()))
                .allMatch(placement ->
                        StartPolicy.selectFirstState(placement, standby, view, waitNs, 0) == expectedState);
    }
}
