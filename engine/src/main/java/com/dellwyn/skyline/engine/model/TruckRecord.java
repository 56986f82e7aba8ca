package com.dellwyn.skyline.engine.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The state of a truck in stored units, as one byte array that is never modified once it is shared.
 *
 * <p>Little-endian layout: {@link Criteria} (8 bytes), the time of the fixes (8), the lengths of the id and the
 * equipment and the fix count (1 each), the id, the equipment, then per fix latitude (4), longitude (4) and weight (8).
 * The accessors ignore bytes after the record.
 *
 * <p>A record with {@link TruckLabels} has a negative byte instead of the equipment's length. It counts the units of 5 bytes
 * between the id and the fixes, which hold the equipment's length (1), the equipment and the labels.
 */
public final class TruckRecord {
    public static final int MAX_FIX_COUNT = 32;
    public static final int ID_LENGTH_OFFSET = 16;
    public static final int FIX_COUNT_OFFSET = 18;
    public static final int ID_OFFSET = 19;

    private static final int FIX_TIME_OFFSET = 8;
    private static final int EQUIPMENT_LENGTH_OFFSET = 17;
    static final int FIX_BYTES = 16;

    /** The longest equipment and labels fit in 128 units. */
    private static final int LABEL_UNIT_BYTES = 5;

    static final int MAX_BYTE_COUNT =
            ID_OFFSET + Byte.MAX_VALUE - Byte.MIN_VALUE * LABEL_UNIT_BYTES + MAX_FIX_COUNT * FIX_BYTES;

    private TruckRecord() {}

    /** Allocates a record. The caller must then call {@link #setFix} for each of the {@code fixCount} fixes. */
    public static byte[] allocate(byte[] id, byte[] equipment, long criteria, long fixTimeMs, int fixCount) {
        return allocate(id, equipment, criteria, fixTimeMs, fixCount, 0);
    }

    /** Allocates a record that is followed by {@code trailerBytes} zero bytes. */
    public static byte[] allocate(
            byte[] id, byte[] equipment, long criteria, long fixTimeMs, int fixCount, int trailerBytes) {
        byte[] record = new byte[ID_OFFSET + id.length + equipment.length + fixCount * FIX_BYTES + trailerBytes];
        setCriteria(record, criteria);
        setFixTimeMs(record, fixTimeMs);
        record[ID_LENGTH_OFFSET] = (byte) id.length;
        record[EQUIPMENT_LENGTH_OFFSET] = (byte) equipment.length;
        record[FIX_COUNT_OFFSET] = (byte) fixCount;
        System.arraycopy(id, 0, record, ID_OFFSET, id.length);
        System.arraycopy(equipment, 0, record, ID_OFFSET + id.length, equipment.length);
        return record;
    }

    /** The same with {@code labels}, which are from {@link TruckLabels#encode} or {@link #copyLabels}. */
    public static byte[] allocate(
            byte[] id, byte[] equipment, byte[] labels, long criteria, long fixTimeMs, int fixCount, int trailerBytes) {
        if (labels.length == 0) {
            return allocate(id, equipment, criteria, fixTimeMs, fixCount, trailerBytes);
        }
        int unitCount = Math.ceilDiv(1 + equipment.length + labels.length, LABEL_UNIT_BYTES);
        byte[] names = new byte[unitCount * LABEL_UNIT_BYTES];
        names[0] = (byte) equipment.length;
        System.arraycopy(equipment, 0, names, 1, equipment.length);
        System.arraycopy(labels, 0, names, 1 + equipment.length, labels.length);
        byte[] record = allocate(id, names, criteria, fixTimeMs, fixCount, trailerBytes);
        record[EQUIPMENT_LENGTH_OFFSET] = (byte) -unitCount;
        return record;
    }

    public static void setCriteria(byte[] record, long criteria) {
        Bytes.LONG.set(record, 0, criteria);
    }

    public static void setFixTimeMs(byte[] record, long fixTimeMs) {
        Bytes.LONG.set(record, FIX_TIME_OFFSET, fixTimeMs);
    }

    public static void setFix(byte[] record, int index, int latE7, int lonE7, double weight) {
        int offset = getFixOffset(record, index);
        Bytes.INT.set(record, offset, latE7);
        Bytes.INT.set(record, offset + 4, lonE7);
        Bytes.DOUBLE.set(record, offset + 8, weight);
    }

