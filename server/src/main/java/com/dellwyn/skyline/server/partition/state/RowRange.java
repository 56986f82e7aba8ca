package com.dellwyn.skyline.server.partition.state;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.partition.Ownership;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An immutable copy of consecutive slots of a {@link RowTable}. */
public final class RowRange {
    private final IntFunction<byte @Nullable []> rows;
    private final int[] epochs;

    RowRange(IntFunction<byte @Nullable []> rows, int[] epochs) {
        this.rows = rows;
        this.epochs = epochs;
    }

    public int getSlotCount() {
        return epochs.length;
    }

    /** Returns the row at {@code index}, or null for a free slot. */
    public byte @Nullable [] getRow(int index) {
        return rows.apply(index);
    }

    /** Returns the row at {@code index} if it is an active truck, or else null. */
    public byte @Nullable [] getActiveTruck(int index) {
        byte[] row = rows.apply(index);
        return row != null && Rows.isActive(row) ? row : null;
    }

    public int getEpoch(int index) {
        return epochs[index];
    }

    public Ownership toOwnership(int index) {
        return Ownership.newBuilder()
                .setTruckId(Rows.getId(requireNonNull(rows.apply(index))))
                .setEpoch(epochs[index])
                .build();
    }
}
