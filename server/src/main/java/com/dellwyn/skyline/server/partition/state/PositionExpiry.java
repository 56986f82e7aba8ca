package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;

/**
 * Decides which trucks have had no position update for too long.
 *
 * @param ageMs the partition's age
 * @param upgradeAgeMs its age at its last entry of format 1, which stands in for the unknown ages of that format
 */
public record PositionExpiry(long ageMs, long upgradeAgeMs, long ttlMs) {
    /** Returns whether {@code row} is a truck that is past the TTL and not yet marked. */
    public boolean isDue(byte[] row) {
        long storedAgeMs = Rows.getPositionAgeMs(row);
        return Rows.isTruck(row)
                && (Rows.getFlags(row) & Rows.EXPIRED_FLAG) == 0
                && ageMs - (storedAgeMs == Rows.UNKNOWN_AGE_MS ? upgradeAgeMs : storedAgeMs) >= ttlMs;
    }

    /** Returns {@code row}, marked if {@code update} has its position as expired. An expiry changes no time, so they tie. */
    static byte[] importExpiry(byte[] row, FieldUpdate update) {
        if (!update.getExpired() || update.getFixes().isEmpty() || Rows.hasFlag(row, Rows.EXPIRED_FLAG)) {
            return row;
        }
        ByteString fixes = ByteString.copyFrom(
                row, TruckRecord.getFixOffset(row, 0), TruckRecord.getFixCount(row) * Rows.FIX_BYTES);
        boolean isSamePosition = update.getFixes().equals(fixes)
                && UpdateRules.getAllTimesMs(update)[Field.FIXES.index] == Rows.getTimeMs(row, Field.FIXES);
        return isSamePosition ? markExpired(row) : row;
    }

    static byte[] markExpired(byte[] row) {
        byte[] marked = row.clone();
        Rows.setFlag(marked, Rows.EXPIRED_FLAG, true);
        Rows.setVersion(marked, Rows.getVersion(row) + 1);
        return marked;
    }
}
