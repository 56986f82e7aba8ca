package com.dellwyn.skyline.server.partition.handoff;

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
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of all {@link OwnershipRepair}s for one replica. After a recovery every partition asks for a scan, so
 * one scan serves them all. Thread-safe.
 */
public final class ClaimReader {
    /** By partition, the rows and pointers that concern its repair. */
    private record Scan(ListMultimap<Integer, byte[]> rowsByPartition, IdFilter filter) {}

    private record SharedScan(long sequence, Supplier<Scan> result) {}

    private static final long SCAN_RETENTION_MS = 20_000;

    private final LongSupplier clockMs;
    private volatile @Nullable SharedScan sharedScan;
    private volatile long lastScanUseMs;

    public ClaimReader(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** Reads {@code state} on its thread. The supplier does the rest later, on any thread. */
    public Supplier<Claims> captureClaims(PartitionState state, ClaimsRequest request, int directoryCount) {
        if (state.getRestarts().isFencing(request.getPartition())) {
            return refuseRequest("partition " + request.getPartition() + " has not fenced its lost entries");
        }
        if (request.getTruckIdsCount() == 0
                && state.copyDependencies().keySet().stream()
                        .anyMatch(partition -> partition >= request.getPartitionCount())) {
            return refuseRequest("the cluster has more than " + request.getPartitionCount() + " partitions");
        }
        Claims.Builder claims = Claims.newBuilder()
                .setRepairing(state.getRestarts().isRepairing())
                .setPosition(PeerPosition.newBuilder()
                        .setPartition(request.getPartition())
                        .setSequence(state.getSequence())
                        .setEndedFreezeSequence(state.getHandoffs()
                                .getOutgoing(request.getRepairedPartition())
                                .getFreezeSequence()));
        if (request.getBucketCount() > 0) {
            Supplier<Scan> scan = captureScan(state, request, directoryCount);
            return () -> addScannedIds(claims, scan.get(), request).build();
        }
        claims.addAllRows(state.findOwnedTrucks(request.getTruckIdsList()));
        RowTable pointers = state.getPointers();
        for (ByteString id : request.getTruckIdsList()) {
            int slot = pointers.findSlot(id);
            if (slot != RowTable.NO_SLOT) {
                claims.addPointers(Ownership.newBuilder()
                        .setTruckId(id)
                        .setOwnershipNumber(pointers.getOwnershipNumber(slot))
                        .setOwner(Rows.getOwner(pointers.getRow(slot))));
            }
        }
        return claims::build;
    }

    /** Must be called now and then, because a scan keeps replaced rows in memory. */
    public void releaseIdleScan() {
        if (clockMs.getAsLong() - lastScanUseMs > SCAN_RETENTION_MS) {
            sharedScan = null;
        }
    }

    private static Supplier<Claims> refuseRequest(String reason) {
        return () -> {
            throw Tasks.createUnavailable(reason);
        };
    }

    private Supplier<Scan> captureScan(PartitionState state, ClaimsRequest request, int directoryCount) {
        lastScanUseMs = clockMs.getAsLong();
        SharedScan scan = sharedScan;
        if (scan == null || scan.sequence() < request.getMinScanSequence()) {
            RowView trucks = state.getTrucks().openView();
            RowView pointers = state.getPointers().openView();
            scan = new SharedScan(state.getSequence(), Suppliers.memoize(() -> {
                try (trucks;
                        pointers) {
                    return scanRows(trucks.getRows(), pointers.getRows(), request.getPartition(), directoryCount);
                }
            }));
            sharedScan = scan;
        }
        return scan.result();
    }

    private static Scan scanRows(RowRange trucks, RowRange pointers, int partition, int directoryCount) {
        ListMultimap<Integer, byte[]> rowsByPartition = ArrayListMultimap.create();
        LongList hashes = new LongArrayList();
        for (boolean isPointer : List.of(false, true)) {
            RowRange rows = isPointer ? pointers : trucks;
            for (int index = 0; index < rows.getSlotCount(); index++) {
                byte[] row = rows.getRow(index);
                if (row != null) {
                    ByteString id = Rows.getId(row);
                    hashes.add(TruckIds.computeHash(id));
                    ImmutableSet.of(
                                    partition,
                                    isPointer ? Rows.getOwner(row) : partition,
                                    TruckIds.findDirectory(id, directoryCount))
                            .forEach(concerned -> rowsByPartition.put(concerned, row));
                }
            }
        }
        return new Scan(rowsByPartition, IdFilter.create(hashes));
    }

    private static Claims.Builder addScannedIds(Claims.Builder claims, Scan scan, ClaimsRequest request) {
        scan.rowsByPartition().get(request.getRepairedPartition()).stream()
                .map(Rows::getId)
                .filter(id -> Math.floorMod(TruckIds.computeHash(id), request.getBucketCount()) == request.getBucket())
                .forEach(claims::addScannedTruckIds);
        return request.getBucket() == 0 ? claims.setIdFilter(scan.filter().bits()) : claims;
    }
}
