package com.dellwyn.skyline.server.control.lifecycle;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.PartitionGrowthPlanner;
import com.dellwyn.skyline.server.control.view.IdRanges;
import com.dellwyn.skyline.server.control.view.Lineage;
import com.dellwyn.skyline.server.control.view.PlacementClaims;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Generation;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.RecoveryPlan;
import com.dellwyn.skyline.server.proto.RecoveryStatus;
import com.dellwyn.skyline.server.proto.ReplicaLog;
import com.dellwyn.skyline.server.replication.Incarnations;
import com.dellwyn.skyline.server.replication.KnownVoters;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives a recovery from the statuses of the surviving nodes. It has no clock, randomness or I/O.
 *
 * <p>A group that has a leader and a majority among the survivors is left alone. Any other continues from the best
 * surviving log, which holds every entry that a survivor knows to be committed. Logs decide, because a view may be old.
 */
public final class RecoveryPlanner {
    /** The new state must supersede the few later versions that no survivor has received. */
    private static final long VERSION_GAP = 1000;

    static final int MAX_VOTER_COUNT = 3;

    private record Holder(int nodeId, ReplicaLog log) {}

    private final NavigableMap<Integer, RecoveryStatus> statuses;
    private final List<StateView> views;
    private final ClusterState newestView;
    private final ListMultimap<Integer, Holder> holdersByGroup = ArrayListMultimap.create();

    /** One status must have a view. Throws {@link IllegalStateException} unless the nodes of {@code statuses} can form one cluster. */
    RecoveryPlanner(NavigableMap<Integer, RecoveryStatus> statuses) {
        this.statuses = statuses;
        views = statuses.values().stream()
                .map(RecoveryStatus::getView)
                .filter(view -> view.getVersion() > 0)
                // Control on an old disk may count versions past those that have added partitions.
                .sorted(Comparator.<ClusterState>comparingLong(
                                view -> view.getGeneration().getNumber())
                        .thenComparingInt(ClusterState::getPartitionsCount)
                        .thenComparingInt(StateView::getRegionCount)
                        .thenComparingLong(ClusterState::getVersion)
                        .reversed())
                .map(StateView::new)
                .toList();
        int highestDependency = statuses.values().stream()
                .mapToInt(RecoveryStatus::getHighestDependency)
                .max()
                .orElseThrow();
        newestView = PartitionGrowthPlanner.addLostPartitions(views.getFirst().getState(), highestDependency + 1);
        statuses.forEach((nodeId, status) ->
                status.getLogsList().forEach(log -> holdersByGroup.put(log.getGroupId(), new Holder(nodeId, log))));
        statuses.forEach(this::checkNode);
    }

    /** It includes the partitions that no surviving view has, but on which a partition with a leader depends. */
    ClusterState getNewestView() {
        return newestView;
    }

    /** Returns whether {@link #getNewestView} has such partitions. */
    boolean hasUnknownPartitions() {
        return newestView.getPartitionsCount() > views.getFirst().getState().getPartitionsCount();
    }

    /** Returns the groups that must be rebuilt. Control is among them unless the cluster needs no recovery. */
    List<Integer> findRebuiltGroupIds() {
        List<Integer> groupIds = IntStream.range(
                        ReplicaHost.CONTROL_GROUP_ID, getNewestView().getPartitionsCount())
                .filter(groupId -> groupId == ReplicaHost.CONTROL_GROUP_ID
                        || findLeaderId(groupId).isEmpty())
                .boxed()
                .toList();
        boolean isControlCurrent = findLeaderId(ReplicaHost.CONTROL_GROUP_ID)
                .map(leaderId -> getStatus(leaderId).getView())
                .filter(state -> statuses.values().stream().allMatch(status -> follows(status, state)))
                .isPresent();
        return groupIds.size() == 1 && isControlCurrent ? List.of() : groupIds;
    }

