package com.dellwyn.skyline.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.Observation.ReceivedReport;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatusBuilderTest {
    private static final Member STORAGE_NODE = Member.newBuilder()
            .setNodeId(1)
            .addAllRoles(List.of(Roles.CONTROL, Roles.PARTITION, Roles.GATEWAY))
            .build();
    private static final Member COORDINATOR_NODE =
            Member.newBuilder().setNodeId(2).addRoles(Roles.COORDINATOR).build();

    @Test
    void runningCoordinatorIsNoProblem() {
        assertThat(listProblems(COORDINATOR_NODE)).isEmpty();
    }

    @Test
    void missingCoordinatorIsAProblem() {
        Member withoutRole =
                COORDINATOR_NODE.toBuilder().setRoles(0, Roles.GATEWAY).build();
        Member stopped = COORDINATOR_NODE.toBuilder().setDown(true).build();

        assertThat(List.of(withoutRole, stopped))
                .allSatisfy(member -> assertThat(listProblems(member))
                        .singleElement()
                        .asString()
                        .contains("no running node has the coordinator role"));
    }

    @Test
    void slowNodeIsAProblem() {
        assertThat(listProblems(COORDINATOR_NODE.toBuilder().setSlow(true).build()))
                .singleElement()
                .asString()
                .contains("Node 2 was much slower");
    }

    @Test
    void stuckZoneIsAProblem() {
        NodeReport report = NodeReport.newBuilder().addStuckZones("0:north").build();

        assertThat(listProblems(COORDINATOR_NODE, report)).anyMatch(problem -> problem.contains("[0:north] on node 2"));
    }

    private static List<String> listProblems(Member secondMember) {
        return listProblems(secondMember, NodeReport.getDefaultInstance());
    }

    private static List<String> listProblems(Member secondMember, NodeReport template) {
        ClusterState state = Planner.createInitialState("test", List.of(STORAGE_NODE, COORDINATOR_NODE), List.of(1), 1)
                .orElseThrow()
                .toBuilder()
                .setMembers(1, secondMember)
                .build();
        List<ReceivedReport> reports = state.getMembersList().stream()
                .filter(member -> !member.getDown())
                .map(member -> new ReceivedReport(
                        template.toBuilder().setMember(member).build(), 0, 0))
                .toList();
        return StatusBuilder.buildStatus(state, new Observation(0, 0, 2, reports))
                .getProblemsList();
    }
}