    public static int getByteCount(byte[] record) {
        return getFixOffset(record, getFixCount(record));
    }

    public static long getCriteria(byte[] record) {
        return (long) Bytes.LONG.get(record, 0);
    }

    /** Returns the {@code observed_at_ms} of the fixes. */
    public static long getFixTimeMs(byte[] record) {
        return (long) Bytes.LONG.get(record, FIX_TIME_OFFSET);
    }

    public static int getIdLength(byte[] record) {
        return record[ID_LENGTH_OFFSET];
    }

    /** Returns the number of bytes up to the end of the id, in the record at {@code offset}. */
    public static int getIdEnd(byte[] bytes, int offset) {
        return ID_OFFSET + bytes[offset + ID_LENGTH_OFFSET];
    }

    public static int getEquipmentOffset(byte[] record) {
        return getIdEnd(record, 0) + (hasLabels(record) ? 1 : 0);
    }

    public static int getEquipmentLength(byte[] record) {
        return record[hasLabels(record) ? getIdEnd(record, 0) : EQUIPMENT_LENGTH_OFFSET];
    }

    public static boolean hasLabels(byte[] record) {
        return record[EQUIPMENT_LENGTH_OFFSET] < 0;
    }

    /** Throws IllegalArgumentException if the labels are malformed. */
    public static TruckLabels getLabels(byte[] record) {
        return hasLabels(record)
                ? TruckLabels.decode(record, getLabelOffset(record), getFixOffset(record, 0))
                : TruckLabels.NONE;
    }

    /** Returns the encoded labels without their padding. It allocates no string. */
    public static byte[] copyLabels(byte[] record) {
        int start = getLabelOffset(record);
        int limit = getFixOffset(record, 0);
        int end = start;
        while (end < limit && (end == start || record[end] != 0)) {
            end += 1 + record[end];
        }
        return Arrays.copyOfRange(record, start, end);
    }

    static int getLabelOffset(byte[] record) {
        return getEquipmentOffset(record) + getEquipmentLength(record);
    }

    public static String getId(byte[] record) {
        return new String(record, ID_OFFSET, getIdLength(record), StandardCharsets.UTF_8);
    }

    public static boolean hasSameId(byte[] left, byte[] right) {
        return Arrays.equals(
                left, ID_OFFSET, ID_OFFSET + getIdLength(left), right, ID_OFFSET, ID_OFFSET + getIdLength(right));
    }

    /** Compares the ids as unsigned bytes of UTF-8. */
    public static int compareIds(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(
                left, ID_OFFSET, ID_OFFSET + getIdLength(left), right, ID_OFFSET, ID_OFFSET + getIdLength(right));
    }

    /** Returns a hash of the id that is the same in every process. */
    public static int hashId(byte[] record) {
        return hashBytes(record, ID_OFFSET, getIdLength(record));
    }

    static int hashBytes(byte[] bytes, int start, int length) {
        long hash = length;
        for (int offset = start; offset < start + length; offset++) {
            hash = HashCommon.mix(hash) + bytes[offset];
        }
        return (int) HashCommon.murmurHash3(hash);
    }

    /** Returns the equipment, or the empty string if the truck has none. */
    public static String getEquipment(byte[] record) {
        return new String(record, getEquipmentOffset(record), getEquipmentLength(record), StandardCharsets.UTF_8);
    }

    public static int getFixCount(byte[] record) {
        return record[FIX_COUNT_OFFSET];
    }

    public static int getLatE7(byte[] record, int index) {
        return (int) Bytes.INT.get(record, getFixOffset(record, index));
    }

    public static int getLonE7(byte[] record, int index) {
        return (int) Bytes.INT.get(record, getFixOffset(record, index) + 4);
    }

    /** Returns the weight as it was given, not normalized. */
    public static double getWeight(byte[] record, int index) {
        return (double) Bytes.DOUBLE.get(record, getFixOffset(record, index) + 8);
    }

    /** Returns the offset of the fix with {@code index}. The fixes are contiguous and end the record. */
    public static int getFixOffset(byte[] record, int index) {
        int length = record[EQUIPMENT_LENGTH_OFFSET];
        return ID_OFFSET + record[ID_LENGTH_OFFSET] + Math.max(length, -LABEL_UNIT_BYTES * length) + index * FIX_BYTES;
    }
}
