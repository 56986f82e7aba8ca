package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.ReplicaCapacity.REBALANCE_HEAP_SHARE;
import static com.dellwyn.skyline.server.control.plan.ReplicaCapacity.REPAIR_HEAP_SHARE;

import com.dellwyn.skyline.server.cluster.Roles;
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
 *
 * <p>A restarted replica must hear from every voter, so a dead voter would turn the restart of another into an outage.
 * It is therefore <em>suspended</em>: it stays a target and keeps its data, but leaves the membership until it reports
 * again. Two voters always remain, and both must store an update before it is acknowledged. The same holds for
 * {@link FailedReplicas}.
 */
final class ReplicaPlanner {
    static final int REPLICA_COUNT = 3;
    static final long SUSPENSION_DELAY_MS = 10_000;
    private static final int MAX_MOVES_PER_NODE = 4;

    private final String role;
    private final Observation observation;
    private final IntPredicate isPresumedLost;
    private final FailedReplicas failures;
    private final long nextVersion;
    private final ReplicaSelector selector;
    private final ReplicaCapacity capacity;
    private final Map<Integer, Integer> moveCounts = new HashMap<>();

    ReplicaPlanner(
            String role,
            List<Member> members,
            Observation observation,
            IntPredicate isPresumedLost,
            FailedReplicas failures,
            long nextVersion,
            ReplicaCapacity capacity) {
        this.capacity = capacity;
        this.role = role;
        this.observation = observation;
        this.isPresumedLost = isPresumedLost;
        this.failures = failures;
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
        selector.setGroupCount(groups.size());
        for (GroupPlacement group : groups) {
            group.getTargetNodeIdsList().forEach(nodeId -> selector.adjustReplicaCount(nodeId, 1));
            if (isMoving(group) && hasLeader(group)) {
                countMove(group.getTargetNodeIdsList());
            }
        }
        groups.replaceAll(group -> hasLeader(group) ? planVoters(group) : group);
        // Repairs come first, so that they get the nodes' limited moves.
        groups.replaceAll(group -> hasLeader(group) ? repairGroup(group) : group);
        groups.replaceAll(group -> hasLeader(group) && !isMoving(group) ? rebalanceGroup(group) : group);
        for (int index = 0; index < groups.size(); index++) {
            GroupPlacement group = groups.get(index);
            if (group.getMovingSinceVersion() != currentGroups.get(index).getMovingSinceVersion()
                    || (group.getGeneration() == 0 && hasLeader(group))) {
                groups.set(
                        index,
                        group.toBuilder()
                                .setGeneration(group.getGeneration() + 1)
                                .build());
            }
        }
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
                && Set.copyOf(leader.replica().getMemberNodeIdsList())
                        .equals(Set.copyOf(StateView.getVoterNodeIds(group)))) {
            builder.clearMovingSinceVersion().clearLeavingNodeIds();
        }
        return builder.build();
    }

    /** Changes at most one voter, and does not wait for the nodes' limited moves, since it copies no replica. */
    private GroupPlacement planVoters(GroupPlacement group) {
        if (group.getSuspendedNodeIdsCount() > 0) {
            return group.getSuspendedNodeIdsList().stream().allMatch(id -> isRunning(id, group))
                    ? group.toBuilder()
                            .clearSuspendedNodeIds()
                            .setMovingSinceVersion(nextVersion)
                            .build()
                    : group;
        }
        for (int nodeId : group.getTargetNodeIdsList()) {
            List<Integer> keptIds = removeId(group.getTargetNodeIdsList(), nodeId);
            boolean isSilent =
                    observation.hasTimedOut(nodeId) && observation.getSilenceMs(nodeId) >= SUSPENSION_DELAY_MS;
            if ((isSilent || failures.isSuspensionDue(nodeId, group))
                    && keptIds.size() == REPLICA_COUNT - 1
                    && keptIds.stream().allMatch(id -> observation.isCaughtUp(id, group.getGroupId()))) {
                return removeSilentVoter(group, nodeId, keptIds);
            }
        }
        return group;
    }

    /** Replaces {@code silentId} by a running node that was about to leave the group, or else suspends it. */
    private GroupPlacement removeSilentVoter(GroupPlacement group, int silentId, List<Integer> keptIds) {
        return group.getLeavingNodeIdsList().stream()
                .filter(id -> isRunning(id, group) && !selector.sharesMachine(id, keptIds))
                .findFirst()
                .map(id -> startMove(group, keptIds, id))
                .orElseGet(() -> group.toBuilder()
                        .addSuspendedNodeIds(silentId)
                        .setMovingSinceVersion(nextVersion)
                        .build());
    }

    private boolean isRunning(int nodeId, GroupPlacement group) {
        return observation.findReport(nodeId).isPresent()
                && !FailedReplicas.isReplicaDown(selector.getMember(nodeId), group.getGroupId())
                && !selector.getMember(nodeId).getStopping();
    }

    private GroupPlacement repairGroup(GroupPlacement group) {
        List<Integer> targetIds = group.getTargetNodeIdsList();
        for (int nodeId : targetIds) {
            List<Integer> keptIds = removeId(targetIds, nodeId);
            Member member = selector.getMember(nodeId);
            boolean isLost = isPresumedLost.test(nodeId)
                    || failures.isReplacementDue(nodeId, group)
                    || (member.getDraining() && FailedReplicas.isReplicaDown(member, group.getGroupId()));
            boolean mustLeave = member.getDraining() || selector.sharesMachine(nodeId, keptIds);
            boolean isMisplaced = mustLeave || !Roles.isActive(member, role);
            // A lost node may be the one that a move waits for, so its replacement cannot wait for that move.
            // While another node is suspended, a move would take away one of only two voters.
            if (isLost || (isMisplaced && !isMoving(group) && !hasOtherSuspendedNode(group, nodeId))) {
                Optional<Integer> replacementId =
                        selectNode(group, keptIds, isLost || mustLeave ? REPAIR_HEAP_SHARE : REBALANCE_HEAP_SHARE);
                if (replacementId.isPresent()) {
                    return startMove(group, keptIds, replacementId.get());
                }
            }
        }
        if (targetIds.size() < REPLICA_COUNT && !isMoving(group)) {
            return selectNode(group, targetIds, REPAIR_HEAP_SHARE)
                    .map(nodeId -> startMove(group, targetIds, nodeId))
                    .orElse(group);
        }
        return group;
    }

    private Optional<Integer> selectNode(GroupPlacement group, List<Integer> keptIds, double heapShare) {
        return selector.selectNodeWithMemory(
                keptIds,
                nodeId -> !group.getTargetNodeIdsList().contains(nodeId) && capacity.canHost(nodeId, group, heapShare));
    }

    private static boolean hasOtherSuspendedNode(GroupPlacement group, int nodeId) {
        return group.getSuspendedNodeIdsList().stream().anyMatch(id -> id != nodeId);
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
            Optional<Integer> betterId = selectNode(group, keptIds, REBALANCE_HEAP_SHARE)
                    .filter(observation::mayTakeWork)
                    .filter(nodeId -> isBetterHost(group, nodeId, sourceId, keptIds));
            if (betterId.isPresent()) {
                return startMove(group, keptIds, betterId.get());
            }
        }
        return group;
    }

    private boolean isBetterHost(GroupPlacement group, int nodeId, int sourceId, List<Integer> keptIds) {
        long siteGain = selector.countInSameSite(sourceId, keptIds) - selector.countInSameSite(nodeId, keptIds);
        if (siteGain != 0) {
            return siteGain > 0;
        }
        long laneGain = role.equals(Roles.PARTITION)
                ? selector.countInSameLane(sourceId, keptIds) - selector.countInSameLane(nodeId, keptIds)
                : 0;
        return (laneGain > 0 && selector.isBelowShare(nodeId))
                || ((laneGain == 0 || selector.isAboveShare(sourceId))
                        && selector.getReplicaCount(sourceId) - selector.getReplicaCount(nodeId) >= 2)
                || capacity.isOverfilledBy(sourceId, group);
    }

    private GroupPlacement startMove(GroupPlacement group, List<Integer> keptIds, int addedId) {
        List<Integer> targetIds = new ArrayList<>(keptIds);
        targetIds.add(addedId);
        if (!isMoving(group)
                && targetIds.stream().anyMatch(id -> moveCounts.getOrDefault(id, 0) >= MAX_MOVES_PER_NODE)) {
            return group;
        }
        countMove(targetIds);
        capacity.addReplica(addedId, group);
        group.getTargetNodeIdsList().forEach(nodeId -> selector.adjustReplicaCount(nodeId, -1));
        targetIds.forEach(nodeId -> selector.adjustReplicaCount(nodeId, 1));
        List<Integer> leavingIds = new ArrayList<>(StateView.getHostNodeIds(group));
        leavingIds.removeAll(targetIds);
        return group.toBuilder()
                .clearTargetNodeIds()
                .addAllTargetNodeIds(targetIds)
                .clearLeavingNodeIds()
                .addAllLeavingNodeIds(leavingIds)
                .clearSuspendedNodeIds()
                .addAllSuspendedNodeIds(group.getSuspendedNodeIdsList().stream()
                        .filter(targetIds::contains)
                        .toList())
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
