package com.dellwyn.skyline.server.partition.migration;

import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_ERROR_MS;

import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.FutureTimes;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.common.primitives.Longs;
import java.util.stream.IntStream;

/**
 * Lets a backup from after the correction of a clock replace the values that a row has from before it. Their real times are
 * unknown, also after {@link FutureTimes} has lowered them. So a row marks them in its import mask when it first finds them
 * wrong, before a live update adds a time of its own. See journal/bugs/newer-backup-loses-to-older.md.
 */
final class WrongTimeMarks {
    /** Each update without a time adds 1 ms to a wrong time, so the fences that two copies of a row get from one clock differ. */
    private static final long FENCE_TOLERANCE_MS = 2_000;

    private WrongTimeMarks() {}

    /** Returns the row after {@code update} in formats 5 and 6, which is {@code row} itself if nothing changes. */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] markedRow = markWrongTimes(row, nowMs, ageMs);
        if (!update.hasTimes()) {
            return separateFences(markedRow, FormatFour.applyUpdate(markedRow, update, nowMs, ageMs));
        }
        if ((LegacyRows.getImportMask(markedRow) & ~LegacyRows.getImportMask(row)) == 0) {
            // All of the wrong times are imported, and no live update has followed them.
            markedRow = row;
        }
        // The times of live updates must be correct before they are compared with those of an export.
        return importUpdate(
                hasUnmarkedWrongTime(markedRow, nowMs, ageMs)
                        ? separateFences(markedRow, BackupFences.correctAndFence(markedRow, nowMs + 1, nowMs, ageMs))
                        : markedRow,
                update,
                nowMs,
                ageMs);
    }

    /** Returns {@code corrected}, whose fence is then that of {@code row} or further from it than the tolerance. */
    private static byte[] separateFences(byte[] row, byte[] corrected) {
        long previousMs = LegacyRows.getBackupFenceMs(row);
        long fenceMs = LegacyRows.getBackupFenceMs(corrected);
        if (fenceMs != previousMs && fenceMs <= previousMs + FENCE_TOLERANCE_MS) {
            LegacyRows.setBackupFenceMs(corrected, Math.min(previousMs + FENCE_TOLERANCE_MS + 1, Rows.MAX_TIME_MS));
        }
        return corrected;
    }

    private static byte[] importUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        long fenceMs = LegacyRows.getBackupFenceMs(row);
        long loweredMs = update.getTimes().getLoweredMs();
        if (!Rows.hasFlag(row, LegacyRows.WRONG_TIMES_MARKED_FLAG)
                || loweredMs == 0
                || loweredMs < Math.max(fenceMs - FENCE_TOLERANCE_MS, findNewestMarkedMs(row))) {
            return FormatFour.applyUpdate(row, boundOutdatedBackup(update, row), nowMs, ageMs);
        }
        byte[] prepared = row.clone();
        Rows.setFlag(prepared, LegacyRows.WRONG_TIMES_MARKED_FLAG, false);
        Rows.setFlag(prepared, Rows.CLOCK_TIME_FLAG, true);
        if (loweredMs <= fenceMs) {
            // The row's own correction has set its fence. Lowering that below the export's fence lets the export
            // replace the marked values.
            LegacyRows.setBackupFenceMs(prepared, hasMarkedTimes(update, row) ? loweredMs : loweredMs - 1);
        }
        long[] timesMs = UpdateRules.getAllTimesMs(update);
        if (Rows.getFullUpdateTimeMs(row) <= Math.max(timesMs[Field.FIXED.size()], timesMs[Field.FIXED.size() + 1])) {
            // The export replaces this full update in any case. While it stays, so do the required fields.
            LegacyRows.setImportMask(prepared, LegacyRows.getImportMask(row) | LegacyRows.FULL_UPDATE_BIT);
        }
        byte[] next = FormatFour.applyUpdate(prepared, update, nowMs, ageMs);
        return next == prepared ? row : next;
    }

    private static boolean hasUnmarkedWrongTime(byte[] row, long nowMs, long ageMs) {
        return Rows.hasFlag(row, LegacyRows.WRONG_TIMES_MARKED_FLAG)
                && (findTimesAbove(row, computeCorrectBoundMs(row, nowMs, ageMs)) & ~LegacyRows.getImportMask(row))
                        != 0;
    }

    /** Returns a mask in the layout of the import mask. */
    private static int findTimesAbove(byte[] row, long cutoffMs) {
        long[] timesMs = Rows.getAllTimesMs(row);
        return IntStream.range(0, timesMs.length)
                .filter(index -> timesMs[index] > cutoffMs)
                .map(index -> 1 << index)
                .sum();
    }

    /** An export from before the row's correction may have times slightly above the fence. */
    private static FieldUpdate boundOutdatedBackup(FieldUpdate update, byte[] row) {
        long excessMs = Longs.max(UpdateRules.getAllTimesMs(update)) - LegacyRows.getBackupFenceMs(row);
        boolean hasFence = LegacyRows.getBackupFenceMs(row) > 0 && !Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG);
        return hasFence && excessMs > 0 && excessMs <= FENCE_TOLERANCE_MS
                ? update.toBuilder()
                        .setTimes(update.getTimes().toBuilder().setUpperBoundMs(0))
                        .build()
                : update;
    }

    private static byte[] markWrongTimes(byte[] row, long nowMs, long ageMs) {
        // Until the clock assigns a time again, each unmarked wrong time comes from a live update, which got the newest
        // time plus 1 ms.
        boolean isMarked =
                Rows.hasFlag(row, LegacyRows.WRONG_TIMES_MARKED_FLAG) && !Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG);
        if (isMarked || !hasWrongTime(row, nowMs, ageMs)) {
            return row;
        }
        long fenceMs =
                Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG) ? Rows.NEVER_MS : LegacyRows.getBackupFenceMs(row);
        int wrongMask = findTimesAbove(row, Math.max(computeCorrectBoundMs(row, nowMs, ageMs), fenceMs));
        if (wrongMask == 0) {
            return row;
        }
        byte[] markedRow = row.clone();
        // What was imported under the present fence is correct, and no export with that fence may replace it.
        LegacyRows.setImportMask(markedRow, wrongMask | (fenceMs == Rows.NEVER_MS ? LegacyRows.getImportMask(row) : 0));
        Rows.setFlag(markedRow, LegacyRows.WRONG_TIMES_MARKED_FLAG, true);
        Rows.setFlag(markedRow, Rows.CLOCK_TIME_FLAG, false);
        return markedRow;
    }

    /** Returns whether {@code update} has the marked times of {@code row}, as the row's own export has. */
    private static boolean hasMarkedTimes(FieldUpdate update, byte[] row) {
        long[] timesMs = Rows.getAllTimesMs(row);
        long[] updateTimesMs = UpdateRules.getAllTimesMs(update);
        return streamMarkedIndices(row).allMatch(index -> timesMs[index] == updateTimesMs[index]);
    }

    private static long findNewestMarkedMs(byte[] row) {
        long[] timesMs = Rows.getAllTimesMs(row);
        return streamMarkedIndices(row).mapToLong(index -> timesMs[index]).max().orElse(Rows.NEVER_MS);
    }

    private static IntStream streamMarkedIndices(byte[] row) {
        return IntStream.range(0, Byte.SIZE).filter(index -> (LegacyRows.getImportMask(row) & 1 << index) != 0);
    }

    /** Returns whether {@link BackupFences#correctAndFence} may find a time of {@code row} wrong, or might have until the clock passed it. */
    private static boolean hasWrongTime(byte[] row, long nowMs, long ageMs) {
        long newestMs = Rows.getNewestTimeMs(row);
        return FutureTimes.isWrong(newestMs, row, nowMs)
                || (LegacyRows.mayHaveClockTime(row) && newestMs > computeCorrectBoundMs(row, nowMs, ageMs));
    }

    /** Returns the newest time that a client or a correct clock can have given {@code row}. */
    private static long computeCorrectBoundMs(byte[] row, long nowMs, long ageMs) {
        return Math.max(FutureTimes.computeLastUpdateMs(row, nowMs, ageMs), Rows.getVerifiedTimeMs(row))
                + MAX_CLOCK_ERROR_MS;
    }
}
