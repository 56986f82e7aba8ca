package com.dellwyn.skyline.server.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.GroupPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalLeadershipsTest {
    @Test
    void leaderSuspendsAVoterOnlyIfItAloneIsSilent() {
        List<Integer> voterIds = List.of(1, 2, 3);
        GroupPlacement group = GroupPlacement.newBuilder()
                .addAllTargetNodeIds(voterIds)
                .addSuspendedNodeIds(3)
                .build();

        assertThat(LocalLeaderships.wouldLoseLiveVoter(group, voterIds, List.of(3)))
                .isFalse();
        assertThat(LocalLeaderships.wouldLoseLiveVoter(group, voterIds, List.of()))
                .isTrue();
        assertThat(LocalLeaderships.wouldLoseLiveVoter(group, voterIds, List.of(2)))
                .isTrue();
        assertThat(LocalLeaderships.wouldLoseLiveVoter(group, voterIds, List.of(2, 3)))
                .isTrue();
    }
}
