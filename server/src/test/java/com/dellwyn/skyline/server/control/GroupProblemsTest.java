package com.dellwyn.skyline.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GroupProblemsTest {
    @Test
    void suspendedReplicaIsAProblemOnlyWhileTheOtherTwoAreLive() {
        assertThat(describeProblems(1, 2)).singleElement().asString().startsWith("Writes need both remaining replicas");
        assertThat(describeProblems(1)).singleElement().asString().startsWith("There is no majority without node 2.");
    }

    private static List<String> describeProblems(int... liveNodeIds) {
        var group = GroupPlacement.newBuilder()
                .addAllTargetNodeIds(List.of(1, 2, 3))
                .addSuspendedNodeIds(3);
        List<Observation.ReceivedReport> reports = IntStream.of(liveNodeIds)
                .mapToObj(nodeId -> {
                    var report = NodeReport.newBuilder();
                    report.getMemberBuilder().setNodeId(nodeId);
                    return new Observation.ReceivedReport(report.build(), 0, 0);
                })
                .toList();
        return GroupProblems.describeProblems(
                ClusterState.newBuilder()
                        .setControlGroup(group)
                        .addPartitions(group)
                        .build(),
                new Observation(0, 0, 3, reports));
    }
}
