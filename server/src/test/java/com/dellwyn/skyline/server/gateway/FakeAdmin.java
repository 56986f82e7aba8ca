package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

final class FakeAdmin implements ClusterAdmin {
    volatile ClusterLoad clusterLoad = ClusterLoad.getDefaultInstance();
    final List<Integer> drainedNodeIds = new CopyOnWriteArrayList<>();
    volatile boolean hasRejoined = true;
    volatile boolean hasLoadedZones = true;

    @Override
    public CompletableFuture<StatusResponse> getStatus() {
        return CompletableFuture.completedFuture(StatusResponse.newBuilder()
                .addNodes(NodeStatus.newBuilder().putMetrics("load", 0.5))
                .build());
    }

    @Override
    public CompletableFuture<Void> addPartitions(AddPartitionsRequest request) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> drainNode(int nodeId) {
        drainedNodeIds.add(nodeId);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<FinalizeUpgradeResponse> finalizeUpgrade() {
        return CompletableFuture.completedFuture(FinalizeUpgradeResponse.getDefaultInstance());
    }

    @Override
    public boolean hasRejoined() {
        return hasRejoined;
    }

    @Override
    public boolean hasLoadedZones() {
        return hasLoadedZones;
    }

    @Override
    public ClusterLoad getClusterLoad() {
        return clusterLoad;
    }
}
