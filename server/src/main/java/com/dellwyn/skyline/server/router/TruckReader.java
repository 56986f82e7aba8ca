package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.ReadTruckRequest;
import com.dellwyn.skyline.server.proto.partition.ReadTruckResponse;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds a truck's owner and reads the truck there, linearizably. Its calls block. */
public final class TruckReader {
    /** Each hop follows a higher ownership number or restarts at the directory, so this many mean continuous handoff. */
    private static final int MAX_HOP_COUNT = 64;

    private final Supplier<ClusterView> views;
    private final Leaders leaders;
    private final OwnerCache owners;
    private final OwnerSearch search;

    public TruckReader(Peers peers, Supplier<ClusterView> views, Leaders leaders, OwnerCache owners) {
        this.views = views;
        this.leaders = leaders;
        this.owners = owners;
        this.search = new OwnerSearch(peers, views);
    }

    public GetTruckResponse readTruck(String truckId) {
        ByteString id = UpdateValidator.validateId(truckId);
        try {
            return followRedirects(id, owners.findOwner(TruckIds.computeHash(id)));
        } catch (StatusRuntimeException exception) {
            if (exception.getStatus().getCode() != Status.Code.UNAVAILABLE) {
                throw exception;
            }
            CompletableFuture<Map<ByteString, Ownership>> found = new CompletableFuture<>();
            search.findOwners(List.of(id), found::complete);
            Ownership ownership = found.join().get(id);
            if (ownership == null) {
                throw exception;
            }
            return followRedirects(id, ownership.getOwner());
        }
    }

    private GetTruckResponse followRedirects(ByteString id, int presumedOwner) {
        ReadTruckRequest.Builder atOwner = ReadTruckRequest.newBuilder().setTruckId(id);
        ReadTruckRequest atDirectory = atOwner.clone()
                .setPartition(TruckIds.findDirectory(id, views.get().getDirectoryCount()))
                .setDirectory(true)
                .build();
        ReadTruckRequest next = presumedOwner == OwnerCache.UNKNOWN
                ? atDirectory
                : atOwner.setPartition(presumedOwner).build();
        for (int hop = 0; hop < MAX_HOP_COUNT; hop++) {
            ReadTruckRequest request = next;
            ReadTruckResponse response = leaders.callLeader(request.getPartition(), stub -> stub.readTruck(request))
                    .response();
            switch (response.getResultCase()) {
                case ROW -> {
                    owners.putOwner(TruckIds.computeHash(id), request.getPartition());
                    return createResponse(request.getPartition(), response);
                }
                case ABSENT ->
                    throw Status.NOT_FOUND
                            .withDescription("truck_id \"" + id.toStringUtf8() + "\" does not exist")
                            .asRuntimeException();
                case REDIRECT ->
                    next = atOwner.setPartition(response.getRedirect().getOwner())
                            .setGrant(response.getRedirect().getGrant())
                            .build();
                case RESTORING -> throw RestoreGate.RESTORING.asRuntimeException();
                case RESULT_NOT_SET -> next = atDirectory;
            }
        }
        throw Tasks.createUnavailable(
                "truck_id \"%s\" was redirected %d times".formatted(id.toStringUtf8(), MAX_HOP_COUNT));
    }

    private static GetTruckResponse createResponse(int partition, ReadTruckResponse response) {
        byte[] row = response.getRow().toByteArray();
        return GetTruckResponse.newBuilder()
                .setTruck(RowMessages.toTruck(row, Rows.getFlags(row)))
                .setPartition(partition)
                .setSequence(response.getSequence())
                .setVersion(Rows.getVersion(row))
                .setFixesObservedAtMs(TruckRecord.getFixTimeMs(row))
                .build();
    }
}