    /**
     * Returns the plan that rebuilds {@code groupIds}, whose replicas must be paused in the statuses of this planner.
     *
     * @param survey has the statuses from which {@code groupIds} were found
     * @param generation has its id and number
     */
    RecoveryPlan createPlan(List<Integer> groupIds, RecoveryPlanner survey, Generation generation) {
        long version = views.stream().mapToLong(StateView::getVersion).max().orElseThrow() + VERSION_GAP;
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder();
        List<GroupPlacement> placements = new ArrayList<>();
        Set<Integer> lostIds = new TreeSet<>();
        for (int groupId = ReplicaHost.CONTROL_GROUP_ID;
                groupId < getNewestView().getPartitionsCount();
                groupId++) {
            Optional<Integer> hostId = groupIds.contains(groupId)
                    ? findBestHolder(groupId).map(Holder::nodeId)
                    : survey.findLeaderId(groupId);
            GroupPlacement placement = selectPlacement(groupId, hostId);
            lostIds.addAll(StateView.getHostNodeIds(placement));
            GroupPlacement.Builder next = placement.toBuilder().setGeneration(computeNextGeneration(groupId));
            if (groupIds.contains(groupId)) {
                List<Integer> voterIds = selectVoters(placement);
                next.addAllInitialNodeIds(placement.getInitialNodeIdsCount() == 0 ? voterIds : List.of())
                        .clearTargetNodeIds()
                        .addAllTargetNodeIds(voterIds)
                        .clearLeavingNodeIds()
                        .clearSuspendedNodeIds()
                        .clearMovingSinceVersion();
                plan.addRebuildsBuilder()
                        .setGroupId(groupId)
                        .setSourceNodeId(voterIds.getFirst())
                        .setTerm(computeNextTerm(groupId));
            } else if (placement.getMovingSinceVersion() != 0) {
                next.setMovingSinceVersion(version);
            }
            placements.add(next.build());
        }
        // A drained member hosts nothing, but a sole voter must still know that it was lost.
        getNewestView().getMembersList().stream()
                .filter(Member::getDraining)
                .map(Member::getNodeId)
                .filter(getNewestView().getGeneration().getLostNodeIdsList()::contains)
                .forEach(lostIds::add);
        lostIds.removeAll(statuses.keySet());
        return plan.setState(Lineage.recordLeadership(
                        PartitionGrowthPlanner.revealPartitions(getNewestView()).toBuilder()
                                .setVersion(version)
                                .setGeneration(generation.toBuilder()
                                        .addAllNodeIds(statuses.keySet())
                                        .addAllLostNodeIds(lostIds))
                                .clearInitializing()
                                .clearConfirmedVersions()
                                .clearMembers()
                                .addAllMembers(listMembers(lostIds, version))
                                .setControlGroup(placements.getFirst())
                                .clearPartitions()
                                .addAllPartitions(placements.subList(1, placements.size()))
                                .build(),
                        generation.getId()))
                .build();
    }

    /** Returns one sentence for each kind of loss that rebuilding {@code groupIds} can mean. */
    List<String> describeLosses(List<Integer> groupIds) {
        Map<String, List<Integer>> partitionsByLoss = groupIds.stream()
                .filter(groupId -> groupId != ReplicaHost.CONTROL_GROUP_ID)
                .collect(Collectors.groupingBy(this::describeLoss, TreeMap::new, Collectors.toList()));
        List<String> lines = new ArrayList<>();
        partitionsByLoss.forEach(
                (loss, partitions) -> lines.add("Partitions %s: %s.".formatted(IdRanges.formatIds(partitions), loss)));
        lines.add("Control: drains, zone changes and added partitions that no surviving node has received are lost.");
        return lines;
    }

    private String describeLoss(int groupId) {
        Optional<ReplicaLog> best = findBestHolder(groupId).map(Holder::log);
        if (best.isEmpty()) {
            return "no replica survives, so ALL their trucks are lost";
        }
        Set<Integer> intactIds = holdersByGroup.get(groupId).stream()
                .filter(holder -> !holder.log().getDamaged())
                .map(Holder::nodeId)
                .collect(Collectors.toSet());
        List<Integer> voterIds = best.get().getVoterNodeIdsList();
        if (!hasHalf(intactIds, voterIds)) {
            return "a majority is lost, and with it the acknowledged updates that the surviving replica lacks";
        }
        boolean mayHavePromotedLearner = voterIds.size() == KnownVoters.PAIR_SIZE
                && !intactIds.containsAll(voterIds)
                && !intactIds.containsAll(best.get().getLearnerNodeIdsList());
        List<Integer> committedIds = best.get().getCommittedVoterNodeIdsList();
        // Two of the four voters of a move are a majority once they have removed a third.
        boolean mayHaveRemovedSurvivor = Stream.of(voterIds, committedIds)
                .anyMatch(ids -> ids.size() > MAX_VOTER_COUNT
                        && 2 * ids.stream().filter(intactIds::contains).count() == ids.size());
        return mayHavePromotedLearner || mayHaveRemovedSurvivor || !hasHalf(intactIds, committedIds)
                ? "their voters were changing, so the lost nodes may have acknowledged updates that the surviving replica lacks"
                : "nothing is lost, unless a disk is an old copy";
    }

