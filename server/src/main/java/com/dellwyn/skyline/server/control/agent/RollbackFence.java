package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.view.ClusterMismatchException;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.Lineage;
import com.dellwyn.skyline.server.control.view.ThrottledLog;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Leadership;
import com.dellwyn.skyline.server.proto.LocalStateResponse;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps restored nodes apart from those that joined after their copies and still have their directories. Both sides have
 * one cluster id, and {@code seeds} can give each the other's addresses. Its calls block.
 */
final class RollbackFence {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackFence.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /**
     * For how long after a start or a pause this node asks the seeds whether it is abandoned. A rollback stops or
     * pauses all nodes, so a later verdict could come from the old image of a drained node. A seed that is still a member
     * is asked until it answers.
     */
    private static final long CHECK_DURATION_MS = 60_000;

    /** After a longer pause, the other nodes may have been restored. */
    private static final long MIN_PAUSE_MS = 5000;

    private static final String REJOIN_ADVICE =
            "Only if an export from the other nodes, with this one stopped, has all updates, give this node another data_dir";

    private final ControlOptions options;
    private final ViewStore views;
    private final ControlClient client;
    private final LocalReplicas replicas;
    private final NodeRuntime runtime;
    private final ThrottledLog refusalLog;

    RollbackFence(
            ControlOptions options,
            ViewStore views,
            ControlClient client,
            LocalReplicas replicas,
            NodeRuntime runtime) {
        this.options = options;
        this.views = views;
        this.client = client;
        this.replicas = replicas;
        this.runtime = runtime;
        refusalLog = new ThrottledLog(LOG, runtime);
    }

    /**
     * Returns whether this node may report to {@code nodeId}. It reports to a node outside its view only if
     * {@code isLeaderSilent}, so that restored nodes can first elect their own control leader. Until that leader
     * commits a state, their disks cannot be distinguished from old disks of the later history. One thread only.
     */
    boolean mayReportTo(int nodeId, boolean isLeaderSilent) {
        if (isKnownNode(nodeId)) {
            return true;
        }
        try {
            ClusterState state = client.fetchLocalState(nodeId).getState();
            return state.getVersion() == 0
                    || !isOwnGeneration(state)
                    || (isLeaderSilent
                            && acceptsLeaderState(state)
                            && !replicas.contradictsPlacement(state, views.get()));
        } catch (StatusRuntimeException e) {
            return false;
        }
    }

    /** Returns whether this node may apply {@code state}, which a control leader has sent. One thread only. */
    boolean acceptsLeaderState(ClusterState state) {
        return !refusesControlGroup(state) && !refusesPlacement(state);
    }

    /** Returns whether this node may apply the view of {@code nodeId}, which no control leader has confirmed. */
    boolean acceptsPeerView(int nodeId, ClusterState view) {
        if (Lineage.findForkVersion(view, views.get().getState()).isPresent() || refusesPlacement(view)) {
            return false;
        }
        if (isKnownNode(nodeId)) {
            return true;
        }
        // The control group of that view may need the local replica's answer to elect a leader, so store its addresses.
        addAddressHints(view);
        return false;
    }

    /**
     * Asks the seeds in the background, now and after each pause of this process, whether a rollback has abandoned this
     * node, and reports that to {@code failure}.
     */
    void startChecking(BooleanSupplier isDone, CompletableFuture<?> failure) {
        startSeedChecks(failure);
        runtime.startVirtualThread(() -> {
            try {
                long monotonicMs = runtime.getMonotonicMs();
                long wallTimeMs = runtime.getWallTime().toEpochMilli();
                while (!isDone.getAsBoolean()) {
                    runtime.sleepFor(CHECK_INTERVAL);
                    long elapsedMs = runtime.getMonotonicMs() - monotonicMs;
                    // The monotonic clock of a suspended machine may stand still.
                    long elapsedWallTimeMs = runtime.getWallTime().toEpochMilli() - wallTimeMs;
                    monotonicMs += elapsedMs;
                    wallTimeMs += elapsedWallTimeMs;
                    if (Math.max(elapsedMs, elapsedWallTimeMs) >= MIN_PAUSE_MS) {
                        startSeedChecks(failure);
                    }
                }
            } catch (InterruptedException | RuntimeException e) {
                failure.completeExceptionally(e);
            }
        });
    }

