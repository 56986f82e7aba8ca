package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.leader.ControlService;
import com.dellwyn.skyline.server.control.plan.FailedReplicas;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.Lineage;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.GroupRebuild;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.Membership;
import com.dellwyn.skyline.server.proto.ReplicaLog;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.proto.StorageFailures;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.BindableService;
import io.grpc.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and deletes this node's Raft replicas as a view assigns them, and reports their state. One thread only. */
final class LocalReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

    private static final Duration RECOVERY_STEP_TIMEOUT = Duration.ofSeconds(20);

    private final int nodeId;
    private final LocalRoles roles;
    private final ControlService controlService;
    private final Map<Integer, Replica<?>> replicas = new ConcurrentSkipListMap<>();
    private final LocalLeaderships leaderships;
    private final NodeRuntime runtime;
    private final MembershipExchange memberships;
    private final Map<Integer, RemovalCheck> removalChecks = new HashMap<>();
    private final StorageRetryBackoff retryBackoff = new StorageRetryBackoff();

    /** The groups that have state on disk, and that this process has not opened yet. */
    private final Set<Integer> unopenedGroupIds = ConcurrentHashMap.newKeySet();

    /** By partition, why this node cannot open a replica. It outlasts the assignment, which control would otherwise repeat. */
    private final Map<Integer, String> openFailures = new ConcurrentSkipListMap<>();

    /** By group, since when the placement has had this node as a voter while its replica was not a caught-up one. */
    private final Map<Integer, Long> catchUpStartsMs = new HashMap<>();

    /** By group, the leaving nodes of the last view. */
    private final Map<Integer, List<Member>> leavingMembers = new HashMap<>();

    LocalReplicas(
            int nodeId, LocalRoles roles, ControlService controlService, PeerChannels channels, NodeRuntime runtime) {
        this.runtime = runtime;
        memberships = new MembershipExchange(this::findReplica, channels, runtime);
        unopenedGroupIds.addAll(roles.getRecoveredGroupIds());
        this.nodeId = nodeId;
        leaderships = new LocalLeaderships(nodeId, Collections.unmodifiableMap(replicas));
        this.roles = roles;
        this.controlService = controlService;
    }

    LocalLeaderships getLeaderships() {
        return leaderships;
    }

    BindableService getMembershipService() {
        return memberships;
    }

    /** Returns why replicas take no part in their groups, or empty if all work. Thread-safe. */
    Optional<StorageFailures> findFailures() {
        StorageFailures.Builder failures = StorageFailures.newBuilder();
        String nodeCause = roles.getStorageFailure();
        if (nodeCause != null) {
            return Optional.of(failures.setNodeCause(nodeCause).build());
        }
        failures.putAllCausesByGroup(openFailures);
        replicas.forEach((groupId, replica) -> Optional.ofNullable(replica.getFailure())
                .ifPresent(cause -> failures.putCausesByGroup(groupId, cause)));
        return failures.getCausesByGroupCount() == 0 ? Optional.empty() : Optional.of(failures.build());
    }

    /** Returns whether {@code state} has completed a move after {@code view} that a local replica's current leader has not made. */
    boolean contradictsPlacement(ClusterState state, StateView view) {
        return state.getPartitionsList().stream()
                .filter(group -> replicas.containsKey(group.getGroupId())
                        && group.getMovingSinceVersion() == 0
                        && group.getGeneration()
                                > view.getPlacement(group.getGroupId()).getGeneration())
                .anyMatch(group -> getReplica(group.getGroupId()).getLeaderNodeId().stream()
                        .anyMatch(leaderId -> !StateView.getHostNodeIds(group).contains(leaderId)));
    }

    /** Returns whether the local replica of {@code groupId} has caught up in a membership with one of {@code nodeIds}. */
    boolean hasAnyVoter(int groupId, Collection<Integer> nodeIds) {
        Replica<?> replica = replicas.get(groupId);
        return replica != null && replica.isCaughtUp() && !Collections.disjoint(replica.getMemberNodeIds(), nodeIds);
    }

    /** Returns whether all the nodes answer that they know no committed membership change of their group. Blocks. */
    boolean areRemoteReplicasEmpty(Map<Integer, List<Integer>> nodeIdsByGroup) {
        List<ListenableFuture<Membership>> calls = new ArrayList<>();
        nodeIdsByGroup.forEach((groupId, nodeIds) ->
                nodeIds.forEach(peerId -> calls.add(memberships.fetchMembership(peerId, groupId))));
        return Objects.requireNonNull(Futures.getUnchecked(Futures.successfulAsList(calls))).stream()
                .allMatch(answer -> answer != null && answer.getLogIndex() == 0 && !answer.getConfirmed());
    }

    /** Returns whether a stored replica has neither started nor failed yet. */
    boolean isStarting() {
        return !openFailures.keySet().containsAll(unopenedGroupIds)
                || replicas.values().stream()
                        .anyMatch(replica -> replica.getMembershipIndex().isEmpty() && replica.getFailure() == null);
    }

    /** Returns false only if no replica has anything but what an empty one has. */
    boolean mayHaveEntries() {
        return isStarting()
                || describeLogs().stream().anyMatch(log -> log.getLast().getIndex() > 0);
    }

    /** Omits the replicas that have not started. Blocks. */
    List<ReplicaLog> describeLogs() {
        return awaitAll(replicas.values().stream()
                .filter(replica -> replica.getMembershipIndex().isPresent())
                .map(Replica::describeLog)
                .toList());
    }

    /** Continues each group from the local log, with its voters in {@code view}. Blocks until that is synced. */
    void rebuildGroups(List<GroupRebuild> rebuilds, StateView view) {
        var unused = awaitAll(rebuilds.stream()
                .map(rebuild -> findReplica(rebuild.getGroupId())
                        .orElseThrow(() -> Status.UNAVAILABLE
                                .withDescription(openFailures.get(rebuild.getGroupId()))
                                .asRuntimeException())
                        .rebuildGroup(
                                rebuild.getTerm(), StateView.getVoterNodeIds(view.getPlacement(rebuild.getGroupId()))))
                .toList());
    }

    private <T> List<T> awaitAll(List<CompletableFuture<T>> results) {
        CompletableFuture<Void> all = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
        runtime.failOnTimeout(all, RECOVERY_STEP_TIMEOUT);
        try {
            all.join();
        } catch (CompletionException e) {
            throw Status.UNAVAILABLE
                    .withDescription("its replicas do not answer: " + e.getCause())
                    .asRuntimeException();
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    boolean hasControlReplica() {
        return replicas.containsKey(ReplicaHost.CONTROL_GROUP_ID);
    }

    /** Returns whether each replica has caught up, has copied its history, and is a voter, unless it is leaving its group. */
    boolean haveRejoined(StateView view) {
        return openFailures.isEmpty()
                && (hasControlReplica() || !isAssigned(view, ReplicaHost.CONTROL_GROUP_ID))
                && replicas.entrySet().stream()
                        .filter(entry -> isAssigned(view, entry.getKey()))
                        .allMatch(entry -> entry.getValue().isCaughtUp()
                                && !entry.getValue().getHistoryStatus(nodeId).isCopying()
                                && (entry.getValue().getMemberNodeIds().contains(nodeId)
                                        || view.getPlacement(entry.getKey())
                                                .getLeavingNodeIdsList()
                                                .contains(nodeId)));
    }

    /**
     * Returns whether a group of this node is about to remove a silent voter or to get its third one back. If this node
     * stopped before that, the group would have to wait for the other node too.
     */
    boolean isVoterChangeDue(StateView view) {
        return replicas.entrySet().stream()
                .filter(entry -> isAssigned(view, entry.getKey()))
                .anyMatch(entry -> isVoterChangeDue(view, view.getPlacement(entry.getKey()), entry.getValue()));
    }

    void openReplica(int groupId, List<Integer> initialNodeIds) {
        replicas.computeIfAbsent(
                groupId,
                _ -> groupId == ReplicaHost.CONTROL_GROUP_ID
                        ? controlService.openReplica(roles, initialNodeIds)
                        : roles.openPartition(groupId, initialNodeIds));
        unopenedGroupIds.remove(groupId);
    }

    /**
     * Also opens the stored replicas that {@code view} does not assign, because their groups may still need them. A
     * partition is founded only if {@code isViewConfirmed}, because a view from before its first leader can be of any age.
     */
    void openAssignedReplicas(StateView view, boolean isViewConfirmed) {
        for (int groupId = ReplicaHost.CONTROL_GROUP_ID;
                groupId < view.getState().getPartitionsCount();
                groupId++) {
            boolean mayCreate = isViewConfirmed || Lineage.mayHaveHadLeader(view, groupId);
            if ((mayCreate && isAssigned(view, groupId)) || unopenedGroupIds.contains(groupId)) {
                openOrRecordFailure(groupId, view.getPlacement(groupId).getInitialNodeIdsList());
                leavingMembers.put(
                        groupId,
                        view.getPlacement(groupId).getLeavingNodeIdsList().stream()
                                .flatMap(id -> view.findMember(id).stream())
                                .toList());
            } else if (openFailures.containsKey(groupId) && !replicas.containsKey(groupId)) {
                recheckStorage(groupId);
            }
        }
    }

    private void recheckStorage(int partition) {
        if (!retryBackoff.isRetryDue(runtime.getMonotonicMs())) {
            return;
        }
        try {
            roles.checkStorageWritable(partition);
            openFailures.remove(partition);
            LOG.info("The files of group {} can be written again", partition);
            if (findFailures().isEmpty()) {
                retryBackoff.recordRetry(runtime.getMonotonicMs());
            }
        } catch (IOException exception) {
            openFailures.put(partition, describeOpenFailure(exception));
        }
    }

    private static String describeOpenFailure(@Nullable IOException cause) {
        return "the replica cannot be opened: " + cause;
    }

    private static String describeRepeatedFailure(String failure, long delayMs) {
        return failure + " (a repeated failure, so the node retries after " + delayMs / 1000 + " s or a restart)";
    }

    /** A partition that cannot be opened must not stop the node's reports or its other replicas. */
    private void openOrRecordFailure(int groupId, List<Integer> initialNodeIds) {
        try {
            openReplica(groupId, initialNodeIds);
            openFailures.remove(groupId);
        } catch (UncheckedIOException exception) {
            if (groupId == ReplicaHost.CONTROL_GROUP_ID) {
                throw exception;
            }
            if (openFailures.put(groupId, describeOpenFailure(exception.getCause())) == null) {
                LOG.warn("Cannot open the replica of group {}; every poll retries", groupId, exception);
            }
        }
    }

    /** A view alone deletes nothing, since it can be older than its version suggests. The group must confirm the removal. */
    void deleteUnassignedReplicas(StateView view) {
        for (int groupId : List.copyOf(replicas.keySet())) {
            if (isAssigned(view, groupId)) {
                removalChecks.remove(groupId);
            } else if (checkRemoval(view.getPlacement(groupId))) {
                LOG.info("Deleting the replica of group {}, which has moved to other nodes", groupId);
                String failure = getReplica(groupId).getFailure();
                if (failure != null && groupId != ReplicaHost.CONTROL_GROUP_ID) {
                    long delayMs = retryBackoff.recordDeletion(runtime.getMonotonicMs());
                    openFailures.put(groupId, delayMs == 0 ? failure : describeRepeatedFailure(failure, delayMs));
                }
                deleteReplica(groupId);
            }
        }
    }

    private void deleteReplica(int groupId) {
        if (groupId == ReplicaHost.CONTROL_GROUP_ID) {
            controlService.onReplicaDeleted();
        }
        roles.deleteReplica(groupId);
        replicas.remove(groupId);
        unopenedGroupIds.remove(groupId);
        leaderships.onReplicaDeleted(groupId);
        catchUpStartsMs.remove(groupId);
        removalChecks.remove(groupId);
    }

    List<ReplicaReport> createReports(StateView view) {
        List<ReplicaReport> reports = new ArrayList<>();
        replicas.forEach((groupId, replica) -> reports.add(ReplicaReport.newBuilder()
                .setGroupId(groupId)
                .setLeader(leaderships.isLeader(replica)
                        && (groupId != ReplicaHost.CONTROL_GROUP_ID || controlService.hasState()))
                .setCaughtUp(replica.isCaughtUp())
                .addAllAwaitedNodeIds(replica.getAwaitedNodeIds())
                .addAllDamagedNodeIds(replica.getDamagedNodeIds())
                .setAbandoned(replica.isAbandoned())
                .setPlacementGeneration(
                        isAssigned(view, groupId) ? view.getPlacement(groupId).getGeneration() : 0)
                .setSnapshotFailure(Objects.requireNonNullElse(replica.getSnapshotFailure(), ""))
                .setStalled(checkStalled(view.getPlacement(groupId), replica))
                .addAllMemberNodeIds(
                        leaderships.isIdleLeader(groupId, replica) && !needsLeavingReplica(groupId, replica)
                                ? replica.getMemberNodeIds()
                                : List.of())
                .build()));
        reports.removeIf(report -> !isAssigned(view, report.getGroupId())
                && !report.getAbandoned()
                && !(report.getLeader()
                        && LocalLeaderships.belongsToPlacement(
                                view, report.getGroupId(), getReplica(report.getGroupId()))));
        return reports;
    }

    /**
     * Returns whether {@code replica} has failed to become a caught-up voter within the timeout. The time in which it
     * waits for other nodes does not count, because the status reports that separately.
     */
    private boolean checkStalled(GroupPlacement group, Replica<?> replica) {
        if (!StateView.getVoterNodeIds(group).contains(nodeId)
                || !replica.getAwaitedNodeIds().isEmpty()
                || (replica.isCaughtUp() && replica.getMemberNodeIds().contains(nodeId))) {
            catchUpStartsMs.remove(group.getGroupId());
            return false;
        }
        long nowMs = runtime.getMonotonicMs();
        return nowMs - catchUpStartsMs.computeIfAbsent(group.getGroupId(), _ -> nowMs)
                >= ControlOptions.CATCH_UP_TIMEOUT.toMillis();
    }

    private boolean isVoterChangeDue(StateView view, GroupPlacement group, Replica<?> replica) {
        List<Member> peers = group.getTargetNodeIdsList().stream()
                .filter(id -> id != nodeId)
                .flatMap(id -> view.findMember(id).stream())
                .toList();
        if (peers.size() != 2 || peers.stream().anyMatch(peer -> peer.getStopping() && !peer.getDown())) {
            return false;
        }
        return (group.getMovingSinceVersion() != 0 && group.getLeavingNodeIdsCount() == 0)
                || !replica.getSilentNodeIds().isEmpty()
                || peers.stream()
                        .anyMatch(peer -> FailedReplicas.isReplicaDown(peer, group.getGroupId())
                                != group.getSuspendedNodeIdsList().contains(peer.getNodeId()));
    }

    /**
     * Control deletes the leaving replicas once the leader reports the new voters, so that report waits until each voter
     * has copied their history. A node that is down may never return. It is awaited only for a recent gap, and only
     * until the operator drains it.
     */
    private boolean needsLeavingReplica(int groupId, Replica<?> replica) {
        return leavingMembers.getOrDefault(groupId, List.of()).stream()
                .anyMatch(leaving -> replica.getMemberNodeIds().stream()
                        .map(replica::getHistoryStatus)
                        .anyMatch(history -> history.isCopying()
                                || ((!FailedReplicas.isReplicaDown(leaving, groupId)
                                                || (history.hasRecentGap() && !leaving.getDraining()))
                                        && history.unreachableNodeIds().contains(leaving.getNodeId()))));
    }

    /** Returns whether the group has removed the local replica, and asks it again if that is due. */
    private boolean checkRemoval(GroupPlacement group) {
        int groupId = group.getGroupId();
        Replica<?> replica = getReplica(groupId);
        RemovalCheck check = removalChecks.get(groupId);
        if (check != null && !check.hasExpired(runtime.getMonotonicMs())) {
            return check.isRemovalProven(groupId) && !leaderships.isLeader(replica);
        }
        if (replica.getMembershipIndex().isPresent()) {
            removalChecks.put(
                    groupId,
                    new RemovalCheck(
                            nodeId,
                            replica,
                            StateView.getHostNodeIds(group),
                            peerId -> memberships.fetchMembership(peerId, groupId),
                            runtime.getMonotonicMs()));
        }
        return false;
    }

    private Replica<?> getReplica(int groupId) {
        return Objects.requireNonNull(replicas.get(groupId));
    }

    /** Thread-safe. */
    private Optional<Replica<?>> findReplica(int groupId) {
        if (unopenedGroupIds.contains(groupId)) {
            throw Status.UNAVAILABLE.withDescription("the replica is starting").asRuntimeException();
        }
        return Optional.ofNullable(replicas.get(groupId));
    }

    boolean isAssigned(StateView view, int groupId) {
        return StateView.getHostNodeIds(view.getPlacement(groupId)).contains(nodeId);
    }
}
