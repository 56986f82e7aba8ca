package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.RowView;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.PeerPosition;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Answers the requests of an {@link OwnershipRepair}. */
public final class ClaimReader {
    private ClaimReader() {}

    /** Reads {@code state}. The supplier does the scan of a bucket later, on any thread. */
    public static Supplier<Claims> captureClaims(PartitionState state, ClaimsRequest request, int partitionCount) {
        if (state.getRestarts().isFencing(request.getPartition())) {
            return () -> {
                throw Tasks.createUnavailable(
                        "partition " + request.getPartition() + " has not fenced its lost entries");
            };
        }
        Claims.Builder claims = Claims.newBuilder()
                .setRepairing(state.getRestarts().isRepairing())
                .setPosition(PeerPosition.newBuilder()
                        .setPartition(request.getPartition())
                        .setSequence(state.getSequence())
                        .setEndedFreezeSequence(state.getHandoffs()
                                .getOutgoing(request.getRepairedPartition())
                                .getFreezeSequence()));
        RowTable pointers = state.getPointers();
        if (request.getBucketCount() > 0) {
            RowView allRows = state.getTrucks().openView();
            RowView allPointers = pointers.openView();
            return () -> {
                try (allRows;
                        allPointers) {
                    return claims.addAllRows(
                                    scanBucket(allRows.getRows(), _ -> request.getPartition(), request, partitionCount))
                            .addAllPointers(scanBucket(allPointers.getRows(), Rows::getOwner, request, partitionCount))
                            .build();
                }
            };
        }
        claims.addAllRows(state.findOwnedTrucks(request.getTruckIdsList()));
        for (ByteString id : request.getTruckIdsList()) {
            int slot = pointers.findSlot(id);
            if (slot != RowTable.NO_SLOT) {
                claims.addPointers(Ownership.newBuilder()
                        .setTruckId(id)
                        .setEpoch(pointers.getEpoch(slot))
                        .setOwner(Rows.getOwner(pointers.getRow(slot))));
            }
        }
        return claims::build;
    }

    private static List<Ownership> scanBucket(
            RowRange rows, ToIntFunction<byte[]> ownerReader, ClaimsRequest request, int partitionCount) {
        int repaired = request.getRepairedPartition();
        List<Ownership> claims = new ArrayList<>();
        for (int index = 0; index < rows.getSlotCount(); index++) {
            byte[] row = rows.getRow(index);
            if (row == null) {
                continue;
            }
            ByteString id = Rows.getId(row);
            int owner = ownerReader.applyAsInt(row);
            if (Math.floorMod(TruckIds.computeHash(id), request.getBucketCount()) == request.getBucket()
                    && (request.getPartition() == repaired
                            || owner == repaired
                            || TruckIds.findDirectory(id, partitionCount) == repaired)) {
                claims.add(rows.toOwnership(index).toBuilder().setOwner(owner).build());
            }
        }
        return claims;
    }
}
