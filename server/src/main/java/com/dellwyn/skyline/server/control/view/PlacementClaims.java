package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Compares a node's placements with control's. A later one means that control runs on old disks, or that the node is from
 * a history which a rollback has abandoned. Only the operator knows which, so control never adopts it.
 */
public final class PlacementClaims {
    private PlacementClaims() {}

    /** Returns whether {@code state} would take a partition of {@code nodeId} in {@code view} back to an earlier placement. */
    public static boolean hasLaterPlacement(int nodeId, ClusterState view, ClusterState state) {
        return view.getPartitionsList().stream()
                .anyMatch(group -> StateView.getHostNodeIds(group).contains(nodeId)
                        && isLater(group.getGroupId(), group.getGeneration(), state));
    }

    /** The same for the sender of {@code report}. */
    public static boolean hasLaterPlacement(NodeReport report, ClusterState state) {
        return report.getReplicasList().stream()
                .anyMatch(replica -> isLater(replica.getGroupId(), replica.getPlacementGeneration(), state));
    }

    private static boolean isLater(int groupId, long generation, ClusterState state) {
        return groupId >= 0
                && generation > StateView.getPlacement(state, groupId).getGeneration();
    }

    /** Returns {@code next}, which is {@code state} or its successor, with the groups that first work in this leadership. */
    public static ClusterState recordConfirmations(ClusterState state, ClusterState next, Observation observation) {
        Map<Integer, Long> versions = state.getPartitionsList().stream()
                .filter(group -> !Lineage.isConfirmedInLastLeadership(state, group.getGroupId())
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
    public static List<GroupPlacement> listClaimedGroups(int nodeId, ClusterState view, ClusterState state) {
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
                            GroupPlacement offered = StateView.getPlacement(view, current.getGroupId());
                            // One generation more can be a move that has only begun.
                            boolean isComplete = offered.getMovingSinceVersion() == 0;
                            return (offered.getGeneration() > current.getGeneration() + (isComplete ? 0 : 1)
                                            || hasJoinedAfterFork)
                                    && StateView.getHostNodeIds(offered).contains(nodeId);
                        })
                        .toList();
    }

    /** Returns whether a group works without ever having made the move to {@code nodeId} that {@code view} records. */
    public static boolean isAbandoned(int nodeId, ClusterState view, ClusterState state, Observation observation) {
        return listClaimedGroups(nodeId, view, state).stream()
                .anyMatch(group -> isConfirmed(group, state.getVersion(), observation));
    }

    /**
     * Returns whether the leader of {@code group} has applied {@code stateVersion}, and its members fit the placement.
     * A leader with a later placement would have refused that version.
     */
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
}
