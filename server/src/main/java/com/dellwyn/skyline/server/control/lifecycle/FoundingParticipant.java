package com.dellwyn.skyline.server.control.lifecycle;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.SingleNodeGuard;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.AcceptClusterRequest;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.FoundingStatus;
import com.dellwyn.skyline.server.proto.FoundingStatus.Phase;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of {@link ClusterInitializer}. Thread-safe.
 *
 * <pre>
 * EMPTY        -> ACCEPTED      init has sent a cluster id to this founder, which has synced it
 * EMPTY        -> JOINING       another node has sent a state
 * ACCEPTED     -> INITIALIZING  the control group has committed its first state
 * JOINING      -> INITIALIZING, CREATED  a state lists this node
 * INITIALIZING -> CREATED       control has recorded a leader of every partition
 * UNCONFIRMED  -> CREATED       see {@link SingleNodeGuard}
 * </pre>
 */
public final class FoundingParticipant {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingParticipant.class);

    private final ControlOptions options;
    private final ViewStore views;

    /** The nodes that have reported to this one while it was empty. */
    private final Set<Integer> waitingNodeIds = new ConcurrentSkipListSet<>();

    public FoundingParticipant(ControlOptions options, ViewStore views) {
        this.options = options;
        this.views = views;
    }

    public void recordReporter(int nodeId) {
        if (nodeId != options.getNodeId() && getPhase() == Phase.PHASE_EMPTY) {
            waitingNodeIds.add(nodeId);
        }
    }

    public FoundingStatus.Builder createStatus() {
        // An accepted id is visible only with its phase.
        synchronized (views) {
            Phase phase = getPhase();
            return FoundingStatus.newBuilder()
                    .setPhase(phase)
                    .setClusterId(views.getClusterId())
                    .addAllFounderNodeIds(
                            phase == Phase.PHASE_ACCEPTED ? views.getAcceptedFounderIds() : options.getFounderIds())
                    .setPartitionCount(views.getConfiguredPartitionCount())
                    .setMemberCount(views.get().getNodeCount())
                    .setViewCurrent(views.isCurrent())
                    .setRefusal(phase == Phase.PHASE_EMPTY ? findRefusal().orElse("") : "");
        }
    }

    /** Changes nothing unless the node is empty. Blocks until the id is synced. */
    public void acceptCluster(AcceptClusterRequest request) {
        if (request.getClusterId().isEmpty() || !request.getFounderNodeIdsList().equals(options.getFounderIds())) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("cluster_id is '%s' and founder_node_ids is %s, expected an id and nodes %s"
                            .formatted(
                                    request.getClusterId(), request.getFounderNodeIdsList(), options.getFounderIds()))
                    .asRuntimeException();
        }
        if (views.tryAcceptCluster(request.getClusterId(), options.getFounderIds())) {
            LOG.info("This node founds cluster id {} with nodes {}", request.getClusterId(), options.getFounderIds());
        }
    }

    /** Returns why the node does not serve clients yet, or empty if it may. */
    public Optional<String> findWaitingReason() {
        return switch (getPhase()) {
            case PHASE_EMPTY ->
                Optional.of(
                        "data_dir has no cluster, so this node waits to join one through seeds %s. If its disk is not mounted, stop it and mount the disk. Only to create a new cluster, run 'skyline init --config FILE' once"
                                .formatted(options.seedIds()));
            case PHASE_ACCEPTED ->
                Optional.of(
                        "This node waits for the other founders and initial nodes of a new cluster. 'skyline init --config FILE' continues the creation, and says what is missing");
            case PHASE_JOINING ->
                Optional.of(
                        "This node waits for a state of cluster id %s that lists it".formatted(views.getClusterId()));
            case PHASE_INITIALIZING ->
                Optional.of("This node waits until every partition of the new cluster has a leader");
            case PHASE_UNCONFIRMED -> Optional.of(SingleNodeGuard.UNCONFIRMED_REASON);
            case PHASE_CREATED, UNRECOGNIZED -> Optional.empty();
        };
    }

    public Phase getPhase() {
        ClusterState state = views.get().getState();
        if (state.getVersion() > 0) {
            if (views.needsSingleNodeConfirmation()) {
                return Phase.PHASE_UNCONFIRMED;
            }
            return state.getInitializing() ? Phase.PHASE_INITIALIZING : Phase.PHASE_CREATED;
        }
        if (!views.getAcceptedFounderIds().isEmpty()) {
            return Phase.PHASE_ACCEPTED;
        }
        return views.getClusterId().isEmpty() ? Phase.PHASE_EMPTY : Phase.PHASE_JOINING;
    }

    private Optional<String> findRefusal() {
        List<String> roles = options.member().getRolesList();
        if (!roles.contains(Roles.CONTROL)) {
            return Optional.of("roles of node %d must include control, because seeds makes it a founder"
                    .formatted(options.getNodeId()));
        }
        if (options.isSingleNode() && !waitingNodeIds.isEmpty()) {
            return Optional.of(
                    "Nodes %s have asked to join, but node %d is its own only seed with initial_node_count 1, which creates a cluster that cannot grow. Add them to its seeds, or stop them, and restart it"
                            .formatted(waitingNodeIds, options.getNodeId()));
        }
        return Optional.empty();
    }
}
