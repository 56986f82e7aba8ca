package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.common.primitives.Longs;
import java.util.stream.IntStream;

/**
 * Lets a backup from after the correction of a clock replace the values that a row has from before it. Their real times are
 * unknown, also after {@link FutureTimes} has lowered them. So a row marks them in its import mask when it first finds them
 * wrong, before a live update adds a time of its own. See journal/newer-backup-loses-to-older.md.
 */
final class WrongTimeMarks {
    /** Each update without a time adds 1 ms to a wrong time, so the fences that two copies of a row get from one clock differ. */
    private static final long FENCE_TOLERANCE_MS = 2_000;

    private WrongTimeMarks() {}

    /** Returns the row after {@code update} under the current rules, which is {@code row} itself if nothing changes. */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] marked = markWrongTimes(row, nowMs, ageMs);
        if (!update.hasTimes()) {
            return separateFences(marked, UpdateRules.applyUpdate(marked, update, nowMs, ageMs));
        }
        if ((Rows.getImportMask(marked) & ~Rows.getImportMask(row)) == 0) {
            // All of the wrong times are imported, and no live update has followed them.
            marked = row;
        }
        // The times of live updates must be correct before they are compared with those of an export.
        return importUpdate(
                hasUnmarkedWrongTime(marked, nowMs, ageMs)
                        ? separateFences(marked, FutureTimes.correctAndFence(marked, nowMs + 1, nowMs, ageMs))
                        : marked,
                update,
                nowMs,
                ageMs);
    }

    /** Returns {@code corrected}, whose fence is then that of {@code row} or further from it than the tolerance. */
    private static byte[] separateFences(byte[] row, byte[] corrected) {
        long previousMs = Rows.getBackupFenceMs(row);
        long fenceMs = Rows.getBackupFenceMs(corrected);
        if (fenceMs != previousMs && fenceMs <= previousMs + FENCE_TOLERANCE_MS) {
            Rows.setBackupFenceMs(corrected, Math.min(previousMs + FENCE_TOLERANCE_MS + 1, Rows.MAX_TIME_MS));
        }
        return corrected;
    }

    private static byte[] importUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        long fenceMs = Rows.getBackupFenceMs(row);
        long loweredMs = update.getTimes().getLoweredMs();
        if (!Rows.hasFlag(row, Rows.WRONG_TIMES_MARKED_FLAG)
                || loweredMs == 0
                || loweredMs < Math.max(fenceMs - FENCE_TOLERANCE_MS, findNewestMarkedMs(row))) {
            return UpdateRules.applyUpdate(row, boundOutdatedBackup(update, row), nowMs, ageMs);
        }
        byte[] prepared = row.clone();
        Rows.setFlag(prepared, Rows.WRONG_TIMES_MARKED_FLAG, false);
        Rows.setFlag(prepared, Rows.CLOCK_TIME_FLAG, true);
        if (loweredMs <= fenceMs) {
            // The row's own correction has set its fence. Below the export's, the marked values give way.
            Rows.setBackupFenceMs(prepared, hasMarkedTimes(update, row) ? loweredMs : loweredMs - 1);
        }
        long[] timesMs = UpdateRules.getAllTimesMs(update);
        if (Rows.getFullUpdateTimeMs(row) <= Math.max(timesMs[Field.ALL.size()], timesMs[Field.ALL.size() + 1])) {
            // The export replaces this full update in any case. While it stays, so do the required fields.
            Rows.setImportMask(prepared, Rows.getImportMask(row) | UpdateRules.FULL_UPDATE_BIT);
        }
        byte[] next = UpdateRules.applyUpdate(prepared, update, nowMs, ageMs);
        return next == prepared ? row : next;
    }

    private static boolean hasUnmarkedWrongTime(byte[] row, long nowMs, long ageMs) {
        return Rows.hasFlag(row, Rows.WRONG_TIMES_MARKED_FLAG)
                && (findTimesAbove(row, FutureTimes.computeCorrectBoundMs(row, nowMs, ageMs))
                                & ~Rows.getImportMask(row))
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
        long excessMs = Longs.max(UpdateRules.getAllTimesMs(update)) - Rows.getBackupFenceMs(row);
        boolean hasFence = Rows.getBackupFenceMs(row) > 0 && !Rows.hasFlag(row, Rows.EVICTION_FENCE_FLAG);
        return hasFence && excessMs > 0 && excessMs <= FENCE_TOLERANCE_MS
                ? update.toBuilder()
                        .setTimes(update.getTimes().toBuilder().setUpperBoundMs(0))
                        .build()
                : update;
    }

    private static byte[] markWrongTimes(byte[] row, long nowMs, long ageMs) {
        // Until the clock assigns a time again, every unmarked wrong time is that of a live update: the newest plus 1
        // ms.
        boolean isMarked = Rows.hasFlag(row, Rows.WRONG_TIMES_MARKED_FLAG) && !Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG);
        if (isMarked || !FutureTimes.hasWrongTime(row, nowMs, ageMs)) {
            return row;
        }
        long fenceMs = Rows.hasFlag(row, Rows.EVICTION_FENCE_FLAG) ? Rows.NEVER_MS : Rows.getBackupFenceMs(row);
        int wrongMask = findTimesAbove(row, Math.max(FutureTimes.computeCorrectBoundMs(row, nowMs, ageMs), fenceMs));
        if (wrongMask == 0) {
            return row;
        }
        byte[] marked = row.clone();
        // What was imported under the present fence is correct, and no export with that fence may replace it.
        Rows.setImportMask(marked, wrongMask | (fenceMs == Rows.NEVER_MS ? Rows.getImportMask(row) : 0));
        Rows.setFlag(marked, Rows.WRONG_TIMES_MARKED_FLAG, true);
        Rows.setFlag(marked, Rows.CLOCK_TIME_FLAG, false);
        return marked;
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
        return IntStream.range(0, Byte.SIZE).filter(index -> (Rows.getImportMask(row) & 1 << index) != 0);
    }
}
