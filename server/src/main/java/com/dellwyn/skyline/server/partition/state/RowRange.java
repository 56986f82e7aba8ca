package com.dellwyn.skyline.server.partition.state;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.partition.Ownership;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Consecutive slots of a {@link RowTable} at one time. */
public final class RowRange {
    private final IntFunction<byte @Nullable []> rows;
    private final IntUnaryOperator ownershipNumbers;
    private final int slotCount;

    RowRange(IntFunction<byte @Nullable []> rows, int[] ownershipNumbers) {
        this(ownershipNumbers.length, rows, index -> ownershipNumbers[index]);
    }

    RowRange(int slotCount, IntFunction<byte @Nullable []> rows, IntUnaryOperator ownershipNumbers) {
        this.slotCount = slotCount;
        this.rows = rows;
        this.ownershipNumbers = ownershipNumbers;
    }

    public int getSlotCount() {
        return slotCount;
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

    public int getOwnershipNumber(int index) {
        return ownershipNumbers.applyAsInt(index);
    }

    public Ownership toOwnership(int index) {
        return Ownership.newBuilder()
                .setTruckId(Rows.getId(requireNonNull(rows.apply(index))))
                .setOwnershipNumber(getOwnershipNumber(index))
                .build();
    }
}
