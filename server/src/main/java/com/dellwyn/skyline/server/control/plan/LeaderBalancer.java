package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation.GroupLeader;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.LeaderTransfer;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Evens out the number of partitions that each node leads. A new leader rebuilds its candidate index, so a node takes
 * part in one transfer at a time, except for nearly empty partitions. Nothing moves soon after an election
 * that no transfer caused, because the cluster may be overloaded. A slow node loses its leaderships regardless.
 */
final class LeaderBalancer {
    private record LeadershipKey(int groupId, int nodeId) {}

    private record LeaderKey(int groupId, int nodeId) {}

    private record DepositionKey(int nodeId) {}

    private record LoadingKey(int nodeId) {}

    private record OutageKey(int groupId) {}

    private record EvacuationKey(int groupId) {}

    /** A partition that has had no leader for this long no longer delays the transfers of the others. */
    private static final long MAX_ELECTION_MS = 60_000;

    /** A node gets no costly leadership while it loads zones, unless that lasts this long, as for lack of memory. */
    private static final long MAX_LOADING_MS = 120_000;

    /** Followers replace a leader that is later than its peers, so its node gets no leadership back for this long. */
    private static final long DEPOSITION_COOLDOWN_MS = 30_000;

    private static final long STABLE_LEADERSHIP_MS = 10_000;

    /** Reports reflect a transfer within this many intervals. */
    private static final int EVACUATION_RETRY_REPORT_COUNT = 6;

    private static final long MIN_COSTLY_TRUCK_COUNT = 1000;

    private final Observation observation;
    private final PlanHistory history;
    private final MovePacer pacer;
    private final Map<Integer, Integer> leaderCounts = new HashMap<>();
    private final Set<Integer> involvedNodeIds = new HashSet<>();
    private final Set<Integer> loadingNodeIds = new HashSet<>();

    LeaderBalancer(Observation observation, PlanHistory history, MovePacer pacer) {
        this.pacer = pacer;
        this.observation = observation;
        this.history = history;
    }

    List<LeaderTransfer> planTransfers(ClusterState state) {
        for (NodeReport report : observation.getLiveReports()) {
            int nodeId = report.getMember().getNodeId();
            boolean isLoading = report.getZoneLoadsList().stream().anyMatch(load -> !load.getReady());
            if (!history.hasPersisted(new LoadingKey(nodeId), isLoading, MAX_LOADING_MS) && isLoading) {
                loadingNodeIds.add(nodeId);
            }
        }
        boolean areStable = checkLeadershipsStable(state);
        Set<Integer> slowIds = state.getMembersList().stream()
                .filter(Member::getSlow)
                .map(Member::getNodeId)
                .collect(Collectors.toSet());
        Set<Integer> assignableIds = state.getMembersList().stream()
                .filter(member -> Observation.isAssignable(member, Roles.PARTITION) && !member.getSlow())
                .map(Member::getNodeId)
                .filter(nodeId -> !hasOutvotedClock(nodeId))
                .collect(Collectors.toSet());
        state.getPartitionsList().forEach(group -> findLeaderId(group).ifPresent(id -> adjustLeaderCount(id, 1)));
        List<LeaderTransfer> transfers = new ArrayList<>();
        for (GroupPlacement group : state.getPartitionsList()) {
            if (!ReplicaPlanner.isMoving(group)) {
                findLeaderId(group)
                        .filter(leaderId -> areStable || slowIds.contains(leaderId))
                        .flatMap(leaderId -> slowIds.contains(leaderId)
                                ? planEvacuation(group, leaderId, assignableIds)
                                : planTransfer(group, leaderId, assignableIds))
                        .ifPresent(transfers::add);
            }
        }
        involvedNodeIds.forEach(pacer::recordMove);
        return transfers;
    }

    /**
     * Returns whether the other clocks outvote that of {@code nodeId}. It would transfer any leadership away at once.
     */
    private boolean hasOutvotedClock(int nodeId) {
        return observation
                .findReport(nodeId)
                .filter(report -> report.getClock().getOutvoted())
                .isPresent();
    }

