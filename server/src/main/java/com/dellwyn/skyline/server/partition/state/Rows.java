package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a partition, as arrays that are never modified once they are shared. Each starts with a {@link TruckRecord}, so observers use a row as a record.
 *
 * <ul>
 *   <li>A truck: the record, then its version and the time of each {@link Field}, 8 little-endian bytes each.
 *   <li>A tombstone: the same without fixes. Every time is that of the removal, and the criteria hold the partition's
 *       age when it stored the row.
 *   <li>A pointer: only a record without fixes. The criteria hold the age, and the time of the fixes holds the owner.
 * </ul>
 */
public final class Rows {
    /** The timestamped fields other than the fixes, whose time is in the record. */
    enum Field {
        PRICE(8),
        RATING(16),
        HOURS(24),
        EQUIPMENT(32);

        private final int trailerOffset;

        Field(int trailerOffset) {
            this.trailerOffset = trailerOffset;
        }
    }

    public static final int FIX_BYTES = 16;
    static final int MAX_EQUIPMENT_BYTES = 32;
    static final int TRAILER_BYTES = 40;
    static final byte[] NO_EQUIPMENT = {};

    private static final List<Field> FIELDS = List.of(Field.values());
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    /** Allocates a truck or a tombstone. The caller must then set the fixes and the time of each field. */
    static byte[] allocateRow(
            ByteString id, byte[] equipment, long criteria, long fixTimeMs, int fixCount, long version) {
        byte[] row = TruckRecord.allocate(id.toByteArray(), equipment, criteria, fixTimeMs, fixCount, TRAILER_BYTES);
        LONG.set(row, row.length - TRAILER_BYTES, version);
        return row;
    }

    static byte[] createTombstone(ByteString id, long version, long removalTimeMs, long ageMs) {
        byte[] row = allocateRow(id, NO_EQUIPMENT, ageMs, removalTimeMs, 0, version);
        for (Field field : FIELDS) {
            setTimeMs(row, field, removalTimeMs);
        }
        return row;
    }

    static byte[] createPointer(ByteString id, int owner, long ageMs) {
        return TruckRecord.allocate(id.toByteArray(), NO_EQUIPMENT, ageMs, owner, 0);
    }

    public static ByteString getId(byte[] row) {
        return ByteString.copyFrom(row, TruckRecord.ID_OFFSET, TruckRecord.getIdLength(row));
    }

    /** Returns whether the row at {@code offset} of {@code bytes} has {@code id}. */
    static boolean hasId(byte[] bytes, int offset, ByteString id) {
        int length = id.size();
        if (bytes[offset + TruckRecord.ID_LENGTH_OFFSET] != length) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (bytes[offset + TruckRecord.ID_OFFSET + index] != id.byteAt(index)) {
                return false;
            }
        }
        return true;
    }

    static byte[] getEquipment(byte[] row) {
        return Arrays.copyOfRange(
                row, TruckRecord.ID_OFFSET + TruckRecord.getIdLength(row), TruckRecord.getFixOffset(row, 0));
    }

    /** Returns whether the row at {@code offset} of {@code bytes} is a truck. */
    static boolean isTruck(byte[] bytes, int offset) {
        return bytes[offset + TruckRecord.FIX_COUNT_OFFSET] > 0;
    }

    /** Returns whether {@code row} is a truck, and not a tombstone or a pointer. */
    public static boolean isTruck(byte[] row) {
        return TruckRecord.getFixCount(row) > 0;
    }

    public static long getVersion(byte[] row) {
        return (long) LONG.get(row, row.length - TRAILER_BYTES);
    }

    static long getTimeMs(byte[] row, Field field) {
        return (long) LONG.get(row, row.length - TRAILER_BYTES + field.trailerOffset);
    }

    static void setTimeMs(byte[] row, Field field, long timeMs) {
        LONG.set(row, row.length - TRAILER_BYTES + field.trailerOffset, timeMs);
    }

    /** Returns the highest time of any field, or the time of the removal. */
    public static long getNewestTimeMs(byte[] row) {
        long newestMs = TruckRecord.getFixTimeMs(row);
        for (Field field : FIELDS) {
            newestMs = Math.max(newestMs, getTimeMs(row, field));
        }
        return newestMs;
    }

    /** Returns the partition's age when it stored a tombstone or a pointer. */
    public static long getStoredAgeMs(byte[] row) {
        return TruckRecord.getCriteria(row);
    }

    public static int getOwner(byte[] pointer) {
        return (int) TruckRecord.getFixTimeMs(pointer);
    }
}
