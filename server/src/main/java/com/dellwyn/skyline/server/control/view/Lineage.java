package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Epoch;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Tells whether one cluster state descends from another. Versions cannot show that, because a restored copy counts its
 * own. So each control leader marks the versions that it commits with a random epoch id.
 */
public final class Lineage {
    static final int MAX_EPOCH_COUNT = 100;

    /** Equals every other id. */
    private static final long UNKNOWN_EPOCH_ID = 0;

    /** The id of the versions that releases before 0.4.0 have committed. */
    private static final long LEGACY_EPOCH_ID = 1;

    private Lineage() {}

    /** Returns {@code state} with its version in the epoch {@code epochId}. */
    public static ClusterState recordEpoch(ClusterState state, long epochId) {
        return state.getEpochsCount() > 0 && state.getEpochsList().getLast().getId() == epochId
                ? state
                : appendEpoch(state, state.getVersion(), epochId);
    }

    /** Returns the fields of {@code state} that {@link #findForkVersion} reads. */
    static ClusterState extractEpochs(ClusterState state) {
        return ClusterState.newBuilder()
                .setVersion(state.getVersion())
                .addAllEpochs(state.getEpochsList())
                .build();
    }

    /** Returns the first version that two different leaders have committed, or empty if either state may descend from the other. */
    public static OptionalLong findForkVersion(ClusterState first, ClusterState second) {
        return Stream.concat(first.getEpochsList().stream(), second.getEpochsList().stream())
                .mapToLong(Epoch::getFirstVersion)
                .filter(version -> version <= Math.min(first.getVersion(), second.getVersion()))
                .filter(version -> {
                    long firstId = getEpochId(first, version);
                    long secondId = getEpochId(second, version);
                    return firstId != secondId && firstId != UNKNOWN_EPOCH_ID && secondId != UNKNOWN_EPOCH_ID;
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
    static boolean isConfirmedInLastEpoch(ClusterState state, int groupId) {
        return state.getEpochsCount() > 0
                && state.getConfirmedVersionsOrDefault(groupId, 0)
                        >= state.getEpochsList().getLast().getFirstVersion();
    }

    /** Returns false only if the group is new. The versions that a control restore before 0.7.0 has lost may have recorded a leader. */
    public static boolean mayHaveHadLeader(StateView view, int groupId) {
        return groupId == ReplicaHost.CONTROL_GROUP_ID
                ? view.getVersion() > 0
                : view.getPlacement(groupId).getGeneration() > 0
                        || view.getState().getEpochsList().stream()
                                .anyMatch(epoch -> epoch.getId() == UNKNOWN_EPOCH_ID);
    }

    private static long getEpochId(ClusterState state, long version) {
        return state.getEpochsList().reversed().stream()
                .filter(epoch -> epoch.getFirstVersion() <= version)
                .map(Epoch::getId)
                .findFirst()
                .orElse(state.getEpochsCount() < MAX_EPOCH_COUNT ? LEGACY_EPOCH_ID : UNKNOWN_EPOCH_ID);
    }

    private static ClusterState appendEpoch(ClusterState state, long firstVersion, long epochId) {
        List<Epoch> epochs = state.getEpochsList();
        return state.toBuilder()
                .clearEpochs()
                .addAllEpochs(epochs.subList(Math.max(0, epochs.size() + 1 - MAX_EPOCH_COUNT), epochs.size()))
                .addEpochs(Epoch.newBuilder().setFirstVersion(firstVersion).setId(epochId))
                .build();
    }
}