    private void startSeedChecks(CompletableFuture<?> failure) {
        if (views.get()
                        .findMember(options.getNodeId())
                        .map(Member::getAddressSinceVersion)
                        .orElse(0L)
                == 0) {
            return;
        }
        long deadlineMs = runtime.getMonotonicMs() + CHECK_DURATION_MS;
        options.seedIds().stream()
                .filter(seedId -> seedId != options.getNodeId())
                .forEach(seedId -> runtime.startVirtualThread(() -> {
                    try {
                        while (!checkSeed(seedId)
                                && (runtime.getMonotonicMs() < deadlineMs || isActiveMember(seedId))) {
                            runtime.sleepFor(CHECK_INTERVAL);
                        }
                    } catch (InterruptedException | RuntimeException e) {
                        failure.completeExceptionally(e);
                    }
                }));
    }

    /** Returns true if the view of {@code seedId} lists this node. Throws if its control leader finds this node abandoned. */
    private boolean checkSeed(int seedId) {
        try {
            LocalStateResponse answer = client.fetchStateUnlessMember(seedId, options.getNodeId());
            ClusterState view = views.get().getState();
            // A restored cluster of one must exit itself: see SingleNodeGuard.
            if (Lineage.hasJoinedAfterFork(options.getNodeId(), view, answer.getState())
                    && answer.getState().getMembersCount() > 1) {
                addAddressHints(answer.getState());
                NodeReport check = NodeReport.newBuilder()
                        .setMember(options.member())
                        .setClusterId(view.getClusterId())
                        .setStateVersion(view.getVersion())
                        .setGenerationId(view.getGeneration().getId())
                        .setState(view)
                        .setChecksHistory(true)
                        .build();
                ReportResponse response = client.sendReportTo(seedId, check);
                if (response.hasLeaderNodeId()) {
                    response = client.sendReportTo(response.getLeaderNodeId(), check);
                }
                if (!response.getSupersededReason().isEmpty()) {
                    throw new ClusterMismatchException(response.getSupersededReason());
                }
            }
            return answer.getListsMember();
        } catch (StatusRuntimeException e) {
            return false;
        }
    }

    private boolean isActiveMember(int nodeId) {
        return views.get()
                .findMember(nodeId)
                .filter(member -> !member.getDraining())
                .isPresent();
    }

    private boolean isOwnGeneration(ClusterState state) {
        return state.getGeneration().getId()
                == views.get().getState().getGeneration().getId();
    }

    private boolean isKnownNode(int nodeId) {
        StateView view = views.get();
        return view.getVersion() == 0 || view.findMember(nodeId).isPresent();
    }

    /**
     * Returns whether the view lists most control voters of {@code state} as control hosts. Such a group may have
     * forked only because it runs on old disks. A minority proves nothing, because the nodes of an abandoned history
     * can still list a restored node as a voter.
     */
    private boolean hasKnownControlMajority(ClusterState state) {
        Collection<Integer> voterIds = StateView.getVoterNodeIds(state.getControlGroup());
        Collection<Integer> knownIds =
                StateView.getHostNodeIds(views.get().getState().getControlGroup());
        return state.getControlGroup().getMovingSinceVersion() == 0
                && 2 * voterIds.stream().filter(knownIds::contains).count() > voterIds.size();
    }

    private boolean refusesControlGroup(ClusterState state) {
        boolean isRefused = !hasKnownControlMajority(state)
                && StateView.getHostNodeIds(state.getControlGroup()).stream()
                        .anyMatch(nodeId -> Lineage.hasJoinedAfterFork(
                                nodeId, state, views.get().getState()));
        if (isRefused) {
            refusalLog.warn(
                    "This node has run on a restored copy, and does not follow the control group of nodes %s, which joined after that copy. Keep data_dir, which may hold the only copy of acknowledged updates, and start the other restored nodes. %s"
                            .formatted(StateView.getHostNodeIds(state.getControlGroup()), REJOIN_ADVICE));
        }
        return isRefused;
    }

    /**
     * Returns whether {@code state} may be of an abandoned history, and has moved a partition that may have acknowledged
     * updates here without control. That history has a control group of its own.
     */
    boolean refusesPlacement(ClusterState state) {
        StateView view = views.get();
        if (!state.getClusterId().equals(view.getState().getClusterId())) {
            return false;
        }
        List<Integer> movedGroupIds = views.getUnconfirmedGroupIds().stream()
                .filter(groupId -> hasMovedWithoutReplica(view.getPlacement(groupId), state.getPartitions(groupId)))
                .toList();
        boolean isRefused = !movedGroupIds.isEmpty()
                && !hasKnownControlGroup(state)
                && !continuesConfirmedLeadership(state)
                && !onlyAddsEmptyReplicas(state, movedGroupIds)
                && !haveOtherHostsFollowed(state, movedGroupIds);
        if (isRefused) {
            refusalLog.warn(
                    "This node has run on a restored copy, and does not follow a state that has moved partitions %s, which may have acknowledged updates here. Keep data_dir, which may hold their only copy. After a rollback, start the other restored nodes, and stop the later ones. Otherwise start the former and the new hosts of those partitions. %s"
                            .formatted(movedGroupIds, REJOIN_ADVICE));
        }
        return isRefused;
    }

