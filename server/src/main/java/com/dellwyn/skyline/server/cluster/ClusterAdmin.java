package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import java.util.concurrent.CompletableFuture;

/** The operator's calls. Futures complete in bounded time, and fail with a {@link io.grpc.StatusRuntimeException}. */
public interface ClusterAdmin {
    /**
     * Returns the control leader's status, or this node's last view without {@code control_leader} if there is none.
     */
    CompletableFuture<StatusResponse> getStatus();

    /** Completes once the request is committed. The node then loses its replicas and zones in the background. */
    CompletableFuture<Void> drainNode(int nodeId);

    /** Raises the active version to that of the release that all nodes run. */
    CompletableFuture<FinalizeUpgradeResponse> finalizeUpgrade();

    /** Completes once control has committed the new total. The partitions are added in the background. */
    CompletableFuture<Void> addPartitions(AddPartitionsRequest request);

    /** Returns whether this node's replicas have rejoined their groups since its start, so another node may stop. */
    boolean hasRejoined();

    /** Returns whether a replica of this node cannot use its storage, so that {@link #hasRejoined} is false. */
    default boolean hasStorageFailure() {
        return false;
    }

    /** Returns whether this node has loaded the zones that were in use before its start, or has stopped waiting for them. */
    boolean hasLoadedZones();

    /** Returns control's latest assessment. It shows no lag while control has no leader. Does not block. */
    ClusterLoad getClusterLoad();
}
