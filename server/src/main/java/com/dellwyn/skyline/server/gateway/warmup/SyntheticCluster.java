package com.dellwyn.skyline.server.gateway.warmup;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.partition.Fleet;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ZoneKey;
import io.grpc.Status;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster behind a {@link GatewayWarmup}: one node and one partition, which stores nothing. */
final class SyntheticCluster implements Fleet, ClusterView, ClusterAdmin {
    static final long SEQUENCE = 1;

    private static final List<Integer> NODE_IDS = List.of(1);

    @Override
    public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
        UpdateResult result = UpdateResult.newBuilder().setSequence(SEQUENCE).build();
        return CompletableFuture.completedFuture(UpdateResponse.newBuilder()
                .addAllResults(Collections.nCopies(request.getUpdatesCount(), result))
                .build());
    }

    @Override
    public void checkBulkCapacity() {}

    @Override
    public CompletableFuture<GetTruckResponse> getTruck(String truckId) {
        return refuseCall();
    }

    @Override
    public CompletableFuture<ChangesResponse> getChanges(ChangesRequest request) {
        return refuseCall();
    }

    @Override
    public CompletableFuture<Export> openExport() {
        return refuseCall();
    }

    @Override
    public CompletableFuture<long[]> confirmSequences() {
        return CompletableFuture.completedFuture(new long[] {SEQUENCE});
    }

    @Override
    public boolean isLiveLeader(int nodeId) {
        return true;
    }

    @Override
    public long getVersion() {
        return 1;
    }

    @Override
    public int getNodeCount() {
        return NODE_IDS.size();
    }

    @Override
    public int getPartitionCount() {
        return 1;
    }

    @Override
    public List<Integer> getReplicaNodeIds(int partition) {
        return NODE_IDS;
    }

    @Override
    public int findRegion(FacePoint position) {
        return 0;
    }

    @Override
    public ZoneRoute findZone(FacePoint pickup, String equipment, int queryHash) {
        var tile = new Tile(pickup.face(), -1, 1, -1, 1);
        return new ZoneRoute(
                ZoneKey.newBuilder().setTile(Messages.toBounds(tile)).build(), NODE_IDS);
    }

    @Override
    public boolean isZoneAssigned(ZoneKey zone, int nodeId) {
        return true;
    }

    @Override
    public List<Integer> findStandbyNodeIds(ZoneKey zone, int ownerId, List<Integer> unreachableIds) {
        return List.of();
    }

    @Override
    public List<ZoneKey> getWarmingZones(int nodeId) {
        return List.of();
    }

    @Override
    public CompletableFuture<StatusResponse> getStatus() {
        return refuseCall();
    }

    @Override
    public CompletableFuture<Void> drainNode(int nodeId) {
        return refuseCall();
    }

    @Override
    public boolean hasRejoined() {
        return true;
    }

    @Override
    public ClusterLoad getClusterLoad() {
        return ClusterLoad.getDefaultInstance();
    }

    private static <T> CompletableFuture<T> refuseCall() {
        return CompletableFuture.failedFuture(Status.UNAVAILABLE
                .withDescription("this port serves only a warm-up")
                .asRuntimeException());
    }
}
