package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.google.protobuf.ByteString;

/**
 * The rows of formats 4 to 6, to which earlier ones are converted as they are read. They have the layout of {@link Rows} with
 * two more flags, the backup fence instead of the send time, and the import mask instead of the zero byte.
 */
final class LegacyRows {
    /** The stored age of a truck whose position was written in format 1, which did not record it. */
    static final long UNKNOWN_AGE_MS = -2 * Rows.MAX_TIME_MS;

    /** The backup fence is the newest removal that the directory had evicted at the row's creation. */
    static final int EVICTION_FENCE_FLAG = 32;

    /**
     * {@link WrongTimeMarks} has added wrong times to the import mask, and no export has replaced them yet. {@link
     * Rows#CLOCK_TIME_FLAG} then counts only the times since.
     */
    static final int WRONG_TIMES_MARKED_FLAG = 128;

    /** The bits that follow those of the fields in {@link #getImportMask}. */
    static final int FULL_UPDATE_BIT = 1 << Field.FIXED.size();

    static final int REMOVAL_BIT = FULL_UPDATE_BIT << 1;

    private LegacyRows() {}

    /** Returns the size of the trailer of a truck's row in the format {@code version}. */
    static int getTrailerBytes(int version) {
        return switch (version) {
            case FormatOne.VERSION -> FormatOne.TRAILER_BYTES;
            case FormatTwo.VERSION -> FormatTwo.TRAILER_BYTES;
            case FormatThree.VERSION -> FormatThree.TRAILER_BYTES;
            default -> Rows.TRAILER_BYTES;
        };
    }

    /** Converts a truck's row in the format {@code version} to format 6. */
    static byte[] readRow(ByteString stored, int version) {
        return switch (version) {
            case FormatOne.VERSION -> FormatOne.migrateRow(stored.toByteArray());
            case FormatTwo.VERSION -> FormatTwo.migrateRow(stored.toByteArray());
            case FormatThree.VERSION -> FormatThree.migrateRow(stored.toByteArray());
            default -> stored.toByteArray();
        };
    }

    /**
     * Converts {@code row} to format 7. Only its ages depend on the partition, so the two copies of a truck in handoff stay
     * equal. {@code formatOneAgeMs} stands in for the ages that format 1 did not record.
     */
    static void upgradeRow(byte[] row, long formatOneAgeMs) {
        Rows.setFlag(row, Rows.CLOCK_TIME_FLAG, mayHaveClockTime(row));
        Rows.setFlag(row, EVICTION_FENCE_FLAG | WRONG_TIMES_MARKED_FLAG, false);
        Rows.setSendTimeMs(row, Rows.NEVER_MS);
        setImportMask(row, 0);
        if (Rows.getStoredAgeMs(row) == UNKNOWN_AGE_MS) {
            Rows.setStoredAgeMs(row, formatOneAgeMs);
        }
        if (Rows.getPositionAgeMs(row) == UNKNOWN_AGE_MS) {
            Rows.setPositionAgeMs(row, formatOneAgeMs);
        }
    }

    /** The time since the last position carries over in a handoff, and the retention of a tombstone starts again. */
    static void convertAges(byte[] row, long sourceAgeMs, long ageMs, int version) {
        boolean isTruck = Rows.isTruck(row);
        Rows.setStoredAgeMs(row, isTruck ? shiftAge(Rows.getStoredAgeMs(row), ageMs - sourceAgeMs) : ageMs);
        Rows.setPositionAgeMs(
                row,
                isTruck || version > FormatTwo.VERSION
                        ? shiftAge(Rows.getPositionAgeMs(row), ageMs - sourceAgeMs)
                        : ageMs);
    }

    static boolean mayHaveClockTime(byte[] row) {
        return Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG | WRONG_TIMES_MARKED_FLAG);
    }

    /**
     * Returns the time up to which an export may be outdated although its times are newer than the row's: the newest that was
     * lowered, or that of {@link #EVICTION_FENCE_FLAG}.
     */
    static long getBackupFenceMs(byte[] row) {
        return Rows.getSendTimeMs(row);
    }

    static void setBackupFenceMs(byte[] row, long timeMs) {
        Rows.setSendTimeMs(row, timeMs);
    }

    /** Returns which times came from an export or were found wrong, with one bit for each index of {@link Rows#getAllTimesMs}. */
    static int getImportMask(byte[] row) {
        return Byte.toUnsignedInt(row[row.length - 2]);
    }

    static void setImportMask(byte[] row, int importMask) {
        row[row.length - 2] = (byte) importMask;
    }

    private static long shiftAge(long ageMs, long offsetMs) {
        return ageMs == UNKNOWN_AGE_MS ? ageMs : ageMs + offsetMs;
    }
}
