package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private static final RaftEnvelope PRE_VOTE = RaftEnvelope.newBuilder()
            .setVoteRequest(RaftEnvelope.VoteRequest.newBuilder().setPreVote(true))
            .build();

    @Test
    void answersOneOfTwoSimultaneousRequests() {
        PreVoteArbiter first = new PreVoteArbiter(0, 1);
        PreVoteArbiter second = new PreVoteArbiter(0, 2);
        assertThat(first.tryRequestPreVote(0)).isTrue();
        assertThat(second.tryRequestPreVote(0)).isTrue();

        assertThat(first.shouldDrop(2, PRE_VOTE, new GroupState(), 1)).isTrue();
        assertThat(second.shouldDrop(1, PRE_VOTE, new GroupState(), 1)).isFalse();
        assertThat(first.shouldDrop(2, PRE_VOTE, new GroupState(), 100)).isFalse();
    }

    @Test
    void pausesCampaignAfterGrant() {
        PreVoteArbiter arbiter = new PreVoteArbiter(0, 1);
        arbiter.onPreVoteGranted(0);

        assertThat(arbiter.tryRequestPreVote(1)).isFalse();
        assertThat(arbiter.tryRequestPreVote(100)).isTrue();
    }
}
