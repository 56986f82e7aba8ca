package com.dellwyn.skyline.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GroupProblemsTest {
    @Test
    void suspendedReplicaIsAProblemOnlyWhileTheOtherTwoAreLive() {
        assertThat(describeProblems(1, 2)).singleElement().asString().startsWith("Writes need both remaining replicas");
        assertThat(describeProblems(1)).singleElement().asString().startsWith("There is no majority without node 2.");
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
    void forcedRecoveryIsAdvisedOnlyWithoutALeaderAndForASilentNode(
            boolean hasLeader, boolean isAwaitedNodeLive, boolean isAdvised) {
        List<Observation.ReceivedReport> reports = new ArrayList<>(List.of(
                createReport(1, ReplicaReport.newBuilder().addAwaitedNodeIds(3)),
                createReport(2, ReplicaReport.newBuilder().setLeader(hasLeader))));
        if (isAwaitedNodeLive) {
            reports.add(createReport(3, ReplicaReport.newBuilder()));
        }

        assertThat(describeProblems(GroupPlacement.newBuilder().addAllTargetNodeIds(List.of(1, 2, 3)), reports))
                .singleElement()
                .matches(problem ->
                        problem.contains("must hear from node 3") && problem.contains("skyline recover") == isAdvised);
    }

    @ParameterizedTest
    @CsvSource({"true, 1, false", "false, 0, false", "false, 1, true"})
    void replicaWithFailedStorageAwaitsNoNode(boolean isNodeFailure, int failedGroupId, boolean isAwaiting) {
        var report =
                NodeReport.newBuilder().addReplicas(ReplicaReport.newBuilder().addAllAwaitedNodeIds(List.of(1, 2)));
        var failures = report.getMemberBuilder().setNodeId(3).getStorageFailuresBuilder();
        if (isNodeFailure) {
            failures.setNodeCause("the log cannot be written");
        } else {
            failures.putCausesByGroup(failedGroupId, "the snapshot cannot be written");
        }

        List<String> problems = describeProblems(
                GroupPlacement.newBuilder().addAllTargetNodeIds(List.of(1, 2, 3)),
                List.of(
                        createReport(1, ReplicaReport.newBuilder().setLeader(true)),
                        createReport(2, ReplicaReport.newBuilder()),
                        new Observation.ReceivedReport(report.build(), 0, 0)));

        assertThat(problems.stream().anyMatch(problem -> problem.contains("must hear from")))
                .isEqualTo(isAwaiting);
    }

    @ParameterizedTest
    @CsvSource({"4999, false", "5000, true"})
    void newControlLeaderAdvisesRecoveryOnlyAfterTheFailureTimeout(long leadershipMs, boolean isAdvised) {
        var group = GroupPlacement.newBuilder().addAllTargetNodeIds(List.of(1, 2, 3));
        var state = ClusterState.newBuilder().setControlGroup(group).addPartitions(group);
        group.getTargetNodeIdsList().forEach(nodeId -> state.addMembersBuilder().setNodeId(nodeId));
        var report = createReport(1, ReplicaReport.newBuilder().addAwaitedNodeIds(3));

        List<String> problems =
                GroupProblems.describeProblems(state.build(), new Observation(0, -leadershipMs, 3, List.of(report)));

        assertThat(problems.stream().anyMatch(problem -> problem.contains("skyline recover")))
                .isEqualTo(isAdvised);
    }

    private static Observation.ReceivedReport createReport(int nodeId, ReplicaReport.Builder replica) {
        var report = NodeReport.newBuilder().addReplicas(replica);
        report.getMemberBuilder().setNodeId(nodeId);
        return new Observation.ReceivedReport(report.build(), 0, 0);
    }

    private static List<String> describeProblems(int... liveNodeIds) {
        var group = GroupPlacement.newBuilder()
                .addAllTargetNodeIds(List.of(1, 2, 3))
                .addSuspendedNodeIds(3);
        return describeProblems(
                group,
                IntStream.of(liveNodeIds)
                        .mapToObj(nodeId -> createReport(nodeId, ReplicaReport.newBuilder()))
                        .toList());
    }

    private static List<String> describeProblems(
            GroupPlacement.Builder group, List<Observation.ReceivedReport> reports) {
        return GroupProblems.describeProblems(
                ClusterState.newBuilder()
                        .setControlGroup(group)
                        .addPartitions(group)
                        .build(),
                new Observation(0, 0, 3, reports));
    }
}
