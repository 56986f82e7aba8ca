package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The rows of a partition, as arrays that are never modified once they are shared. Each starts with a
 * {@link TruckRecord}, so observers use a row as a record.
 *
 * <ul>
 *   <li>A truck, or an absent one, which is removed or incomplete: the record, then a little-endian trailer. That has
 *       the version (8 bytes), the time of each {@link Field} but the fixes (6 each), the time of the newest full update
 *       (6) and of the newest removal (6), the stored age (6), the position's age (6), the verified time (6), the
 *       backup fence (6), the import mask (1) and the flags (1). A field without a value has the time {@link #NEVER_MS}, and is zero or empty.
 *   <li>A pointer: only a record without fixes. The criteria hold the age, and the time of the fixes holds the owner.
 * </ul>
 */
public final class Rows {
    public static final int FIX_BYTES = 16;

    /** Older than every update. */
    public static final long NEVER_MS = -1;

    /** The bound on the magnitude of a time or an age in the trailer. */
    public static final long MAX_TIME_MS = 1L << 46;

    /** The stored age of a truck whose position was written in format 1, which did not record it. */
    static final long UNKNOWN_AGE_MS = -2 * MAX_TIME_MS;

    public static final int ABSENT_FLAG = 1;
    public static final int UNAVAILABLE_FLAG = 2;
    public static final int EXPIRED_FLAG = 4;

    /**
     * The equipment is empty and from an earlier format. No update may have set it, because format 1 stored a removal's
     * time there. {@link #getFlags} omits this flag and the following ones.
     */
    static final int MIGRATED_EMPTY_EQUIPMENT_FLAG = 8;

    /** The tombstone of the removal has expired. It still supersedes older values, but partial updates end it. */
    static final int REMOVAL_EXPIRED_FLAG = 16;

    /** The backup fence is the newest removal that the directory had evicted at the row's creation. */
    static final int EVICTION_FENCE_FLAG = 32;

    /** Some time of the row was read from a server's clock. With {@link #WRONG_TIMES_MARKED_FLAG}: since that was set. */
    static final int CLOCK_TIME_FLAG = 64;

    /** {@link WrongTimeMarks} has added wrong times to the import mask, and no export has replaced them yet. */
    static final int WRONG_TIMES_MARKED_FLAG = 128;

    static final int MAX_EQUIPMENT_BYTES = 32;
    static final int TRAILER_BYTES = 76;
    static final byte[] NO_EQUIPMENT = {};

    private static final int TIME_BYTES = 6;
    private static final int FULL_UPDATE_TIME_INDEX = 5;
    private static final int REMOVAL_TIME_INDEX = 6;
    private static final int STORED_AGE_INDEX = 7;
    private static final int POSITION_AGE_INDEX = 8;
    private static final int VERIFIED_TIME_INDEX = 9;
    private static final int BACKUP_FENCE_INDEX = 10;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    /** Returns the row of a truck that has had no update. */
    static byte[] createEmptyRow(ByteString id, long version) {
        byte[] row = TruckRecord.allocate(
                id.toByteArray(), NO_EQUIPMENT, Criteria.pack(0, 0, 0), NEVER_MS, 0, TRAILER_BYTES);
        // Every byte of NEVER_MS is -1.
        Arrays.fill(row, row.length - TRAILER_BYTES, row.length, (byte) NEVER_MS);
        setVersion(row, version);
        setImportMask(row, 0);
        setFlags(row, ABSENT_FLAG);
        return row;
    }

    /** Allocates a row with the id, the times and the trailer of {@code previous}. The caller must then set the fixes. */
    static byte[] allocateSuccessor(byte[] previous, byte[] equipment, long criteria, int fixCount) {
        byte[] id = Arrays.copyOfRange(previous, TruckRecord.ID_OFFSET, TruckRecord.getIdEnd(previous, 0));
        byte[] row = TruckRecord.allocate(
                id, equipment, criteria, TruckRecord.getFixTimeMs(previous), fixCount, TRAILER_BYTES);
        System.arraycopy(previous, previous.length - TRAILER_BYTES, row, row.length - TRAILER_BYTES, TRAILER_BYTES);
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
        return Arrays.copyOfRange(row, TruckRecord.getIdEnd(row, 0), TruckRecord.getFixOffset(row, 0));
    }

    /** Returns whether the row of {@code length} bytes at {@code offset} of {@code bytes} is a truck. */
    static boolean isTruck(byte[] bytes, int offset, int length) {
        return bytes[offset + TruckRecord.FIX_COUNT_OFFSET] > 0 && (bytes[offset + length - 1] & ABSENT_FLAG) == 0;
    }

    /** Returns whether {@code row} is a truck that exists, and not an absent one or a pointer. */
    public static boolean isTruck(byte[] row) {
        return isTruck(row, 0, row.length);
    }

    /** Returns whether {@code row} is a truck that is available and not expired. Only those count in answers. */
    public static boolean isActive(byte[] row) {
        return TruckRecord.getFixCount(row) > 0 && getFlags(row) == 0;
    }

    /** Returns whether only a full update can make {@code row} a truck, or it has nothing but an expired removal. */
    public static boolean isRemoved(byte[] row) {
        return !isTruck(row)
                && getRemovalTimeMs(row) != NEVER_MS
                && (!hasFlag(row, REMOVAL_EXPIRED_FLAG) || getFieldMask(row) == 0);
    }

    public static int getFlags(byte[] row) {
        return row[row.length - 1] & (ABSENT_FLAG | UNAVAILABLE_FLAG | EXPIRED_FLAG);
    }

    static boolean hasFlag(byte[] row, int flag) {
        return (row[row.length - 1] & flag) != 0;
    }

    static void setFlags(byte[] row, int flags) {
        row[row.length - 1] = (byte) flags;
    }

    static void setFlag(byte[] row, int flag, boolean isSet) {
        int flags = row[row.length - 1];
        setFlags(row, isSet ? flags | flag : flags & ~flag);
    }

    public static long getVersion(byte[] row) {
        return (long) LONG.get(row, row.length - TRAILER_BYTES);
    }

    static void setVersion(byte[] row, long version) {
        LONG.set(row, row.length - TRAILER_BYTES, version);
    }

    public static long getTimeMs(byte[] row, Field field) {
        return field == Field.FIXES ? TruckRecord.getFixTimeMs(row) : readTime(row, getTimeIndex(field));
    }

    static void setTimeMs(byte[] row, Field field, long timeMs) {
        if (field == Field.FIXES) {
            TruckRecord.setFixTimeMs(row, timeMs);
        } else {
            writeTime(row, getTimeIndex(field), timeMs);
        }
    }

    /** Returns the mask of the fields that have a value. */
    public static int getFieldMask(byte[] row) {
        int fieldMask = 0;
        for (Field field : Field.ALL) {
            fieldMask |= getTimeMs(row, field) == NEVER_MS ? 0 : field.bit;
        }
        return fieldMask;
    }

    /** Returns the time of the newest update with all required fields, or {@link #NEVER_MS} if a removal followed. */
    public static long getFullUpdateTimeMs(byte[] row) {
        return readTime(row, FULL_UPDATE_TIME_INDEX);
    }

    static void setFullUpdateTimeMs(byte[] row, long timeMs) {
        writeTime(row, FULL_UPDATE_TIME_INDEX, timeMs);
    }

    public static long getRemovalTimeMs(byte[] row) {
        return readTime(row, REMOVAL_TIME_INDEX);
    }

    static void setRemovalTimeMs(byte[] row, long timeMs) {
        writeTime(row, REMOVAL_TIME_INDEX, timeMs);
    }

    /** Returns the highest time of any field or removal. */
    public static long getNewestTimeMs(byte[] row) {
        long newestMs = getRemovalTimeMs(row);
        for (Field field : Field.ALL) {
            newestMs = Math.max(newestMs, getTimeMs(row, field));
        }
        return newestMs;
    }

    /** Returns the time of each field, then that of the newest full update, and that of the newest removal. */
    static long[] getAllTimesMs(byte[] row) {
        return LongStream.concat(
                        Field.ALL.stream().mapToLong(field -> getTimeMs(row, field)),
                        LongStream.of(getFullUpdateTimeMs(row), getRemovalTimeMs(row)))
                .toArray();
    }

    static void setAllTimesMs(byte[] row, long[] timesMs) {
        Field.ALL.forEach(field -> setTimeMs(row, field, timesMs[field.index]));
        setFullUpdateTimeMs(row, timesMs[Field.ALL.size()]);
        setRemovalTimeMs(row, timesMs[Field.ALL.size() + 1]);
    }

    /** Returns the newest time that a client has given the truck. {@link FutureTimes} lowers no time up to it. */
    static long getVerifiedTimeMs(byte[] row) {
        return readTime(row, VERIFIED_TIME_INDEX);
    }

    static void setVerifiedTimeMs(byte[] row, long timeMs) {
        writeTime(row, VERIFIED_TIME_INDEX, timeMs);
    }

    /**
     * Returns the time up to which an export may be outdated although its times are newer than the row's: the newest that
     * {@link FutureTimes} has lowered, or that of {@link #EVICTION_FENCE_FLAG}.
     */
    static long getBackupFenceMs(byte[] row) {
        return readTime(row, BACKUP_FENCE_INDEX);
    }

    static void setBackupFenceMs(byte[] row, long timeMs) {
        writeTime(row, BACKUP_FENCE_INDEX, timeMs);
    }

    /** Returns which times came from an export or were found wrong, with one bit for each index of {@link #getAllTimesMs}. */
    static int getImportMask(byte[] row) {
        return Byte.toUnsignedInt(row[row.length - 2]);
    }

    static void setImportMask(byte[] row, int importMask) {
        row[row.length - 2] = (byte) importMask;
    }

    /** Returns the partition's age at the arrival of the fixes. */
    static long getPositionAgeMs(byte[] row) {
        return readTime(row, POSITION_AGE_INDEX);
    }

    static void setPositionAgeMs(byte[] row, long ageMs) {
        writeTime(row, POSITION_AGE_INDEX, ageMs);
    }

    /**
     * Converts the ages of an adopted row from its source's age to {@code ageMs}. The time since the last position
     * carries over, and the retention of a tombstone starts again.
     */
    static void convertAges(byte[] row, long sourceAgeMs, long ageMs, int formatVersion) {
        for (int index = STORED_AGE_INDEX; index <= POSITION_AGE_INDEX; index++) {
            if (!isTruck(row) && (index == STORED_AGE_INDEX || formatVersion <= FormatTwo.VERSION)) {
                writeTime(row, index, ageMs);
            } else if (readTime(row, index) != UNKNOWN_AGE_MS) {
                writeTime(row, index, readTime(row, index) - sourceAgeMs + ageMs);
            }
        }
    }

    /** Returns the partition's age at the last applied update. */
    static long getStoredAgeMs(byte[] row) {
        return readTime(row, STORED_AGE_INDEX);
    }

    static void setStoredAgeMs(byte[] row, long ageMs) {
        writeTime(row, STORED_AGE_INDEX, ageMs);
    }

    /** Returns the partition's age when it stored {@code pointer}. */
    public static long getPointerAgeMs(byte[] pointer) {
        return TruckRecord.getCriteria(pointer);
    }

    public static int getOwner(byte[] pointer) {
        return (int) TruckRecord.getFixTimeMs(pointer);
    }

    private static int getTimeIndex(Field field) {
        return field.index < Field.FIXES.index ? field.index : field.index - 1;
    }

    /** Reads the 8 bytes that end with the time, so that the shift extends its sign. */
    private static long readTime(byte[] row, int timeIndex) {
        return (long) LONG.get(row, getTimeOffset(row, timeIndex) - Character.BYTES) >> Character.SIZE;
    }

    private static void writeTime(byte[] row, int timeIndex, long timeMs) {
        int offset = getTimeOffset(row, timeIndex);
        INT.set(row, offset, (int) timeMs);
        CHAR.set(row, offset + Integer.BYTES, (char) (timeMs >> Integer.SIZE));
    }

    private static int getTimeOffset(byte[] row, int timeIndex) {
        return row.length - TRAILER_BYTES + Long.BYTES + timeIndex * TIME_BYTES;
    }
}
