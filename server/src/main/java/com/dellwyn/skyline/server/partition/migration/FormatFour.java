package com.dellwyn.skyline.server.partition.migration;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.common.primitives.Longs;

/** Replays the updates of format 4, which merged the lines of an export into a running cluster by their times. */
final class FormatFour {
    static final int VERSION = 4;

    private FormatFour() {}

    /** Returns the row after {@code update}, which is {@code row} itself if nothing changes. */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        if (update.hasTimes()) {
            return importUpdate(row, update, nowMs, ageMs);
        }
        if (update.hasTimeMs()) {
            byte[] corrected = BackupFences.correctAndFence(row, update.getTimeMs(), nowMs, ageMs);
            return updateImportMask(corrected, FormatThree.applyUpdate(corrected, update, nowMs, ageMs), false);
        }
        byte[] next = UpdateRules.mergeUpdate(row, update, nowMs, ageMs);
        if (nowMs > Rows.getNewestTimeMs(row)) {
            Rows.setFlag(next, Rows.CLOCK_TIME_FLAG, true);
        }
        return updateImportMask(row, next, false);
    }

    private static byte[] importUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] prunedRow = BackupFences.fencesEarlierImports(update, row) ? dropImports(row, update) : row;
        byte[] fenced = BackupFences.fenceBackup(prunedRow, update, nowMs);
        byte[] next =
                FormatThree.applyUpdate(fenced, BackupFences.demoteOutdatedBackup(update, prunedRow), nowMs, ageMs);
        if (prunedRow != row) {
            Rows.setStoredAgeMs(next, ageMs);
            Rows.setVersion(next, Rows.getVersion(row) + 1);
        }
        return updateImportMask(fenced, next, true);
    }

    /** Returns {@code row} without the imported values and times that the exported {@code update} replaces or removes. */
    private static byte[] dropImports(byte[] row, FieldUpdate update) {
        int droppedMask = LegacyRows.getImportMask(row);
        if (UpdateRules.getRemovalTimeMs(update, update.getTimeMs()) == NEVER_MS) {
            droppedMask &= UpdateRules.getFieldMask(update)
                    | (UpdateRules.isComplete(update) ? LegacyRows.FULL_UPDATE_BIT : 0);
        }
        if ((droppedMask & LegacyRows.FULL_UPDATE_BIT) == 0 && Rows.getFullUpdateTimeMs(row) != NEVER_MS) {
            // No required field may be missing, or older than the full update that stays.
            droppedMask &= ~Field.REQUIRED_MASK;
        }
        if (droppedMask == 0) {
            return row;
        }
        byte[] prunedRow =
                UpdateRules.mergeFields(row, update, NEVER_MS, 0, droppedMask & (LegacyRows.FULL_UPDATE_BIT - 1));
        if ((droppedMask & LegacyRows.FULL_UPDATE_BIT) != 0) {
            Rows.setFullUpdateTimeMs(prunedRow, NEVER_MS);
        }
        if ((droppedMask & LegacyRows.REMOVAL_BIT) != 0) {
            Rows.setRemovalTimeMs(prunedRow, NEVER_MS);
            Rows.setFlag(prunedRow, Rows.REMOVAL_EXPIRED_FLAG, false);
        }
        LegacyRows.setImportMask(prunedRow, LegacyRows.getImportMask(row) & ~droppedMask);
        Rows.setFlag(prunedRow, Rows.ABSENT_FLAG, !UpdateRules.isExistent(prunedRow));
        return prunedRow;
    }

    /** Records the origin of the times in which {@code next} differs from {@code row}, and returns {@code next}. */
    private static byte[] updateImportMask(byte[] row, byte[] next, boolean isImport) {
        int importMask = LegacyRows.getImportMask(row);
        if (next == row || (importMask == 0 && !isImport)) {
            return next;
        }
        long[] previousMs = Rows.getAllTimesMs(row);
        long[] nextMs = Rows.getAllTimesMs(next);
        for (int index = 0; index < nextMs.length; index++) {
            if (nextMs[index] != previousMs[index]) {
                importMask =
                        isImport && nextMs[index] != NEVER_MS ? importMask | 1 << index : importMask & ~(1 << index);
            }
        }
        LegacyRows.setImportMask(next, importMask);
        return next;
    }

    /** Returns whether {@code update} is of an export that may precede an evicted removal of the truck in {@code row}. */
    static boolean precedesEvictionFence(byte[] row, FieldUpdate update) {
        return update.hasTimes()
                && Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG)
                && Longs.max(UpdateRules.getAllTimesMs(update)) <= LegacyRows.getBackupFenceMs(row);
    }
}
