package com.dellwyn.skyline.server.control.lifecycle;

import com.dellwyn.skyline.server.control.view.IdRanges;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Generation;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.RecoveryGrpc;
import com.dellwyn.skyline.server.proto.RecoveryPlan;
import com.dellwyn.skyline.server.proto.RecoverySignal;
import com.dellwyn.skyline.server.proto.RecoveryStatus;
import com.dellwyn.skyline.server.proto.RecoveryStatusRequest;
import com.dellwyn.skyline.server.proto.StorageFailures;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The operator's side of a recovery. Its calls block. One thread only.
 *
 * <ol>
 *   <li>Survey the named nodes, and find the groups that do not work among them.
 *   <li>Prepare: each node pauses those groups durably, and reports their logs, which can then no longer change.
 *   <li>Commit: each node stores the state of a new {@link Generation}, and the groups continue from their best logs.
 * </ol>
 *
 * A node stays paused until it commits, so after a failure at any step the recovery starts again at the first.
 */
public final class ClusterRecoverer {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    /** For the nodes that are expected to be gone. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** Groups that are only starting or electing a leader get this long to do so. */
    private static final long SETTLING_TIME_MS = 2000;

    private final SortedSet<Integer> namedIds;
    private final Map<Integer, String> addressesByNode;
    private final Set<Integer> configuredIds;
    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private final Consumer<String> output;

    /** The named nodes, and the others that answer but have no data. */
    private final SortedSet<Integer> survivorIds;

    private List<Integer> rebuiltGroupIds = List.of();
    private long settledAtMs;
    private boolean isCommitted;

    /**
     * @param addressesByNode the addresses that {@code channels} dial. Those that the nodes know are added to it.
     * @param output receives the lines that say what the recovery does and may lose
     */
    public ClusterRecoverer(
            SortedSet<Integer> namedIds,
            Map<Integer, String> addressesByNode,
            PeerChannels channels,
            NodeRuntime runtime,
            Consumer<String> output) {
        this.namedIds = namedIds;
        this.addressesByNode = addressesByNode;
        configuredIds = Set.copyOf(addressesByNode.keySet());
        this.channels = channels;
        this.runtime = runtime;
        this.output = output;
        survivorIds = new TreeSet<>(namedIds);
        settledAtMs = runtime.getMonotonicMs() + SETTLING_TIME_MS;
    }

    /**
     * Makes one attempt. Returns what the recovery waits for, or empty at its end.
     *
     * @param isDryRun whether to end after the output, and change nothing
     * @throws IllegalStateException if the named nodes cannot be recovered as they are
     */
    public Optional<String> advanceRecovery(boolean isDryRun) {
        OperatorCalls calls = new OperatorCalls();
        NavigableMap<Integer, RecoveryStatus> statuses = fetchStatuses(calls, survivorIds, CALL_TIMEOUT);
        Optional<String> blockingReason = findBlockingReason(calls, statuses);
        if (blockingReason.isPresent()) {
            return namedIds.stream()
                    .filter(nodeId -> !addressesByNode.containsKey(nodeId))
                    .map(
                            "Node %d has no known address. Start it, or add it to seeds in the file of --config."
                                    ::formatted)
                    .findFirst()
                    .or(() -> blockingReason);
        }
        RecoveryPlanner survey = new RecoveryPlanner(statuses);
        // A rebuilt partition shows its dependencies only once it has a leader, and then needs another round.
        isCommitted &= !survey.hasUnknownPartitions();
        if (isCommitted) {
            return describeProgress(survey, statuses);
        }
        if (!survey.findRebuiltGroupIds().equals(rebuiltGroupIds)) {
            rebuiltGroupIds = survey.findRebuiltGroupIds();
            settledAtMs = runtime.getMonotonicMs() + SETTLING_TIME_MS;
        }
        if (runtime.getMonotonicMs() < settledAtMs || addOtherSurvivors(survey.getNewestView())) {
            return Optional.of("Waiting for the groups to elect the leaders that they can.");
        }
        if (rebuiltGroupIds.isEmpty()) {
            output.accept("Every group has a leader and a majority, so nothing was changed.");
            return Optional.empty();
        }
        checkStorage(statuses);
        Generation generation = Generation.newBuilder()
                .setId(runtime.createUniqueId())
                .setNumber(Math.max(
                        survey.getNewestView().getGeneration().getNumber() + 1,
                        runtime.getWallTime().toEpochMilli()))
                .build();
        // A plan that cannot be made must not leave the nodes paused.
        RecoveryPlan plan = survey.createPlan(rebuiltGroupIds, survey, generation);
        if (isDryRun) {
            describePlan(survey, plan);
            return Optional.empty();
        }
        return rebuildGroups(survey, generation).or(() -> Optional.of("Waiting for the groups to elect leaders."));
    }

