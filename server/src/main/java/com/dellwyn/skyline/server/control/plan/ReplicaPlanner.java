package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation.GroupLeader;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * One round of replica placement for the groups of one role. A move names the new targets and keeps the old node as
 * leaving, with its data, until the group's leader reports the targets as its committed membership. A group without a
 * leader is never changed.
 */
final class ReplicaPlanner {
    static final int REPLICA_COUNT = 3;
    private static final int MAX_MOVES_PER_NODE = 4;

    private final String role;
    private final Observation observation;
    private final IntPredicate isGone;
    private final long nextVersion;
    private final ReplicaSelector selector;
    private final Map<Integer, Integer> moveCounts = new HashMap<>();

    ReplicaPlanner(String role, List<Member> members, Observation observation, IntPredicate isGone, long nextVersion) {
        this.role = role;
        this.observation = observation;
        this.isGone = isGone;
        this.nextVersion = nextVersion;
        this.selector = new ReplicaSelector(members, role);
    }

    static GroupPlacement createPlacement(int groupId, List<Integer> nodeIds) {
        return GroupPlacement.newBuilder()
                .setGroupId(groupId)
                .addAllInitialNodeIds(nodeIds)
                .addAllTargetNodeIds(nodeIds)
                .build();
    }

    List<GroupPlacement> planGroups(List<GroupPlacement> currentGroups) {
        List<GroupPlacement> groups = new ArrayList<>(currentGroups);
        groups.replaceAll(this::applyLeaderReport);
        for (GroupPlacement group : groups) {
            group.getTargetNodeIdsList().forEach(nodeId -> selector.adjustReplicaCount(nodeId, 1));
            if (isMoving(group) && hasLeader(group)) {
                countMove(group.getTargetNodeIdsList());
            }
        }
        // Repairs come first, so that they get the nodes' limited moves.
        groups.replaceAll(group -> hasLeader(group) ? repairGroup(group) : group);
        groups.replaceAll(group -> hasLeader(group) && !isMoving(group) ? rebalanceGroup(group) : group);
        return groups;
    }

    static boolean isMoving(GroupPlacement group) {
        return group.getMovingSinceVersion() != 0;
    }

    private boolean hasLeader(GroupPlacement group) {
        return observation.findLeader(group.getGroupId()).isPresent();
    }

    private GroupPlacement applyLeaderReport(GroupPlacement group) {
        GroupLeader leader = observation.findLeader(group.getGroupId()).orElse(null);
        if (leader == null) {
            return group;
        }
        List<Integer> targetIds = group.getTargetNodeIdsList().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId != leader.nodeId()))
                .toList();
        GroupPlacement.Builder builder = group.toBuilder().clearTargetNodeIds().addAllTargetNodeIds(targetIds);
        if (leader.stateVersion() >= group.getMovingSinceVersion()
                && Set.copyOf(leader.replica().getMemberNodeIdsList()).equals(Set.copyOf(targetIds))) {
            builder.clearMovingSinceVersion().clearLeavingNodeIds();
        }
        return builder.build();
    }

    private GroupPlacement repairGroup(GroupPlacement group) {
        List<Integer> targetIds = group.getTargetNodeIdsList();
        for (int nodeId : targetIds) {
            List<Integer> keptIds = removeId(targetIds, nodeId);
            Member member = selector.getMember(nodeId);
            boolean isLost = isGone.test(nodeId) || (member.getDraining() && member.getDown());
            boolean isMisplaced = member.getDraining()
                    || !member.getRolesList().contains(role)
                    || selector.sharesMachine(nodeId, keptIds);
            // A lost node may be the one that a move waits for, so its replacement cannot wait for that move.
            if (isLost || (isMisplaced && !isMoving(group))) {
                Optional<Integer> replacementId = selector.selectNode(keptIds);
                if (replacementId.isPresent()) {
                    return startMove(group, keptIds, replacementId.get());
                }
            }
        }
        if (targetIds.size() < REPLICA_COUNT && !isMoving(group)) {
            return selector.selectNode(targetIds)
                    .map(nodeId -> startMove(group, targetIds, nodeId))
                    .orElse(group);
        }
        return group;
    }

    private GroupPlacement rebalanceGroup(GroupPlacement group) {
        List<Integer> targetIds = group.getTargetNodeIdsList();
        if (!targetIds.stream().allMatch(nodeId -> observation.isCaughtUp(nodeId, group.getGroupId()))) {
            return group;
        }
        // Reversed, so that of equally loaded nodes a follower leaves.
        List<Integer> sourceIds = targetIds.reversed().stream()
                .sorted(Comparator.comparingInt(selector::getReplicaCount).reversed())
                .toList();
        for (int sourceId : sourceIds) {
            List<Integer> keptIds = removeId(targetIds, sourceId);
            Optional<Integer> betterId = selector.selectNode(keptIds)
                    .filter(observation::mayTakeWork)
                    .filter(nodeId -> isBetterHost(nodeId, sourceId, keptIds));
            if (betterId.isPresent()) {
                return startMove(group, keptIds, betterId.get());
            }
        }
        return group;
    }

    private boolean isBetterHost(int nodeId, int sourceId, List<Integer> keptIds) {
        long siteGain = selector.countInSameSite(sourceId, keptIds) - selector.countInSameSite(nodeId, keptIds);
        return siteGain > 0
                || (siteGain == 0 && selector.getReplicaCount(sourceId) - selector.getReplicaCount(nodeId) >= 2);
    }

    private GroupPlacement startMove(GroupPlacement group, List<Integer> keptIds, int addedId) {
        List<Integer> targetIds = new ArrayList<>(keptIds);
        targetIds.add(addedId);
        if (!isMoving(group)
                && targetIds.stream().anyMatch(id -> moveCounts.getOrDefault(id, 0) >= MAX_MOVES_PER_NODE)) {
            return group;
        }
        countMove(targetIds);
        group.getTargetNodeIdsList().forEach(nodeId -> selector.adjustReplicaCount(nodeId, -1));
        targetIds.forEach(nodeId -> selector.adjustReplicaCount(nodeId, 1));
        List<Integer> leavingIds = new ArrayList<>(StateView.getHostNodeIds(group));
        leavingIds.removeAll(targetIds);
        return group.toBuilder()
                .clearTargetNodeIds()
                .addAllTargetNodeIds(targetIds)
                .clearLeavingNodeIds()
                .addAllLeavingNodeIds(leavingIds)
                .setMovingSinceVersion(nextVersion)
                .build();
    }

    private void countMove(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> moveCounts.merge(nodeId, 1, Integer::sum));
    }

    private static List<Integer> removeId(List<Integer> nodeIds, int removedId) {
        return nodeIds.stream().filter(nodeId -> nodeId != removedId).toList();
    }
}
