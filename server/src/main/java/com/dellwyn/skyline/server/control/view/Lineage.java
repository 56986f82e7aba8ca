package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Leadership;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Tells whether one cluster state descends from another. Versions cannot show that, because a restored copy counts its
 * own. So each control leader marks the versions that it commits with a random leadership id.
 */
public final class Lineage {
    static final int MAX_LEADERSHIP_COUNT = 100;

    /** Equals every other id. */
    private static final long UNKNOWN_LEADERSHIP_ID = 0;

    /** The id of the versions that releases before 0.4.0 have committed. */
    private static final long LEGACY_LEADERSHIP_ID = 1;

    private Lineage() {}

    /** Returns {@code state} with its version in the leadership {@code leadershipId}. */
    public static ClusterState recordLeadership(ClusterState state, long leadershipId) {
        return state.getLeadershipsCount() > 0
                        && state.getLeadershipsList().getLast().getId() == leadershipId
                ? state
                : appendLeadership(state, state.getVersion(), leadershipId);
    }

    /** Returns the fields of {@code state} that {@link #findForkVersion} reads. */
    static ClusterState extractLeaderships(ClusterState state) {
        return ClusterState.newBuilder()
                .setVersion(state.getVersion())
                .addAllLeaderships(state.getLeadershipsList())
                .build();
    }

    /** Returns the first version that two different leaders have committed, or empty if either state may descend from the other. */
    public static OptionalLong findForkVersion(ClusterState first, ClusterState second) {
        return Stream.concat(first.getLeadershipsList().stream(), second.getLeadershipsList().stream())
                .mapToLong(Leadership::getFirstVersion)
                .filter(version -> version <= Math.min(first.getVersion(), second.getVersion()))
                .filter(version -> {
                    long firstId = getLeadershipId(first, version);
                    long secondId = getLeadershipId(second, version);
                    return firstId != secondId && firstId != UNKNOWN_LEADERSHIP_ID && secondId != UNKNOWN_LEADERSHIP_ID;
                })
                .min();
    }

    /** Returns whether {@code nodeId} joined {@code state} after that forked from {@code other}, which does not list it. */
    public static boolean hasJoinedAfterFork(int nodeId, ClusterState state, ClusterState other) {
        return StateView.findMember(other, nodeId).isEmpty()
                && findForkVersion(state, other).stream()
                        .anyMatch(forkVersion -> StateView.findMember(state, nodeId)
                                .filter(member -> member.getAddressSinceVersion() >= forkVersion)
                                .isPresent());
    }

    /** Returns whether the leader of the partition {@code groupId} has confirmed its placement to the last control leader. */
    static boolean isConfirmedInLastLeadership(ClusterState state, int groupId) {
        return state.getLeadershipsCount() > 0
                && state.getConfirmedVersionsOrDefault(groupId, 0)
                        >= state.getLeadershipsList().getLast().getFirstVersion();
    }

    /** Returns false only if the group is new. The versions that a control restore before 0.7.0 has lost may have recorded a leader. */
    public static boolean mayHaveHadLeader(StateView view, int groupId) {
        return groupId == ReplicaHost.CONTROL_GROUP_ID
                ? view.getVersion() > 0
                : view.getPlacement(groupId).getGeneration() > 0
                        || view.getState().getLeadershipsList().stream()
                                .anyMatch(leadership -> leadership.getId() == UNKNOWN_LEADERSHIP_ID);
    }

    private static long getLeadershipId(ClusterState state, long version) {
        return state.getLeadershipsList().reversed().stream()
                .filter(leadership -> leadership.getFirstVersion() <= version)
                .map(Leadership::getId)
                .findFirst()
                .orElse(
                        state.getLeadershipsCount() < MAX_LEADERSHIP_COUNT
                                ? LEGACY_LEADERSHIP_ID
                                : UNKNOWN_LEADERSHIP_ID);
    }

    private static ClusterState appendLeadership(ClusterState state, long firstVersion, long leadershipId) {
        List<Leadership> leaderships = state.getLeadershipsList();
        return state.toBuilder()
                .clearLeaderships()
                .addAllLeaderships(leaderships.subList(
                        Math.max(0, leaderships.size() + 1 - MAX_LEADERSHIP_COUNT), leaderships.size()))
                .addLeaderships(
                        Leadership.newBuilder().setFirstVersion(firstVersion).setId(leadershipId))
                .build();
    }
}
