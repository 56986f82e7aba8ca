package com.dellwyn.skyline.server.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.Membership;
import com.dellwyn.skyline.server.replication.Replica;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RemovalCheckTest {
    private static final Membership LOCAL = createMembership(10, false, 1, 2, 3);
    private static final Membership NO_REPLICA = Membership.getDefaultInstance();

    @Test
    void needsALaterMembershipThatALeaderHasConfirmed() {
        assertThat(provesRemoval(Map.of(2, createMembership(20, true, 2, 3, 4))))
                .isTrue();
        assertThat(provesRemoval(Map.of(2, createMembership(20, false, 2, 3, 4))))
                .isFalse();
        assertThat(provesRemoval(Map.of(2, createMembership(5, true, 2, 3, 4)))).isFalse();
        assertThat(provesRemoval(Map.of(2, createMembership(20, true, 1, 2, 4))))
                .isFalse();
        assertThat(provesRemoval(Map.of(2, NO_REPLICA, 3, NO_REPLICA))).isFalse();
    }

    @Test
    void acceptsUnknownVotersOnlyAfterAllKnownOnesHaveLeft() {
        Membership unknown = createMembership(20, true, 4, 5, 6);

        assertThat(provesRemoval(Map.of(2, NO_REPLICA, 4, unknown))).isFalse();
        assertThat(provesRemoval(Map.of(2, NO_REPLICA, 3, LOCAL, 4, unknown))).isFalse();
        assertThat(provesRemoval(Map.of(2, NO_REPLICA, 3, NO_REPLICA, 4, unknown)))
                .isTrue();
    }

    @Test
    void callThatCompletesDuringACheckCountsInTheNext() {
        var call = new CompletableFuture<Membership>() {
            @Override
            public State state() {
                State state = super.state();
                complete(createMembership(20, true, 2, 3, 4));
                return state;
            }
        };
        Replica<?> replica = Reflection.newProxy(
                Replica.class,
                (_, method, _) -> method.getName().equals("getMemberNodeIds") ? List.of(1, 2) : OptionalLong.of(10));
        var check = new RemovalCheck(1, replica, List.of(), _ -> call, 0);

        assertThat(check.isRemovalProven(0)).isFalse();
        assertThat(check.isRemovalProven(0)).isTrue();
    }

    private static boolean provesRemoval(Map<Integer, Membership> answers) {
        return RemovalCheck.provesRemoval(1, LOCAL, answers);
    }

    private static Membership createMembership(long logIndex, boolean isConfirmed, Integer... voterIds) {
        return Membership.newBuilder()
                .setLogIndex(logIndex)
                .setConfirmed(isConfirmed)
                .addAllVoterNodeIds(List.of(voterIds))
                .build();
    }
}
