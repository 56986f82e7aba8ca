package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.server.partition.state.FutureTimes;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import java.util.Arrays;

/** Reads the rows and replays the updates of format 3. */
final class FormatThree {
    static final int VERSION = 3;

    /** The trailer of format 4 up to the verified time, and then the flags. */
    static final int TRAILER_BYTES = 69;

    private FormatThree() {}

    static byte[] migrateRow(byte[] stored) {
        byte[] row = Arrays.copyOf(stored, stored.length - TRAILER_BYTES + Rows.TRAILER_BYTES);
        Rows.setFlags(row, stored[stored.length - 1]);
        LegacyRows.setBackupFenceMs(row, Rows.NEVER_MS);
        return row;
    }

    /** Format 3 corrects only times that are over 5 minutes ahead. */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] next;
        if (update.hasTimes()) {
            next = UpdateRules.mergeUpdate(row, BackupFences.correctBackup(update, row, nowMs), nowMs, ageMs);
        } else if (update.hasTimeMs()) {
            next = UpdateRules.mergeUpdate(
                    FutureTimes.correctRow(row, update.getTimeMs(), nowMs, ageMs), update, nowMs, ageMs);
        } else {
            return UpdateRules.mergeUpdate(row, update, nowMs, ageMs);
        }
        if (next != row) {
            Rows.setVerifiedTimeMs(
                    next, Math.max(Rows.getVerifiedTimeMs(row), FutureTimes.findVerifiedTimeMs(update, nowMs)));
        }
        return next;
    }
}