    /** Returns why the attempt has failed, or empty. */
    private Optional<String> rebuildGroups(RecoveryPlanner survey, Generation generation) {
        OperatorCalls calls = new OperatorCalls();
        RecoverySignal signal = RecoverySignal.newBuilder()
                .setGenerationId(generation.getId())
                .addAllGroupIds(rebuiltGroupIds)
                .build();
        NavigableMap<Integer, RecoveryStatus> statuses = calls.callNodes(
                survivorIds, nodeId -> createStub(nodeId, CALL_TIMEOUT).prepareRecovery(signal));
        Optional<String> blockingReason = findBlockingReason(calls, statuses);
        if (blockingReason.isPresent()) {
            return blockingReason;
        }
        checkStorage(statuses);
        RecoveryPlanner planner = new RecoveryPlanner(statuses);
        if (planner.getNewestView().getGeneration().getNumber() >= generation.getNumber()) {
            return Optional.of("Waiting for a concurrent recovery.");
        }
        RecoveryPlan plan = planner.createPlan(rebuiltGroupIds, survey, generation);
        describePlan(planner, plan);
        var unused = calls.callNodes(
                survivorIds, nodeId -> createStub(nodeId, CALL_TIMEOUT).commitRecovery(plan));
        isCommitted = !calls.hasFailures();
        return calls.describeFailure();
    }

    private void describePlan(RecoveryPlanner planner, RecoveryPlan plan) {
        output.accept("Rebuilding control and %d of %d partitions on nodes %s."
                .formatted(
                        rebuiltGroupIds.size() - 1,
                        plan.getState().getPartitionsCount(),
                        IdRanges.formatIds(survivorIds)));
        planner.describeLosses(rebuiltGroupIds).forEach(output);
        List<Integer> smallIds = plan.getState().getPartitionsList().stream()
                .filter(group -> group.getTargetNodeIdsCount() < RecoveryPlanner.MAX_VOTER_COUNT)
                .map(GroupPlacement::getGroupId)
                .toList();
        if (!smallIds.isEmpty() && plan.getState().getMembersCount() > 1) {
            output.accept("Partitions %s have fewer than %d replicas, until control has added some on other nodes."
                    .formatted(IdRanges.formatIds(smallIds), RecoveryPlanner.MAX_VOTER_COUNT));
        }
        List<Integer> lostIds = plan.getState().getGeneration().getLostNodeIdsList();
        if (!lostIds.isEmpty()) {
            output.accept(
                    "The lost nodes (%s) can return only with an empty data_dir. Keep the old one, which may hold lost updates."
                            .formatted(IdRanges.formatIds(lostIds)));
        }
    }

