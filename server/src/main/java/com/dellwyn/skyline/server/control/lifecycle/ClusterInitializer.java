package com.dellwyn.skyline.server.control.lifecycle;

import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.proto.AcceptClusterRequest;
import com.dellwyn.skyline.server.proto.ConfirmSingleNodeRequest;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.FoundingStatus;
import com.dellwyn.skyline.server.proto.FoundingStatus.Phase;
import com.dellwyn.skyline.server.proto.FoundingStatusRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The operator's side of founding, which is the only way to create a cluster. Its calls block. One thread only.
 *
 * <p>Invariant: the founders accept one cluster id. They are asked in the order of their node ids, each keeps the first
 * id that it has stored, and an initializer adopts the id that a founder already has. So an interrupted run can be
 * repeated, and concurrent runs create the same cluster.
 */
public final class ClusterInitializer {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** A node has a cluster that this initializer has not helped to create. */
    public static final class ClusterExistsException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        ClusterExistsException(int nodeId, String clusterId) {
            super(
                    "Node %d already belongs to cluster id %s, so no cluster was created. Empty nodes join it through their seeds"
                            .formatted(nodeId, clusterId));
        }
    }

    private final List<Integer> nodeIds;
    private final List<Integer> founderIds;
    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private NavigableMap<Integer, FoundingStatus> statuses = new TreeMap<>();
    private OperatorCalls calls = new OperatorCalls();

    /** The id that the founders have accepted, or empty while none is known. */
    private String clusterId = "";

    private boolean hasFoundExistingCluster;

    /** Each of {@code nodeIds}, which include the {@code founderIds}, must answer that it has no cluster. */
    public ClusterInitializer(
            List<Integer> nodeIds, List<Integer> founderIds, PeerChannels channels, NodeRuntime runtime) {
        this.nodeIds = nodeIds;
        this.founderIds = founderIds;
        this.channels = channels;
        this.runtime = runtime;
    }

    /**
     * Makes one attempt. Returns what the creation waits for, or empty once the cluster accepts updates.
     *
     * @throws IllegalStateException if a node has another cluster, or the founders' configurations do not fit
     */
    public Optional<String> advanceCreation() {
        fetchStatuses();
        statuses.forEach(this::adoptPendingId);
        statuses.forEach(this::checkClusterId);
        if (hasPhase(Phase.PHASE_CREATED) && !hasPhase(Phase.PHASE_INITIALIZING)) {
            return Optional.empty();
        }
        if (!hasPhase(Phase.PHASE_CREATED) && !hasPhase(Phase.PHASE_INITIALIZING)) {
            if (!calls.hasFailures()) {
                checkFounders();
                sendAcceptRequests();
            }
            if (calls.hasFailures()) {
                return calls.describeFailure();
            }
        }
        return statuses.values().stream()
                .map(FoundingStatus::getBlockingReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .or(calls::describeFailure)
                .or(() -> Optional.of("Waiting for the founders to elect leaders."));
    }

    /**
     * Like {@link #advanceCreation}, but also succeeds if the nodes already form one working cluster. An interrupted or
     * concurrent run may have created it.
     */
    public Optional<String> advanceInitialization() {
        try {
            return advanceCreation();
        } catch (ClusterExistsException e) {
            List<String> clusterIds = statuses.entrySet().stream()
                    .filter(entry -> founderIds.contains(entry.getKey())
                            || entry.getValue().getPhase() != Phase.PHASE_EMPTY)
                    .map(entry -> entry.getValue().getClusterId())
                    .distinct()
                    .toList();
            if (!clusterId.isEmpty() || clusterIds.size() > 1 || isConfirmationDue()) {
                throw e;
            }
            // Emptied founders take the id from any node that has kept it, and then have no control group.
            if (statuses.values().stream()
                    .noneMatch(status -> status.getPhase() == Phase.PHASE_CREATED && status.getViewCurrent())) {
                return Optional.of(
                        "The nodes already belong to cluster id %s, which has no control leader. See 'skyline status'."
                                .formatted(clusterIds.getFirst()));
            }
            clusterId = clusterIds.getFirst();
            hasFoundExistingCluster = true;
            return Optional.empty();
        }
    }

    /** Returns whether {@link #advanceInitialization} has succeeded without creating a cluster. */
    public boolean hasFoundExistingCluster() {
        return hasFoundExistingCluster;
    }

    /**
     * Makes one attempt to confirm that the cluster of {@code nodeId} has never grown. Returns what that waits for, or
     * empty once the node may serve.
     *
     * @throws IllegalStateException if the node has no cluster of one node, or another node has the same cluster
     */
    public Optional<String> advanceConfirmation(int nodeId) {
        fetchStatuses();
        FoundingStatus status = statuses.get(nodeId);
        if (status == null) {
            return calls.describeFailure();
        }
        if (status.getMemberCount() != 1) {
            throw new IllegalStateException(
                    "The data_dir of node %d has %d members, so there is no cluster of one node to confirm"
                            .formatted(nodeId, status.getMemberCount()));
        }
        statuses.forEach((otherId, other) -> {
            if (otherId != nodeId && other.getClusterId().equals(status.getClusterId())) {
                throw new IllegalStateException(SingleNodeGuard.describeGrowth(nodeId, otherId));
            }
        });
        if (calls.hasFailures()) {
            return calls.describeFailure();
        }
        ConfirmSingleNodeRequest request = ConfirmSingleNodeRequest.newBuilder()
                .setClusterId(status.getClusterId())
                .build();
        var unused = calls.callNodes(List.of(nodeId), _ -> createStub(nodeId).confirmSingleNode(request));
        return calls.describeFailure();
    }

    /** Returns whether the last attempt has found a node that waits for {@link #advanceConfirmation}. */
    public boolean isConfirmationDue() {
        return hasPhase(Phase.PHASE_UNCONFIRMED);
    }

    public String getClusterId() {
        return clusterId;
    }

    /** Returns the size of the cluster according to the last attempt. */
    public int getMemberCount() {
        return statuses.values().stream()
                .mapToInt(FoundingStatus::getMemberCount)
                .max()
                .orElse(0);
    }

    private void fetchStatuses() {
        calls = new OperatorCalls();
        statuses = calls.callNodes(
                nodeIds, nodeId -> createStub(nodeId).getFoundingStatus(FoundingStatusRequest.getDefaultInstance()));
    }

    /** The id of an unfinished creation is adopted only while no node shows that it has finished. */
    private void adoptPendingId(int nodeId, FoundingStatus status) {
        boolean isPending = status.getPhase() == Phase.PHASE_ACCEPTED || status.getPhase() == Phase.PHASE_INITIALIZING;
        if (clusterId.isEmpty() && isPending && !hasPhase(Phase.PHASE_CREATED) && !calls.hasFailures()) {
            clusterId = status.getClusterId();
        }
    }

    private void checkClusterId(int nodeId, FoundingStatus status) {
        boolean mayBeAdopted = clusterId.isEmpty()
                && calls.hasFailures()
                && status.getPhase() != Phase.PHASE_CREATED
                && status.getPhase() != Phase.PHASE_UNCONFIRMED;
        if (status.getPhase() != Phase.PHASE_EMPTY && !status.getClusterId().equals(clusterId) && !mayBeAdopted) {
            throw new ClusterExistsException(nodeId, status.getClusterId());
        }
    }

    private void checkFounders() {
        int partitionCount = getStatus(founderIds.getFirst()).getPartitionCount();
        for (int founderId : founderIds) {
            FoundingStatus status = getStatus(founderId);
            if (!status.getFounderNodeIdsList().equals(founderIds)) {
                throw new IllegalStateException("seeds begins with nodes %s here, but with nodes %s on node %d"
                        .formatted(founderIds, status.getFounderNodeIdsList(), founderId));
            }
            if (status.getPartitionCount() != partitionCount) {
                throw new IllegalStateException("partition_count is %s on node %d, but %s on node %d"
                        .formatted(
                                formatCount(partitionCount),
                                founderIds.getFirst(),
                                formatCount(status.getPartitionCount()),
                                founderId));
            }
            if (!status.getRefusal().isEmpty()) {
                throw new IllegalStateException(status.getRefusal());
            }
        }
    }

    /** Stops at the first founder that does not answer, since it may have accepted the id of a concurrent run. */
    private void sendAcceptRequests() {
        for (int founderId : founderIds) {
            if (getStatus(founderId).getPhase() != Phase.PHASE_EMPTY) {
                continue;
            }
            AcceptClusterRequest request = AcceptClusterRequest.newBuilder()
                    .setClusterId(
                            clusterId.isEmpty()
                                    ? new UUID(runtime.createUniqueId(), runtime.createUniqueId()).toString()
                                    : clusterId)
                    .addAllFounderNodeIds(founderIds)
                    .build();
            FoundingStatus status = calls.callNodes(
                            List.of(founderId), _ -> createStub(founderId).acceptCluster(request))
                    .get(founderId);
            if (status == null) {
                return;
            }
            adoptPendingId(founderId, status);
            checkClusterId(founderId, status);
        }
    }

    private FoundingStatus getStatus(int nodeId) {
        return Objects.requireNonNull(statuses.get(nodeId));
    }

    private boolean hasPhase(Phase phase) {
        return statuses.values().stream().anyMatch(status -> status.getPhase() == phase);
    }

    private ControlGrpc.ControlFutureStub createStub(int nodeId) {
        return ControlGrpc.newFutureStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadline(runtime.createDeadline(CALL_TIMEOUT));
    }

    private static String formatCount(int partitionCount) {
        return partitionCount == 0 ? "not set" : Integer.toString(partitionCount);
    }
}
