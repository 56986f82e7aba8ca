package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.proto.ClusterState;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a cluster of one node apart from all other nodes. Thread-safe.
 *
 * <p>Invariant: a cluster has one member either always or never, so no copy of a directory can serve alone beside a
 * larger cluster. Releases before 0.7.0 let such a cluster grow. Their directories with one member therefore serve only
 * after the operator has confirmed that it never did.
 */
public final class SingleNodeGuard {
    public static final String UNCONFIRMED_REASON =
            "data_dir has a cluster of one node from a release before 0.7.0, and does not show whether that cluster has grown since. If it has never grown, run 'skyline init --config FILE --confirm-single-node' once. Otherwise give this node an empty data_dir and the current seeds";

    private final int nodeId;
    private final ViewStore views;
    private final CompletableFuture<?> failure;

    /** {@code failure} completes exceptionally if the cluster turns out to have grown. */
    public SingleNodeGuard(int nodeId, ViewStore views, CompletableFuture<?> failure) {
        this.nodeId = nodeId;
        this.views = views;
        this.failure = failure;
    }

    public static String describeGrowth(int nodeId, int otherNodeId) {
        return "The data_dir of node %d is from when its cluster had one node, but node %d is of the same cluster, so that has grown. Move data_dir aside and keep it, and start node %d empty with the current seeds"
                .formatted(nodeId, otherNodeId, nodeId);
    }

    public static StatusRuntimeException createRefusal(int nodeId) {
        return Status.FAILED_PRECONDITION
                .withDescription(
                        "Node %d is a cluster of one node, which does not grow. Create a larger cluster, and move the trucks by backup and restore"
                                .formatted(nodeId))
                .asRuntimeException();
    }

    public boolean isSingleNode() {
        return views.get().getNodeCount() == 1;
    }

    /** Throws if this node is a cluster of one, and {@code callerId} is another node. That may block for a sync. */
    public void checkCaller(int callerId, String callerClusterId) {
        if (!isSingleNode() || callerId == nodeId) {
            return;
        }
        ClusterState state = views.get().getState();
        if (!state.getSingleNode() && callerClusterId.equals(state.getClusterId())) {
            try {
                // A service manager restarts the node, which must not serve again.
                views.setSingleNodeConfirmed(false);
            } finally {
                failure.completeExceptionally(new ClusterMismatchException(describeGrowth(nodeId, callerId)));
            }
        }
        throw createRefusal(nodeId);
    }

    /** Returns false if {@code state} would make a cluster of one node larger, or a larger one such a cluster. */
    public boolean acceptsState(ClusterState state) {
        return state.getMembersCount() == 1
                ? state.getMembers(0).getNodeId() == nodeId && views.get().getNodeCount() <= 1
                : !isSingleNode();
    }

    /** Blocks until the confirmation is synced. */
    public void confirmSingleNode(String clusterId) {
        synchronized (views) {
            if (!isSingleNode() || !clusterId.equals(views.getClusterId()) || failure.isDone()) {
                throw Status.FAILED_PRECONDITION
                        .withDescription("Node %d has no cluster of one node with id %s".formatted(nodeId, clusterId))
                        .asRuntimeException();
            }
            views.setSingleNodeConfirmed(true);
        }
    }
}
