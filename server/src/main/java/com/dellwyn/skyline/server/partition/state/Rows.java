package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The rows of a partition, as arrays that are never modified once they are shared. Each starts with a
 * {@link TruckRecord}, so observers use a row as a record.
 *
 * <ul>
 *   <li>A truck, or an absent one, which is removed or incomplete: the record, its {@link RowExtensions} if it has any, then a little-endian trailer. That has
 *       the version (8 bytes), the time of each of {@link Field#FIXED} but the fixes (6 each), the time of the newest full update
 *       (6) and of the newest removal (6), the stored age (6), the position's age (6), the verified time (6), the
 *       send time (6), a zero byte and the flags (1). A field without a value has the time {@link #NEVER_MS}, and is zero or empty.
 *   <li>A pointer: only a record without fixes. The criteria hold the age, and the time of the fixes holds the owner.
 * </ul>
 */
public final class Rows {
    public static final int FIX_BYTES = 16;

    /** Older than every update. */
    public static final long NEVER_MS = -1;

    /** The bound on the magnitude of a time or an age in the trailer. */
    public static final long MAX_TIME_MS = 1L << 46;

    public static final int ABSENT_FLAG = 1;
    public static final int UNAVAILABLE_FLAG = 2;
    public static final int EXPIRED_FLAG = 4;

    /** Only in the result of {@link #getFlags}. A row stores it in its extension. */
    public static final int HELD_FLAG = 8;

    /**
     * The equipment is empty and from an earlier format. No update may have set it, because format 1 stored a removal's
     * time there. {@link #getFlags} omits this flag and the following ones.
     */
    public static final int MIGRATED_EMPTY_EQUIPMENT_FLAG = 8;

    /** An earlier format has expired the removal's tombstone. It still supersedes older values, but partial updates end it. */
    public static final int REMOVAL_EXPIRED_FLAG = 16;

    /** Since format 8: a carrier has sent a time that may still be in the future. See {@link CarrierTimes}. */
    static final int CARRIER_TIME_FLAG = 32;

    /** Some time of the row was read from a server's clock. */
    public static final int CLOCK_TIME_FLAG = 64;

    public static final int MAX_EQUIPMENT_BYTES = 32;
    public static final int TRAILER_BYTES = 76;
    public static final byte[] NO_EQUIPMENT = {};

    static final int TIME_BYTES = 6;

    private static final byte[] NO_LABELS = {};
    private static final int FULL_UPDATE_TIME_INDEX = 5;
    private static final int REMOVAL_TIME_INDEX = 6;
    private static final int STORED_AGE_INDEX = 7;
    private static final int POSITION_AGE_INDEX = 8;
    private static final int VERIFIED_TIME_INDEX = 9;
    private static final int SEND_TIME_INDEX = 10;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private Rows() {}

    /** Returns the row of a truck that has had no update. */
    public static byte[] createEmptyRow(ByteString id, long version) {
        byte[] row = TruckRecord.allocate(
                id.toByteArray(), NO_EQUIPMENT, Criteria.pack(0, 0, 0), NEVER_MS, 0, TRAILER_BYTES);
        // Every byte of NEVER_MS is -1.
        Arrays.fill(row, row.length - TRAILER_BYTES, row.length, (byte) NEVER_MS);
        setVersion(row, version);
        row[row.length - 2] = 0;
        setFlags(row, ABSENT_FLAG);
        return row;
    }

    /** Allocates a row with the id, the labels, the times, the extension and the trailer of {@code previous}. The caller must then set the fixes. */
    public static byte[] allocateSuccessor(byte[] previous, byte[] equipment, long criteria, int fixCount) {
        return allocateSuccessor(previous, equipment, copyLabels(previous), criteria, fixCount);
    }

    static byte[] allocateSuccessor(byte[] previous, byte[] equipment, byte[] labels, long criteria, int fixCount) {
        byte[] id = Arrays.copyOfRange(previous, TruckRecord.ID_OFFSET, TruckRecord.getIdEnd(previous, 0));
        int tailBytes = previous.length - TruckRecord.getByteCount(previous);
        byte[] row = TruckRecord.allocate(
                id, equipment, labels, criteria, TruckRecord.getFixTimeMs(previous), fixCount, tailBytes);
        System.arraycopy(previous, previous.length - tailBytes, row, row.length - tailBytes, tailBytes);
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

    public static byte[] getEquipment(byte[] row) {
        int offset = TruckRecord.getEquipmentOffset(row);
        return Arrays.copyOfRange(row, offset, offset + TruckRecord.getEquipmentLength(row));
    }

    static byte[] copyLabels(byte[] row) {
        return TruckRecord.hasLabels(row) ? TruckRecord.copyLabels(row) : NO_LABELS;
    }

    /** Returns whether the row of {@code length} bytes at {@code offset} of {@code bytes} is a truck. */
    static boolean isTruck(byte[] bytes, int offset, int length) {
        return bytes[offset + TruckRecord.FIX_COUNT_OFFSET] > 0 && (bytes[offset + length - 1] & ABSENT_FLAG) == 0;
    }

    /** Returns whether {@code row} is a truck that exists, and not an absent one or a pointer. */
    public static boolean isTruck(byte[] row) {
        return isTruck(row, 0, row.length);
    }

    /** Returns whether {@code row} is a truck that is available, not expired and not held. Only those count in answers. */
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
        return (row[row.length - 1] & (ABSENT_FLAG | UNAVAILABLE_FLAG | EXPIRED_FLAG)) | (isHeld(row) ? HELD_FLAG : 0);
    }

    public static boolean isHeld(byte[] row) {
        return RowExtensions.hasFlag(row, HELD_FLAG);
    }

    public static boolean hasFlag(byte[] row, int flag) {
        return (row[row.length - 1] & flag) != 0;
    }

    public static void setFlags(byte[] row, int flags) {
        row[row.length - 1] = (byte) flags;
    }

    public static void setFlag(byte[] row, int flag, boolean isSet) {
        int flags = row[row.length - 1];
        setFlags(row, isSet ? flags | flag : flags & ~flag);
    }

    public static long getVersion(byte[] row) {
        return (long) LONG.get(row, row.length - TRAILER_BYTES);
    }

    public static void setVersion(byte[] row, long version) {
        LONG.set(row, row.length - TRAILER_BYTES, version);
    }

    public static long getTimeMs(byte[] row, Field field) {
        if (field.isIn(Field.LABEL_MASK)) {
            return RowExtensions.hasLabelTimes(row)
                    ? readTimeAt(row, RowExtensions.getTimeOffset(row, field))
                    : NEVER_MS;
        }
        return field == Field.FIXES ? TruckRecord.getFixTimeMs(row) : readTime(row, getTimeIndex(field));
    }

    /** For a label, {@code row} must have the space from {@link RowExtensions#reserveLabelTimes}. */
    public static void setTimeMs(byte[] row, Field field, long timeMs) {
        if (field == Field.FIXES) {
            TruckRecord.setFixTimeMs(row, timeMs);
        } else if (field.isIn(Field.LABEL_MASK)) {
            writeTimeAt(row, RowExtensions.getTimeOffset(row, field), timeMs);
        } else {
            writeTime(row, getTimeIndex(field), timeMs);
        }
    }

    /** Returns the mask of the fields that have a value. */
    public static int getFieldMask(byte[] row) {
        int fieldMask = 0;
        for (Field field : listStoredFields(row)) {
            fieldMask |= getTimeMs(row, field) == NEVER_MS ? 0 : field.bit;
        }
        return fieldMask;
    }

    /** Returns the time of the newest update with all required fields, or {@link #NEVER_MS} if a removal followed. */
    public static long getFullUpdateTimeMs(byte[] row) {
        return readTime(row, FULL_UPDATE_TIME_INDEX);
    }

    public static void setFullUpdateTimeMs(byte[] row, long timeMs) {
        writeTime(row, FULL_UPDATE_TIME_INDEX, timeMs);
    }

    public static long getRemovalTimeMs(byte[] row) {
        return readTime(row, REMOVAL_TIME_INDEX);
    }

    public static void setRemovalTimeMs(byte[] row, long timeMs) {
        writeTime(row, REMOVAL_TIME_INDEX, timeMs);
    }

    /** Returns the highest time of any field or removal. */
    public static long getNewestTimeMs(byte[] row) {
        long newestMs = getRemovalTimeMs(row);
        for (Field field : listStoredFields(row)) {
            newestMs = Math.max(newestMs, getTimeMs(row, field));
        }
        return newestMs;
    }

    /** Returns the times of {@link Field#FIXED}, of the newest full update, of the newest removal, and then of any labels. */
    public static long[] getAllTimesMs(byte[] row) {
        return arrangeTimes(
                listStoredFields(row), field -> getTimeMs(row, field), getFullUpdateTimeMs(row), getRemovalTimeMs(row));
    }

    public static void setAllTimesMs(byte[] row, long[] timesMs) {
        listStoredFields(row).forEach(field -> setTimeMs(row, field, timesMs[getArrangedIndex(field)]));
        setFullUpdateTimeMs(row, timesMs[Field.FIXED.size()]);
        setRemovalTimeMs(row, timesMs[Field.FIXED.size() + 1]);
    }

    /** Returns the times in the order of {@link #getAllTimesMs}. {@code fields} is {@link Field#FIXED} or {@link Field#ALL}. */
    static long[] arrangeTimes(
            List<Field> fields, ToLongFunction<Field> fieldTimeMs, long fullUpdateMs, long removalMs) {
        long[] timesMs = new long[fields.size() + 2];
        fields.forEach(field -> timesMs[getArrangedIndex(field)] = fieldTimeMs.applyAsLong(field));
        timesMs[Field.FIXED.size()] = fullUpdateMs;
        timesMs[Field.FIXED.size() + 1] = removalMs;
        return timesMs;
    }

    static int getArrangedIndex(Field field) {
        return field.isIn(Field.LABEL_MASK) ? field.index + 2 : field.index;
    }

    private static List<Field> listStoredFields(byte[] row) {
        return RowExtensions.hasLabelTimes(row) ? Field.ALL : Field.FIXED;
    }

    /** Returns the newest time that a client has given the truck. {@link FutureTimes} lowers no time up to it. */
    public static long getVerifiedTimeMs(byte[] row) {
        return readTime(row, VERIFIED_TIME_INDEX);
    }

    public static void setVerifiedTimeMs(byte[] row, long timeMs) {
        writeTime(row, VERIFIED_TIME_INDEX, timeMs);
    }

    /** Returns the highest {@code first_sent_at_ms} of the truck's numbered updates, or {@link #NEVER_MS}. */
    public static long getSendTimeMs(byte[] row) {
        return readTime(row, SEND_TIME_INDEX);
    }

    public static void setSendTimeMs(byte[] row, long timeMs) {
        writeTime(row, SEND_TIME_INDEX, timeMs);
    }

    /** Returns the partition's age when the fixes were observed, or at their arrival if that is unknown. */
    public static long getPositionAgeMs(byte[] row) {
        return readTime(row, POSITION_AGE_INDEX);
    }

    public static void setPositionAgeMs(byte[] row, long ageMs) {
        writeTime(row, POSITION_AGE_INDEX, ageMs);
    }

    /** Returns the partition's age at the last applied update. */
    public static long getStoredAgeMs(byte[] row) {
        return readTime(row, STORED_AGE_INDEX);
    }

    public static void setStoredAgeMs(byte[] row, long ageMs) {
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

    private static long readTime(byte[] row, int timeIndex) {
        return readTimeAt(row, getTimeOffset(row, timeIndex));
    }

    /** Reads the 8 bytes that end with the time, so that the shift extends its sign. */
    private static long readTimeAt(byte[] row, int offset) {
        return (long) LONG.get(row, offset - Character.BYTES) >> Character.SIZE;
    }

    private static void writeTime(byte[] row, int timeIndex, long timeMs) {
        writeTimeAt(row, getTimeOffset(row, timeIndex), timeMs);
    }

    private static void writeTimeAt(byte[] row, int offset, long timeMs) {
        INT.set(row, offset, (int) timeMs);
        CHAR.set(row, offset + Integer.BYTES, (char) (timeMs >> Integer.SIZE));
    }

    private static int getTimeOffset(byte[] row, int timeIndex) {
        return row.length - TRAILER_BYTES + Long.BYTES + timeIndex * TIME_BYTES;
    }
}