    /** Every entry that {@code voterIds} have committed is on a majority, and so on any half of them. */
    private static boolean hasHalf(Set<Integer> intactIds, List<Integer> voterIds) {
        return 2 * voterIds.stream().filter(intactIds::contains).count() >= voterIds.size();
    }

    private void checkNode(int nodeId, RecoveryStatus status) {
        ClusterState newest = getNewestView();
        ClusterState view = status.getView();
        if (!status.getClusterId().isEmpty() && !status.getClusterId().equals(newest.getClusterId())) {
            throw new IllegalStateException(
                    "Node %d belongs to cluster id %s, and another node to %s. Name only one cluster's nodes"
                            .formatted(nodeId, status.getClusterId(), newest.getClusterId()));
        }
        if (view.getMembersCount() == 1 && statuses.size() > 1) {
            throw new IllegalStateException(
                    "Node %d is a cluster of one node, so name only that node".formatted(nodeId));
        }
        if (view.getGeneration().getId() != newest.getGeneration().getId()
                && !newest.getGeneration().getNodeIdsList().contains(nodeId)
                && hasEntries(status)) {
            throw new IllegalStateException(
                    "%s. Nodes %s are from after that recovery. To return to copies from before it instead, give those an empty data_dir"
                            .formatted(
                                    describeExclusion(nodeId),
                                    Maps.filterValues(
                                                    statuses,
                                                    other -> other.getView()
                                                                    .getGeneration()
                                                                    .getId()
                                                            == newest.getGeneration()
                                                                    .getId())
                                            .keySet()));
        }
    }

    static boolean hasEntries(RecoveryStatus status) {
        return status.getLogsList().stream().anyMatch(log -> log.getLast().getIndex() > 0);
    }

    private static boolean follows(RecoveryStatus status, ClusterState state) {
        ClusterState view = status.getView();
        return !status.getAwaitsRecovery()
                && (view.getVersion() == 0
                        || (view.getGeneration().getId()
                                        == state.getGeneration().getId()
                                && !PlacementClaims.hasLaterPlacement(
                                        status.getMember().getNodeId(), view, state)));
    }

    /** Returns the node that leads the group with a majority of survivors. Two such nodes are of two histories. */
    private Optional<Integer> findLeaderId(int groupId) {
        List<Holder> leaders = holdersByGroup.get(groupId).stream()
                .filter(holder -> 2
                                * holder.log().getResponsiveNodeIdsList().stream()
                                        .filter(statuses::containsKey)
                                        .count()
                        > holder.log().getVoterNodeIdsCount())
                .toList();
        if (leaders.size() > 1
                && Collections.disjoint(
                        leaders.getFirst().log().getVoterNodeIdsList(),
                        leaders.getLast().log().getVoterNodeIdsList())) {
            throw new IllegalStateException(
                    "Nodes %s and nodes %s both run group %d, in different histories. Stop one side, and name the other"
                            .formatted(
                                    leaders.getFirst().log().getVoterNodeIdsList(),
                                    leaders.getLast().log().getVoterNodeIdsList(),
                                    groupId));
        }
        return leaders.stream()
                .max(Comparator.comparingInt(holder -> holder.log().getTerm()))
                .map(Holder::nodeId);
    }