    /** Returns whether it has found further nodes or addresses. Throws if a node that is not named runs with data, which may be the only copy. */
    private boolean addOtherSurvivors(ClusterState view) {
        Set<Integer> otherIds = new TreeSet<>(addressesByNode.keySet());
        otherIds.removeAll(survivorIds);
        int previousCount = survivorIds.size() + addressesByNode.size();
        fetchStatuses(new OperatorCalls(), otherIds, PROBE_TIMEOUT).forEach((nodeId, status) -> {
            if (!status.getClusterId().equals(view.getClusterId())) {
                return;
            }
            if (RecoveryPlanner.hasEntries(status)
                    || !status.getBlockingReason().isEmpty()) {
                throw new IllegalStateException(
                        "Node %d is running and has replicas, but --nodes is %s. Name it too, or stop it to give up its data"
                                .formatted(nodeId, IdRanges.formatIds(namedIds)));
            }
            survivorIds.add(nodeId);
        });
        return survivorIds.size() + addressesByNode.size() > previousCount;
    }

    /** A replica that cannot be read may have the best log. */
    private void checkStorage(NavigableMap<Integer, RecoveryStatus> statuses) {
        statuses.forEach((nodeId, status) -> {
            StorageFailures failures = status.getMember().getStorageFailures();
            Stream.concat(
                            Stream.of(failures.getNodeCause()),
                            rebuiltGroupIds.stream().map(groupId -> failures.getCausesByGroupOrDefault(groupId, "")))
                    .filter(cause -> !cause.isEmpty())
                    .findFirst()
                    .ifPresent(cause -> {
                        throw new IllegalStateException(
                                "Replicas of node %d are down, because %s. Repair its disk, or move the damaged file aside and restart it, or stop it and leave it out"
                                        .formatted(nodeId, cause));
                    });
        });
    }

    private static Optional<String> findBlockingReason(
            OperatorCalls calls, NavigableMap<Integer, RecoveryStatus> statuses) {
        if (!calls.hasFailures()
                && statuses.values().stream()
                        .allMatch(status -> status.getView().getVersion() == 0)) {
            return Optional.of(
                    "None of nodes %s has a cluster state. If all data is lost, run 'skyline init' and restore a backup."
                            .formatted(IdRanges.formatIds(statuses.keySet())));
        }
        return calls.describeFailure()
                .or(() -> statuses.entrySet().stream()
                        .filter(entry -> !entry.getValue().getBlockingReason().isEmpty())
                        .map(entry -> "Waiting for node %d: %s"
                                .formatted(entry.getKey(), entry.getValue().getBlockingReason()))
                        .findFirst());
    }

    private Optional<String> describeProgress(RecoveryPlanner planner, NavigableMap<Integer, RecoveryStatus> statuses) {
        int partitionCount = planner.getNewestView().getPartitionsCount();
        long servingCount = statuses.values().stream()
                .flatMap(status -> status.getServingPartitionsList().stream())
                .distinct()
                .count();
        if (servingCount < partitionCount || !planner.findRebuiltGroupIds().isEmpty()) {
            return Optional.of("%d of %d partitions serve.".formatted(servingCount, partitionCount));
        }
        output.accept("All %d partitions serve.".formatted(partitionCount));
        return Optional.empty();
    }

    private NavigableMap<Integer, RecoveryStatus> fetchStatuses(
            OperatorCalls calls, Set<Integer> nodeIds, Duration timeout) {
        NavigableMap<Integer, RecoveryStatus> statuses = calls.callNodes(
                nodeIds,
                nodeId -> createStub(nodeId, timeout).getRecoveryStatus(RecoveryStatusRequest.getDefaultInstance()));
        statuses.values().stream()
                .map(RecoveryStatus::getView)
                .sorted(Comparator.comparingLong(ClusterState::getVersion).reversed())
                .flatMap(view -> view.getMembersList().stream())
                .forEachOrdered(member -> addressesByNode.putIfAbsent(member.getNodeId(), member.getPeerAddress()));
        statuses.values()
                .forEach(status -> addressesByNode.putAll(
                        Maps.filterKeys(status.getCallerAddressesMap(), nodeId -> !configuredIds.contains(nodeId))));
        return statuses;
    }

    private RecoveryGrpc.RecoveryFutureStub createStub(int nodeId, Duration timeout) {
        return RecoveryGrpc.newFutureStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadline(runtime.createDeadline(timeout));
    }
}
