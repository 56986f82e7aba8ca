package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Repairs a state that lacks changes of a node's view, because the control group was restored from an older view or runs
 * on old disks. Versions cannot show that: both sides have counted their own.
 */
final class StateMerge {
    private StateMerge() {}

    /** Returns whether {@code state} would take a node with {@code view} back to an earlier placement or address. */
    static boolean lacksChanges(ClusterState state, ClusterState view) {
        return state.getPartitionsCount() == view.getPartitionsCount()
                && (view.getPartitionsList().stream().anyMatch(group -> isLater(group, state))
                        || !listMovedMembers(state, view).isEmpty());
    }

    /** Returns {@code state} if a node with {@code view} can follow it, and otherwise a successor of both. */
    static ClusterState mergeView(ClusterState state, ClusterState view) {
        if (view.getVersion() <= state.getVersion() && !lacksChanges(state, view)) {
            return state;
        }
        long version = Math.max(state.getVersion(), view.getVersion()) + 1;
        ClusterState.Builder merged = state.toBuilder().setVersion(version).setMergeBaseVersion(state.getVersion());
        view.getPartitionsList().stream()
                .filter(group -> isLater(group, state))
                .forEach(group -> merged.setPartitions(group.getGroupId(), group));
        Set<Integer> hostIds = new HashSet<>();
        for (GroupPlacement.Builder group : merged.getPartitionsBuilderList()) {
            hostIds.addAll(StateView.getHostNodeIds(group.build()));
            if (group.getMovingSinceVersion() != 0) {
                group.setMovingSinceVersion(version);
            }
        }
        Map<Integer, Member> members = new TreeMap<>();
        view.getMembersList().stream()
                .filter(member -> hostIds.contains(member.getNodeId()))
                .forEach(member -> members.put(member.getNodeId(), member));
        state.getMembersList().forEach(member -> members.put(member.getNodeId(), member));
        listMovedMembers(state, view).forEach(member -> members.put(member.getNodeId(), member));
        return merged.clearMembers().addAllMembers(members.values()).build();
    }

    /** Returns the members of {@code view} that {@code state} has at an earlier address. */
    private static List<Member> listMovedMembers(ClusterState state, ClusterState view) {
        Map<Integer, Member> members = Maps.uniqueIndex(state.getMembersList(), Member::getNodeId);
        return view.getMembersList().stream()
                .filter(member -> {
                    Member known = members.getOrDefault(member.getNodeId(), member);
                    return known.getAddressSinceVersion() < member.getAddressSinceVersion()
                            && !known.getPeerAddress().equals(member.getPeerAddress());
                })
                .toList();
    }

    private static boolean isLater(GroupPlacement group, ClusterState state) {
        return group.getGeneration() > state.getPartitions(group.getGroupId()).getGeneration();
    }
}
