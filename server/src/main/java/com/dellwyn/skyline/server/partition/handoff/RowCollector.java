package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowView;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TombstoneExpiry;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.DropPointers;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.ExpireTombstones;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.Relocate;
import com.google.common.collect.Lists;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the forwarding pointers and tombstones of one partition that are no longer needed, and marks its expired trucks. */
public final class RowCollector {
    private static final Logger LOG = LoggerFactory.getLogger(RowCollector.class);

    /** Gateways with an outdated cache entry follow the pointer for this long, and then ask the directory. */
    private static final long POINTER_RETENTION_MS = Duration.ofMinutes(5).toMillis();

    static final int MAX_ROWS_PER_ENTRY = 2_000;

    private record AgedRows(RowView view, long ageMs) {}

    private final LedPartition local;
    private final RemotePartitions remotes;

    public RowCollector(LedPartition local, RemotePartitions remotes) {
        this.local = local;
        this.remotes = remotes;
    }

    /** Advances the directory past each old forwarding pointer, and then drops the pointer. */
    public void dropPointers(int directoryCount) {
        long sequence = local.readState(PartitionState::getSequence);
        AgedRows pointers =
                local.readState(state -> new AgedRows(state.getPointers().openView(), state.getAgeMs()));
        Map<Integer, List<Ownership>> trucksByDirectory = new TreeMap<>();
        try (RowView view = pointers.view()) {
            RowRange rows = view.getRows();
            for (int index = 0; index < rows.getSlotCount(); index++) {
                byte[] row = rows.getRow(index);
                if (row == null || pointers.ageMs() - Rows.getPointerAgeMs(row) < POINTER_RETENTION_MS) {
                    continue;
                }
                int directory = TruckIds.findDirectory(Rows.getId(row), directoryCount);
                if (directory != local.getPartition() && Rows.getOwner(row) != local.getPartition()) {
                    trucksByDirectory
                            .computeIfAbsent(directory, _ -> new ArrayList<>())
                            .add(rows.toOwnership(index).toBuilder()
                                    .setOwner(Rows.getOwner(row))
                                    .build());
                }
            }
        }
        trucksByDirectory.forEach((directory, trucks) -> {
            try {
                Lists.partition(trucks, MAX_ROWS_PER_ENTRY)
                        .forEach(batch -> relocateAndDrop(directory, batch, sequence));
            } catch (StatusRuntimeException exception) {
                LOG.debug(
                        "Partition {} keeps its pointers for directory {}", local.getPartition(), directory, exception);
            }
        });
    }

    /** Frees the tombstones past {@code retention} whose directory is this partition. Handoff brings the others there. */
    public void expireTombstones(Duration retention, int directoryCount) {
        List<Ownership> dueRows = selectRows(state -> {
            TombstoneExpiry expiry = state.createTombstoneExpiry(retention.toMillis());
            return row -> expiry.isDue(row)
                    && TruckIds.findDirectory(Rows.getId(row), directoryCount) == local.getPartition();
        });
        for (List<Ownership> batch : Lists.partition(dueRows, MAX_ROWS_PER_ENTRY)) {
            local.commitCommand(Command.newBuilder()
                    .setExpireTombstones(
                            ExpireTombstones.newBuilder().addAllTrucks(batch).setRetentionMs(retention.toMillis())));
        }
    }

    /** Marks the trucks that have had no position for {@code ttl} of the partition's age. */
    public void expirePositions(Duration ttl) {
        List<Ownership> dueRows = selectRows(state -> state.createPositionExpiry(ttl.toMillis())::isDue);
        for (List<Ownership> batch : Lists.partition(dueRows, MAX_ROWS_PER_ENTRY)) {
            local.commitCommand(Command.newBuilder()
                    .setExpirePositions(
                            ExpirePositions.newBuilder().addAllTrucks(batch).setTtlMs(ttl.toMillis())));
        }
    }

    /** Commits an empty entry, because only an entry advances the age, unless the partition has no row. */
    public void recordAge() {
        if (local.readState(state -> state.getTrucks().getRowCount()) > 0) {
            local.commitCommand(Command.newBuilder().setExpirePositions(ExpirePositions.getDefaultInstance()));
        }
    }

    /** {@code filterFactory} runs on the group's thread, and its filter on the caller's. */
    private List<Ownership> selectRows(Function<PartitionState, Predicate<byte[]>> filterFactory) {
        record Scan(RowView view, Predicate<byte[]> filter) {}
        Scan scan = local.readState(state -> new Scan(state.getTrucks().openView(), filterFactory.apply(state)));
        try (RowView view = scan.view()) {
            RowRange rows = view.getRows();
            List<Ownership> selected = new ArrayList<>();
            for (int index = 0; index < rows.getSlotCount(); index++) {
                byte[] row = rows.getRow(index);
                if (row != null && scan.filter().test(row)) {
                    selected.add(rows.toOwnership(index));
                }
            }
            return selected;
        }
    }

    private void relocateAndDrop(int directory, List<Ownership> trucks, long sequence) {
        long relocateSequence = remotes.commitStep(
                directory,
                Command.newBuilder()
                        .setRelocate(Relocate.newBuilder()
                                .setSource(local.getPartition())
                                .setSourceSequence(sequence)
                                .addAllTrucks(trucks)));
        local.commitCommand(Command.newBuilder()
                .setDropPointers(DropPointers.newBuilder()
                        .addAllTrucks(trucks)
                        .putRelocateSequences(directory, relocateSequence)));
    }
}