    /** Returns whether the control group of {@code state} cannot work without a node that the view lists. */
    private boolean hasKnownControlGroup(ClusterState state) {
        List<Integer> hostIds = StateView.getHostNodeIds(state.getControlGroup());
        List<Integer> knownIds = StateView.getHostNodeIds(views.get().getState().getControlGroup());
        // One round can admit a node and add it to the control group, in which it is no majority.
        boolean addsOneHost = hostIds.containsAll(knownIds) && hostIds.size() == knownIds.size() + 1;
        return addsOneHost || hasKnownControlMajority(state) || hostIds.stream().allMatch(this::isKnownNode);
    }

    /** Returns whether {@code state} records the control leadership that confirmed this process's view. An abandoned history does not. */
    private boolean continuesConfirmedLeadership(ClusterState state) {
        List<Leadership> leaderships = views.get().getState().getLeadershipsList();
        return views.isViewConfirmed()
                && !leaderships.isEmpty()
                && state.getLeadershipsList().contains(leaderships.getLast());
    }

    /**
     * Returns whether the moves of {@code groupIds} in {@code state} keep all hosts, and add only empty replicas. Those
     * bring no log that could replace the hosts' logs, whichever history has planned them. They cannot continue until a
     * leader among the hosts follows {@code state}.
     */
    private boolean onlyAddsEmptyReplicas(ClusterState state, List<Integer> groupIds) {
        Map<Integer, List<Integer>> addedIdsByGroup = new TreeMap<>();
        for (int groupId : groupIds) {
            GroupPlacement known = views.get().getPlacement(groupId);
            GroupPlacement offered = state.getPartitions(groupId);
            if (offered.getMovingSinceVersion() == 0
                    || !StateView.getHostNodeIds(offered).containsAll(StateView.getHostNodeIds(known))) {
                return false;
            }
            addedIdsByGroup.put(groupId, listAddedHosts(known, offered));
        }
        state.getMembersList().stream()
                .filter(member -> addedIdsByGroup.values().stream().anyMatch(ids -> ids.contains(member.getNodeId())))
                .forEach(member -> views.addAddressHint(member.getNodeId(), member.getPeerAddress()));
        return replicas.areRemoteReplicasEmpty(addedIdsByGroup);
    }

    /**
     * An update that was acknowledged here is also on another host, which has stored the same record of its rejoin. So if
     * all other hosts have followed the moves, their groups have taken that update along.
     */
    private boolean haveOtherHostsFollowed(ClusterState state, List<Integer> groupIds) {
        Map<Integer, Optional<ClusterState>> viewsByNode = new HashMap<>();
        return groupIds.stream().map(views.get()::getPlacement).allMatch(known -> {
            List<Integer> otherIds = StateView.getHostNodeIds(known).stream()
                    .filter(nodeId -> nodeId != options.getNodeId())
                    .toList();
            return StateView.getVoterNodeIds(known).size() > 1
                    && otherIds.stream()
                            .allMatch(nodeId -> viewsByNode
                                    .computeIfAbsent(nodeId, client::tryFetchView)
                                    .filter(view -> view.getClusterId().equals(state.getClusterId())
                                            && Lineage.findForkVersion(view, state)
                                                    .isEmpty()
                                            && !listAddedHosts(known, view.getPartitions(known.getGroupId()))
                                                    .isEmpty()
                                            && view.getPartitions(known.getGroupId())
                                                            .getGeneration()
                                                    > known.getGeneration())
                                    .isPresent());
        });
    }

    private static List<Integer> listAddedHosts(GroupPlacement known, GroupPlacement offered) {
        return StateView.getHostNodeIds(offered).stream()
                .filter(nodeId -> !StateView.getHostNodeIds(known).contains(nodeId))
                .toList();
    }

    private boolean hasMovedWithoutReplica(GroupPlacement known, GroupPlacement offered) {
        List<Integer> addedIds = listAddedHosts(known, offered);
        return offered.getGeneration() > known.getGeneration()
                && !addedIds.isEmpty()
                && !replicas.hasAnyVoter(known.getGroupId(), addedIds);
    }

    private void addAddressHints(ClusterState state) {
        state.getMembersList().forEach(member -> views.addAddressHint(member.getNodeId(), member.getPeerAddress()));
    }
}
