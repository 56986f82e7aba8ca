package com.dellwyn.skyline.server.control.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Leadership;
import org.junit.jupiter.api.Test;

final class LineageTest {
    /** A state of a release that records no leaderships. */
    private static final ClusterState COPY =
            ClusterState.newBuilder().setVersion(10).build();

    @Test
    void findsTheVersionAtWhichTwoContinuationsDiffer() {
        ClusterState common = commitVersion(COPY, 7);
        ClusterState later = commitVersion(commitVersion(common, 7), 8);

        assertThat(Lineage.findForkVersion(COPY, later)).isEmpty();
        assertThat(Lineage.findForkVersion(later, common)).isEmpty();
        assertThat(Lineage.findForkVersion(commitVersion(common, 9), later)).hasValue(12);
        assertThat(Lineage.findForkVersion(COPY.toBuilder().setVersion(50).build(), later))
                .hasValue(11);
    }

    @Test
    void viewThatAnEarlierReleaseHasRestoredDescendsFromTheVersionsThatControlHasLost() {
        ClusterState restored = commitVersion(
                COPY.toBuilder()
                        .addLeaderships(Leadership.newBuilder().setFirstVersion(COPY.getVersion() + 1))
                        .setVersion(1_000)
                        .build(),
                9);

        assertThat(Lineage.findForkVersion(commitVersion(commitVersion(COPY, 7), 8), restored))
                .isEmpty();
    }

    @Test
    void viewFromBeforeTheRetainedLeadershipsIsNoFork() {
        ClusterState view = commitVersion(COPY, 2);
        ClusterState state = view;
        for (int count = 0; count < 2 * Lineage.MAX_LEADERSHIP_COUNT; count++) {
            state = commitVersion(state, 3 + count);
            assertThat(Lineage.findForkVersion(view, state)).isEmpty();
        }
        assertThat(state.getLeadershipsList()).hasSize(Lineage.MAX_LEADERSHIP_COUNT);
    }

    private static ClusterState commitVersion(ClusterState state, long leadershipId) {
        return Lineage.recordLeadership(
                state.toBuilder().setVersion(state.getVersion() + 1).build(), leadershipId);
    }
}
