package com.dellwyn.skyline.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.log.GroupState;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private static final List<Integer> VOTERS = List.of(3, 1, 2);
    private static final RaftEnvelope PRE_VOTE = RaftEnvelope.newBuilder()
            .setVoteRequest(RaftEnvelope.VoteRequest.newBuilder().setPreVote(true))
            .build();

    @Test
    void answersOneOfTwoSimultaneousRequests() {
        PreVoteArbiter first = createFollower(1);
        PreVoteArbiter second = createFollower(2);
        assertThat(first.tryRequestPreVote(VOTERS, 0)).isTrue();
        assertThat(second.tryRequestPreVote(VOTERS, 0)).isTrue();

        assertThat(first.shouldDrop(2, PRE_VOTE, new GroupState(), 1)).isTrue();
        assertThat(second.shouldDrop(1, PRE_VOTE, new GroupState(), 1)).isFalse();
        assertThat(first.shouldDrop(2, PRE_VOTE, new GroupState(), 100)).isFalse();
    }

    @Test
    void leavesTheSuccessionOfAnEndedLeaderToOneFollower() {
        PreVoteArbiter first = createFollower(1);
        PreVoteArbiter second = createFollower(2);
        assertThat(first.onLeaderEnded(List.of(1, 2), 0)).isTrue();
        assertThat(second.onLeaderEnded(List.of(1, 2), 0)).isFalse();

        assertThat(first.tryRequestPreVote(VOTERS, 1)).isTrue();
        assertThat(second.tryRequestPreVote(VOTERS, 1)).isFalse();
        assertThat(second.tryRequestPreVote(VOTERS, 200)).isTrue();
    }

    @Test
    void dividesTheGroupsOfAnEndedLeaderEvenlyWhateverTheStrideOfTheirIds() {
        for (int stride = 1; stride <= 12; stride++) {
            int campaignCount = 0;
            for (int index = 0; index < 20; index++) {
                PreVoteArbiter arbiter = new PreVoteArbiter(index * stride, 1, LongUnaryOperator.identity());
                arbiter.onAppend();
                arbiter.onLeaderEnded(List.of(1, 2), 0);
                campaignCount += arbiter.tryRequestPreVote(VOTERS, 1) ? 1 : 0;
            }
            assertThat(campaignCount).as("stride %d", stride).isBetween(8, 12);
        }
    }

    @Test
    void dropsALateGrantOfItsPreVoteAfterVotingForAnotherNode() {
        RaftEnvelope grant = RaftEnvelope.newBuilder()
                .setVoteResult(
                        RaftEnvelope.VoteResult.newBuilder().setPreVote(true).setGranted(true))
                .build();
        PreVoteArbiter arbiter = createFollower(1);
        arbiter.onPreVoteGranted(0);
        assertThat(arbiter.shouldDrop(2, grant, new GroupState(), 1)).isFalse();

        arbiter.onVoteGranted(0, 10);

        assertThat(arbiter.shouldDrop(2, grant, new GroupState(), 309)).isTrue();
        assertThat(arbiter.shouldDrop(2, grant, new GroupState(), 310)).isFalse();
    }

    @Test
    void pausesCampaignAfterGrant() {
        PreVoteArbiter arbiter = createFollower(1);
        arbiter.onPreVoteGranted(0);

        assertThat(arbiter.tryRequestPreVote(VOTERS, 1)).isFalse();
        assertThat(arbiter.tryRequestPreVote(VOTERS, 100)).isTrue();
    }

    @Test
    void pausesCampaignAfterVoteForTheScaledDuration() {
        PreVoteArbiter arbiter = new PreVoteArbiter(0, 1, durationMs -> 2 * durationMs);
        arbiter.onVoteGranted(0, 0);
        arbiter.onPreVoteGranted(1);

        assertThat(arbiter.tryRequestPreVote(VOTERS, 599)).isFalse();
        assertThat(arbiter.tryRequestPreVote(VOTERS, 600)).isTrue();
    }

    @Test
    void leavesTheFirstElectionToOneVoterThatRotatesWithTheGroup() {
        for (int groupId = -1; groupId < 6; groupId++) {
            for (int nodeId : VOTERS) {
                PreVoteArbiter arbiter = new PreVoteArbiter(groupId, nodeId, LongUnaryOperator.identity());
                assertThat(arbiter.tryRequestPreVote(VOTERS, 0)).isEqualTo(nodeId == Math.floorMod(groupId, 3) + 1);
                assertThat(arbiter.tryRequestPreVote(VOTERS, 1_000)).isTrue();
            }
        }
    }

    private static PreVoteArbiter createFollower(int nodeId) {
        PreVoteArbiter arbiter = new PreVoteArbiter(0, nodeId, LongUnaryOperator.identity());
        arbiter.onAppend();
        return arbiter;
    }
}
