package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The views that nodes have offered to one control leader. A later placement can also be from a history that a restore of
 * all earlier disks has abandoned. So unless a current host offers it, it replaces only a placement that has not worked since the fork.
 * Only {@link #addOffer} is thread-safe.
 */
final class ViewOffers {
    /** How long running voters get to elect a leader and confirm their placement. */
    private static final long ELECTION_TIMEOUT_MS = 30_000;

    private final NavigableMap<Integer, ClusterState> viewsByNode = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> deadlinesMsByGroup = new HashMap<>();

    void addOffer(int nodeId, ClusterState view) {
        viewsByNode.put(nodeId, view);
    }

    /** Returns {@code state}, or its successor with the offers since the last call. A node repeats a deferred offer. */
    ClusterState mergeOffers(ClusterState state, Observation observation, long nowMs) {
        ClusterState merged = state;
        for (var offer = viewsByNode.pollFirstEntry(); offer != null; offer = viewsByNode.pollFirstEntry()) {
            if (isAbandoned(offer.getKey(), offer.getValue(), state, observation)) {
                continue;
            }
            ClusterState.Builder view = offer.getValue().toBuilder();
            boolean needsHostOffer = needsHostOffer(offer.getKey(), offer.getValue(), state);
            for (GroupPlacement current : merged.getPartitionsList()) {
                int groupId = current.getGroupId();
                long generation = view.getPartitions(groupId).getGeneration();
                if (generation <= current.getGeneration()
                        || StateView.getHostNodeIds(current).contains(offer.getKey())) {
                    continue;
                }
                if (isConfirmed(current, merged.getVersion(), observation)) {
                    view.setPartitions(groupId, current.toBuilder().setGeneration(generation));
                    deadlinesMsByGroup.remove(groupId);
                } else if (needsHostOffer
                        || Lineage.isConfirmedAfterFork(state, groupId, offer.getValue())
                        || hasUnconfirmedRejoin(current, observation)
                        || (hasRunningMajority(current, merged)
                                && nowMs
                                        < deadlinesMsByGroup.computeIfAbsent(
                                                groupId, _ -> nowMs + ELECTION_TIMEOUT_MS))) {
                    view.setPartitions(groupId, current);
                }
            }
            merged = StateMerge.mergeView(merged, view.build());
        }
        return merged.getVersion() == state.getVersion()
                ? state
                : merged.toBuilder().setMergeBaseVersion(state.getVersion()).build();
    }

    /** Returns {@code next}, which is {@code state} or its successor, with the groups that first work in this epoch. */
    static ClusterState recordConfirmations(ClusterState state, ClusterState next, Observation observation) {
        Map<Integer, Long> versions = state.getPartitionsList().stream()
                .filter(group -> !Lineage.isConfirmedInLastEpoch(state, group.getGroupId())
                        && isConfirmed(group, state.getVersion(), observation))
                .collect(Collectors.toMap(GroupPlacement::getGroupId, _ -> state.getVersion()));
        return versions.isEmpty()
                ? next
                : next.toBuilder()
                        .setVersion(state.getVersion() + 1)
                        .putAllConfirmedVersions(versions)
                        .build();
    }

    /**
     * Returns the placements of {@code state} that {@code view} has since moved to {@code nodeId}, if that is no member. A
     * node that has only the control replica of another history claims all of them.
     */
    static List<GroupPlacement> listClaimedGroups(int nodeId, ClusterState view, ClusterState state) {
        List<GroupPlacement> groups = listMovedGroups(nodeId, view, state);
        return groups.isEmpty()
                        && StateView.getHostNodeIds(view.getControlGroup()).contains(nodeId)
                        && Lineage.hasJoinedAfterFork(nodeId, view, state)
                ? state.getPartitionsList()
                : groups;
    }

    private static List<GroupPlacement> listMovedGroups(int nodeId, ClusterState view, ClusterState state) {
        // Generations do not order the placements of two histories that have both moved.
        boolean hasJoinedAfterFork = Lineage.hasJoinedAfterFork(nodeId, view, state);
        return StateView.findMember(state, nodeId).isPresent()
                ? List.of()
                : state.getPartitionsList().stream()
                        .filter(current -> {
                            GroupPlacement offered = view.getPartitions(current.getGroupId());
                            // One generation more can be a move that has only begun.
                            boolean isComplete = offered.getMovingSinceVersion() == 0;
                            return (offered.getGeneration() > current.getGeneration() + (isComplete ? 0 : 1)
                                            || hasJoinedAfterFork)
                                    && StateView.getHostNodeIds(offered).contains(nodeId);
                        })
                        .toList();
    }

    /** Returns whether a group works without ever having made the move to {@code nodeId} that {@code view} records. */
    static boolean isAbandoned(int nodeId, ClusterState view, ClusterState state, Observation observation) {
        return listClaimedGroups(nodeId, view, state).stream()
                .anyMatch(group -> isConfirmed(group, state.getVersion(), observation));
    }

    /** A forked view on a node without partitions does not show that the replicas of its placements still exist. */
    private static boolean needsHostOffer(int nodeId, ClusterState view, ClusterState state) {
        return Lineage.findForkVersion(state, view).isPresent()
                && view.getPartitionsList().stream()
                        .noneMatch(group -> StateView.getHostNodeIds(group).contains(nodeId));
    }

    /** A leader with a later placement would have refused {@code stateVersion}. */
    private static boolean isConfirmed(GroupPlacement group, long stateVersion, Observation observation) {
        return observation
                .findLeader(group.getGroupId())
                .filter(leader -> leader.stateVersion() == stateVersion
                        && leader.replica().getMemberNodeIdsCount() > 0
                        && StateView.getHostNodeIds(group).contains(leader.nodeId())
                        && StateView.getHostNodeIds(group)
                                .containsAll(leader.replica().getMemberNodeIdsList()))
                .isPresent();
    }

    /** Such a host may have acknowledged updates before control had a leader. */
    private static boolean hasUnconfirmedRejoin(GroupPlacement group, Observation observation) {
        return StateView.getHostNodeIds(group).stream()
                .flatMap(nodeId -> observation.findReport(nodeId).stream())
                .flatMap(report -> report.getReplicasList().stream())
                .anyMatch(replica -> replica.getGroupId() == group.getGroupId() && replica.getUnconfirmed());
    }

    private static boolean hasRunningMajority(GroupPlacement group, ClusterState state) {
        List<Integer> voterIds = StateView.getVoterNodeIds(group);
        return 2
                        * state.getMembersList().stream()
                                .filter(member -> !member.getDown() && voterIds.contains(member.getNodeId()))
                                .count()
                > voterIds.size();
    }
}
