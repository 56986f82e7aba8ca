package com.dellwyn.skyline.server.partition.state;

import java.util.Arrays;

/** Reads the rows of format 3. Its updates replay with {@link UpdateRules#correctAndMerge}. */
final class FormatThree {
    static final int VERSION = 3;

    /** The current trailer up to the verified time, and then the flags. */
    static final int TRAILER_BYTES = 69;

    private FormatThree() {}

    static byte[] migrateRow(byte[] stored) {
        byte[] row = Arrays.copyOf(stored, stored.length - TRAILER_BYTES + Rows.TRAILER_BYTES);
        Rows.setFlags(row, stored[stored.length - 1]);
        Rows.setBackupFenceMs(row, Rows.NEVER_MS);
        return row;
    }
}
