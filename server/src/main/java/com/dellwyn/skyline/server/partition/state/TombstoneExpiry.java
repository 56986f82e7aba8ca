package com.dellwyn.skyline.server.partition.state;

/**
 * Decides which rows of removed and incomplete trucks may be freed.
 *
 * @param ageMs the partition's age
 * @param retentionMs for how long such a row is kept after its last applied update, or 0 to keep it for good
 */
public record TombstoneExpiry(long ageMs, long retentionMs) {
    public boolean isDue(byte[] row) {
        return retentionMs > 0
                && !Rows.isTruck(row)
                && !Rows.isHeld(row)
                && ageMs - Rows.getStoredAgeMs(row) > retentionMs;
    }
}