    private boolean checkLeadershipsStable(ClusterState state) {
        boolean areStable = true;
        for (GroupPlacement group : state.getPartitionsList()) {
            Optional<Integer> leaderId = findLeaderId(group);
            boolean isUnavailable =
                    history.hasPersisted(new OutageKey(group.getGroupId()), leaderId.isEmpty(), MAX_ELECTION_MS);
            areStable &= leaderId.isPresent() || isUnavailable;
            for (int nodeId : StateView.getHostNodeIds(group)) {
                LeadershipKey key = new LeadershipKey(group.getGroupId(), nodeId);
                boolean isLeader = leaderId.equals(Optional.of(nodeId));
                if (isLeader) {
                    history.recordAction(new LeaderKey(group.getGroupId(), nodeId));
                } else if (leaderId.isPresent()
                        && observation.mayTakeWork(nodeId)
                        && history.hasActedWithin(
                                new LeaderKey(group.getGroupId(), nodeId), 4 * observation.getReportIntervalMs())
                        && !history.hasActedWithin(
                                new LeadershipKey(group.getGroupId(), leaderId.get()), STABLE_LEADERSHIP_MS)) {
                    history.recordAction(new DepositionKey(nodeId));
                }
                boolean hasLasted = history.hasPersisted(key, isLeader, STABLE_LEADERSHIP_MS);
                areStable &= !isLeader || hasLasted || history.hasActedWithin(key, 2 * STABLE_LEADERSHIP_MS);
            }
        }
        return areStable;
    }

    private Optional<LeaderTransfer> planTransfer(GroupPlacement group, int leaderId, Set<Integer> assignableIds) {
        boolean isCostly = observation
                        .findPartitionLoad(group.getGroupId())
                        .map(PartitionLoad::getTruckCount)
                        .orElse(Long.MAX_VALUE)
                >= MIN_COSTLY_TRUCK_COUNT;
        if (!isAvailable(leaderId, isCostly)) {
            return Optional.empty();
        }
        Optional<Integer> targetId = group.getTargetNodeIdsList().stream()
                .filter(id -> assignableIds.contains(id) && getLeaderCount(leaderId) - getLeaderCount(id) >= 2)
                .filter(id -> !history.hasActedWithin(new DepositionKey(id), DEPOSITION_COOLDOWN_MS))
                .filter(id -> observation.mayTakeWork(id) && (!isCostly || !loadingNodeIds.contains(id)))
                .min(Comparator.comparingInt(this::getLeaderCount))
                .filter(id -> isAvailable(id, isCostly) && observation.isCaughtUp(id, group.getGroupId()));
        return targetId.map(id -> recordTransfer(group, leaderId, id));
    }

    /** Every cut waits for a slow leader, so there is no cooldown. A node takes one leadership per round. */
    private Optional<LeaderTransfer> planEvacuation(GroupPlacement group, int leaderId, Set<Integer> assignableIds) {
        EvacuationKey key = new EvacuationKey(group.getGroupId());
        if (history.hasActedWithin(key, EVACUATION_RETRY_REPORT_COUNT * observation.getReportIntervalMs())) {
            return Optional.empty();
        }
        Optional<Integer> targetId = group.getTargetNodeIdsList().stream()
                .filter(id -> assignableIds.contains(id)
                        && observation.mayTakeWork(id)
                        && observation.isCaughtUp(id, group.getGroupId()))
                .min(Comparator.comparingInt(this::getLeaderCount))
                .filter(id -> !involvedNodeIds.contains(id));
        targetId.ifPresent(_ -> history.recordAction(key));
        return targetId.map(id -> recordTransfer(group, leaderId, id));
    }

    private LeaderTransfer recordTransfer(GroupPlacement group, int leaderId, int targetId) {
        adjustLeaderCount(leaderId, -1);
        adjustLeaderCount(targetId, 1);
        history.recordAction(new LeadershipKey(group.getGroupId(), targetId));
        involvedNodeIds.addAll(List.of(leaderId, targetId));
        return LeaderTransfer.newBuilder()
                .setGroupId(group.getGroupId())
                .setSourceNodeId(leaderId)
                .setTargetNodeId(targetId)
                .build();
    }

    private boolean isAvailable(int nodeId, boolean isCostly) {
        return pacer.hasCooledDown(nodeId) && (!isCostly || !involvedNodeIds.contains(nodeId));
    }

    private Optional<Integer> findLeaderId(GroupPlacement group) {
        return observation.findLeader(group.getGroupId()).map(GroupLeader::nodeId);
    }

    private int getLeaderCount(int nodeId) {
        return leaderCounts.getOrDefault(nodeId, 0);
    }

    private void adjustLeaderCount(int nodeId, int difference) {
        leaderCounts.merge(nodeId, difference, Integer::sum);
    }
}