    /**
     * Returns the node with the most up-to-date log of {@code groupId}. That node wins the first election, so ties
     * rotate by group, which spreads the leaders.
     */
    private Optional<Holder> findBestHolder(int groupId) {
        List<Holder> holders = new ArrayList<>(holdersByGroup.get(groupId));
        Collections.rotate(holders, groupId);
        return holders.stream()
                .filter(holder -> holder.log().getLast().getIndex() > 0)
                .max(Comparator.comparing((Holder holder) -> holder.log().getLast(), Positions.ORDER)
                        .thenComparing(
                                holder -> holder.log().getVoterNodeIdsList().contains(holder.nodeId())));
    }

    /** Returns the latest placement in any view, preferring those that have {@code hostId}. */
    private GroupPlacement selectPlacement(int groupId, Optional<Integer> hostId) {
        return views.stream()
                .map(view -> view.getPlacement(groupId))
                .max(Comparator.comparing((GroupPlacement placement) -> hostId.filter(
                                        StateView.getHostNodeIds(placement)::contains)
                                .isPresent())
                        .thenComparingLong(GroupPlacement::getGeneration))
                .orElseThrow();
    }

    /**
     * Returns the voters of the rebuilt group, starting with the node whose log it continues. Control later adds the
     * missing replicas.
     */
    private List<Integer> selectVoters(GroupPlacement placement) {
        int groupId = placement.getGroupId();
        List<Integer> voterIds = Stream.concat(
                        findBestHolder(groupId).stream()
                                .flatMap(best -> Stream.concat(
                                        Stream.of(best.nodeId()), best.log().getVoterNodeIdsList().stream())),
                        placement.getTargetNodeIdsList().stream())
                .filter(statuses::containsKey)
                .distinct()
                .limit(MAX_VOTER_COUNT)
                .toList();
        if (!voterIds.isEmpty()) {
            return voterIds;
        }
        String role = groupId == ReplicaHost.CONTROL_GROUP_ID ? Roles.CONTROL : Roles.PARTITION;
        List<Integer> candidateIds = statuses.keySet().stream()
                .filter(nodeId -> getStatus(nodeId).getMember().getRolesList().contains(role))
                .toList();
        if (candidateIds.isEmpty()) {
            throw new IllegalStateException("None of nodes %s has the %s role. Start such a node, and name it too"
                    .formatted(statuses.keySet(), role));
        }
        return List.of(candidateIds.get(Math.floorMod(groupId, candidateIds.size())));
    }

    private long computeNextGeneration(int groupId) {
        return 1
                + views.stream()
                        .mapToLong(view -> view.getPlacement(groupId).getGeneration())
                        .max()
                        .orElseThrow();
    }

    private int computeNextTerm(int groupId) {
        return Incarnations.computeNextFirstTerm(holdersByGroup.get(groupId).stream()
                .mapToInt(holder -> holder.log().getTerm())
                .max()
                .orElse(0));
    }

    /** Returns the survivors at their current addresses, and as down the newest view's other members and {@code lostIds}. */
    private Collection<Member> listMembers(Set<Integer> lostIds, long version) {
        NavigableMap<Integer, Member> members = new TreeMap<>();
        for (StateView view : views.reversed()) {
            view.getState().getMembersList().stream()
                    .filter(member -> view.equals(views.getFirst())
                            || lostIds.contains(member.getNodeId())
                            || statuses.containsKey(member.getNodeId()))
                    .forEach(member -> members.put(
                            member.getNodeId(), member.toBuilder().setDown(true).build()));
        }
        statuses.forEach((nodeId, status) -> {
            Member known = members.getOrDefault(nodeId, Member.getDefaultInstance());
            boolean hasMoved = !known.getPeerAddress().equals(status.getMember().getPeerAddress());
            members.put(
                    nodeId,
                    status.getMember().toBuilder()
                            .setDraining(known.getDraining())
                            .setHeapBytes(known.getHeapBytes())
                            .addAllIdleRoles(known.getIdleRolesList())
                            .setAddressSinceVersion(hasMoved ? version : known.getAddressSinceVersion())
                            .build());
        });
        return members.values();
    }

    private RecoveryStatus getStatus(int nodeId) {
        return Objects.requireNonNull(statuses.get(nodeId));
    }

    public static String describeExclusion(int nodeId) {
        return "The data_dir of node %d has missed a recovery of its cluster. Move it aside, and start the node empty. Keep the directory, which may hold the only copy of lost updates"
                .formatted(nodeId);
    }
}
