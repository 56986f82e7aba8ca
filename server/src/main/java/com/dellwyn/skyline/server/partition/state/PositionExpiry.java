package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.runtime.VersionRange;

/**
 * Decides which trucks have had no position for too long.
 *
 * @param ageMs the partition's age
 * @param ttlMs the position TTL, or 0 if no position expires
 * @param formatVersion that of the last entry
 */
public record PositionExpiry(long ageMs, long ttlMs, int formatVersion) {
    /** In format 7, a lower {@code observed_at_ms} says nothing of a position's age. */
    private static final long FORMAT_7_MIN_TIME_MS = 1_000_000_000_000L;

    /** Returns whether {@code row} is a truck that is past the TTL and not yet marked. */
    public boolean isDue(byte[] row) {
        return Rows.isTruck(row) && !Rows.hasFlag(row, Rows.EXPIRED_FLAG) && isPastTtl(row);
    }

    /** Counts the time since the new fixes of {@code row} were observed, and marks them if that reaches the TTL. */
    void recordArrival(byte[] row, long nowMs) {
        long observedAtMs = Rows.getTimeMs(row, Field.FIXES);
        if ((formatVersion >= VersionRange.VERSION_8 || observedAtMs >= FORMAT_7_MIN_TIME_MS) && observedAtMs < nowMs) {
            Rows.setPositionAgeMs(row, ageMs - (nowMs - observedAtMs));
            if (isPastTtl(row)) {
                Rows.setFlag(row, Rows.EXPIRED_FLAG, true);
            }
        }
    }

    public static byte[] markExpired(byte[] row) {
        byte[] expiredRow = row.clone();
        Rows.setFlag(expiredRow, Rows.EXPIRED_FLAG, true);
        Rows.setVersion(expiredRow, Rows.getVersion(row) + 1);
        return expiredRow;
    }

    private boolean isPastTtl(byte[] row) {
        return ttlMs > 0 && ageMs - Rows.getPositionAgeMs(row) >= ttlMs;
    }
}
