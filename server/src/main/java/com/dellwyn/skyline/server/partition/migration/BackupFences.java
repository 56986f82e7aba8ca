package com.dellwyn.skyline.server.partition.migration;

import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_LEAD_MS;

import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.FutureTimes;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Keeps an export from before the correction of a wrong time from undoing later updates, in formats 3 to 6. */
final class BackupFences {
    private BackupFences() {}

    /** Returns {@code row} with every correction that a client's time supports, and with the old times behind its fence. */
    static byte[] correctAndFence(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        byte[] corrected = FutureTimes.correctRow(row, observedAtMs, nowMs, ageMs);
        if (LegacyRows.mayHaveClockTime(row)) {
            corrected = FutureTimes.correctStep(corrected, observedAtMs, nowMs, ageMs);
        }
        if (corrected != row) {
            raiseFence(corrected, Rows.getNewestTimeMs(row));
        }
        return corrected;
    }

    /** Returns the exported {@code update} with its wrong times below those of {@code row}, which it must not undo. */
    static FieldUpdate correctBackup(FieldUpdate update, byte[] row, long nowMs) {
        return needsCorrection(update, row, nowMs) ? lowerBackup(update, nowMs, findFloorMs(row)) : update;
    }

    /**
     * Returns {@code update} with all of its times below those of {@code row}, if it was exported before they were lowered,
     * or if it has only an upper bound of its times and {@code row} has reached that.
     */
    static FieldUpdate demoteOutdatedBackup(FieldUpdate update, byte[] row) {
        boolean hasReachedBound = update.getTimes().hasUpperBoundMs()
                && Rows.getNewestTimeMs(row) >= update.getTimes().getUpperBoundMs();
        if (!hasReachedBound && !precedesFence(update, row)) {
            return update;
        }
        long floorMs = findFloorMs(row);
        return lowerBackup(update, floorMs - 1, floorMs);
    }

    /**
     * Returns {@code row} with its fence raised to that of the exported {@code update}. If the times of {@code update}
     * need a correction, the fence also covers those.
     */
    static byte[] fenceBackup(byte[] row, FieldUpdate update, long nowMs) {
        long loweredMs = update.getTimes().getLoweredMs();
        boolean isLowered = needsCorrection(update, row, nowMs) && !precedesFence(update, row);
        if (!isLowered && loweredMs <= Math.max(0, LegacyRows.getBackupFenceMs(row))) {
            return row;
        }
        byte[] fenced = row.clone();
        raiseFence(
                fenced, isLowered ? Math.max(loweredMs + 1, Longs.max(UpdateRules.getAllTimesMs(update))) : loweredMs);
        return fenced;
    }

    /** The converse of {@link #precedesFence}: whether the imported times of {@code row} precede the fence of {@code update}. */
    static boolean fencesEarlierImports(FieldUpdate update, byte[] row) {
        long fenceMs = update.getTimes().getLoweredMs();
        if (fenceMs <= Math.max(0, LegacyRows.getBackupFenceMs(row))) {
            return false;
        }
        long[] timesMs = Rows.getAllTimesMs(row);
        return IntStream.range(0, timesMs.length)
                .filter(index -> (LegacyRows.getImportMask(row) & 1 << index) != 0)
                .allMatch(index -> timesMs[index] <= fenceMs);
    }

    private static boolean precedesFence(FieldUpdate update, byte[] row) {
        long fenceMs = LegacyRows.getBackupFenceMs(row);
        return !Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG)
                && update.getTimes().getLoweredMs() < fenceMs
                && Longs.max(UpdateRules.getAllTimesMs(update)) <= fenceMs;
    }

    /** The fence rises strictly, so an export's copy of it shows whether the export precedes this call. */
    private static void raiseFence(byte[] row, long timeMs) {
        LegacyRows.setBackupFenceMs(
                row, Math.min(Math.max(timeMs, LegacyRows.getBackupFenceMs(row) + 1), Rows.MAX_TIME_MS));
        Rows.setFlag(row, LegacyRows.EVICTION_FENCE_FLAG, false);
    }

    private static boolean needsCorrection(FieldUpdate update, byte[] row, long nowMs) {
        long newestMs = Rows.getNewestTimeMs(row);
        return FutureTimes.isWrong(Longs.max(UpdateRules.getAllTimesMs(update)), row, nowMs)
                && newestMs != Rows.NEVER_MS
                && newestMs <= nowMs + MAX_CLOCK_LEAD_MS;
    }

    /** Returns a time from which all distinct times of an update fit below those of {@code row}. */
    private static long findFloorMs(byte[] row) {
        long[] timesMs = Rows.getAllTimesMs(row);
        long oldestMs = Arrays.stream(timesMs)
                .filter(timeMs -> timeMs != Rows.NEVER_MS)
                .min()
                .orElse(0);
        return oldestMs - timesMs.length;
    }

    private static FieldUpdate lowerBackup(FieldUpdate update, long cutoffMs, long floorMs) {
        long[] loweredMs = FutureTimes.lowerTimes(UpdateRules.getAllTimesMs(update), cutoffMs, floorMs);
        UpdateTimes.Builder times = update.getTimes().toBuilder()
                .clearFieldMs()
                .addAllFieldMs(Longs.asList(loweredMs).subList(0, Field.FIXED.size()))
                .setFullUpdateMs(loweredMs[Field.FIXED.size()])
                .setRemovalMs(loweredMs[Field.FIXED.size() + 1]);
        return update.toBuilder().clearRemove().setTimes(times).build();
    }
}
