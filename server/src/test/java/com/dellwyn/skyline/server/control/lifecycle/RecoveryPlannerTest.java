package com.dellwyn.skyline.server.control.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.RecoveryStatus;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecoveryPlannerTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final ClusterState STATE = Planner.createInitialState(
                    "test",
                    NODE_IDS.stream()
                            .map(id -> Member.newBuilder()
                                    .setNodeId(id)
                                    .setMachine("m" + id)
                                    .addAllRoles(Roles.ALL)
                                    .build())
                            .toList(),
                    NODE_IDS,
                    1)
            .orElseThrow();

    /** Each digit of the arguments is a node id. */
    @ParameterizedTest
    @CsvSource({
        "23, 123, 123, '', true",
        "2, 123, 123, '', false",
        "2, 23, 23, '', true",
        "2, 23, 23, 1, false",
        "12, 23, 23, 1, true",
        "23, 23, 23, 1, true",
        "12, 1234, 1234, '', false",
        "123, 1234, 1234, '', true",
        "2, 23, 123, '', false"
    })
    void claimsNoLossOnlyIfTheLostNodesCouldCommitNothingAlone(
            String survivorIds, String voterIds, String committedVoterIds, String learnerIds, boolean isLossless) {
        NavigableMap<Integer, RecoveryStatus> statuses = new TreeMap<>();
        for (int nodeId : parseIds(survivorIds)) {
            RecoveryStatus.Builder status = RecoveryStatus.newBuilder().setView(STATE);
            status.addLogsBuilder()
                    .addAllVoterNodeIds(parseIds(voterIds))
                    .addAllCommittedVoterNodeIds(parseIds(committedVoterIds))
                    .addAllLearnerNodeIds(parseIds(learnerIds))
                    .getLastBuilder()
                    .setIndex(5);
            statuses.put(nodeId, status.build());
        }

        String loss = new RecoveryPlanner(statuses).describeLosses(List.of(0)).getFirst();

        assertThat(loss.contains("nothing is lost")).as(loss).isEqualTo(isLossless);
    }

    private static List<Integer> parseIds(String digits) {
        return digits.chars().mapToObj(Character::getNumericValue).toList();
    }
}
