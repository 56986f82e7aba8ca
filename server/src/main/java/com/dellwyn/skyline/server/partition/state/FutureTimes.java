package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_ERROR_MS;
import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_LEAD_MS;

import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Lowers the times that a wrong server clock assigned, so that they do not outrank correct updates. A time counts as
 * wrong if no client has sent it, and either no client could send it now or the clock has stepped back since. See
 * journal/n07-wrong-server-clock.md.
 */
public final class FutureTimes {
    private FutureTimes() {}

    /** Returns {@code row} with every correction that a client's time supports, and with the old times behind its fence. */
    static byte[] correctAndFence(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        byte[] corrected = correctStep(correctRow(row, observedAtMs, nowMs, ageMs), observedAtMs, nowMs, ageMs);
        if (corrected != row) {
            raiseFence(corrected, Rows.getNewestTimeMs(row));
        }
        return corrected;
    }

    /**
     * Lowers the times that are later than the row's last update by the present clock. The newest must still be ahead, and
     * supersede a current {@code observedAtMs} that is closer to that clock than to the one that assigned it.
     */
    private static byte[] correctStep(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        if (!mayHaveClockTime(row) || Rows.getNewestTimeMs(row) < Math.max(observedAtMs, nowMs + MAX_CLOCK_ERROR_MS)) {
            return row;
        }
        long lastUpdateMs = computeLastUpdateMs(row, nowMs, ageMs);
        long cutoffMs = Math.max(lastUpdateMs, Rows.getVerifiedTimeMs(row));
        long stepMs = Rows.getNewestTimeMs(row) - cutoffMs;
        boolean isCurrent =
                observedAtMs > Math.max(cutoffMs, nowMs - MAX_CLOCK_LEAD_MS) && observedAtMs <= nowMs + stepMs / 2;
        return stepMs > MAX_CLOCK_ERROR_MS && isCurrent ? lowerRow(row, cutoffMs, lastUpdateMs) : row;
    }

    /**
     * Returns {@code row} with its wrong times at the moment of its last update. The clock may as well be behind now,
     * so this requires a client's time, {@code observedAtMs}, that agrees with it.
     */
    static byte[] correctRow(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        if (!isWrong(Rows.getNewestTimeMs(row), row, nowMs)) {
            return row;
        }
        long lastUpdateMs = computeLastUpdateMs(row, nowMs, ageMs);
        if (observedAtMs < lastUpdateMs - MAX_CLOCK_LEAD_MS || observedAtMs > nowMs + MAX_CLOCK_LEAD_MS) {
            return row;
        }
        return lowerRow(row, Math.max(nowMs, Rows.getVerifiedTimeMs(row)), lastUpdateMs);
    }

    /** Returns whether {@link #correctAndFence} may find a time of {@code row} wrong, or might have until the clock passed it. */
    static boolean hasWrongTime(byte[] row, long nowMs, long ageMs) {
        long newestMs = Rows.getNewestTimeMs(row);
        return isWrong(newestMs, row, nowMs)
                || (mayHaveClockTime(row) && newestMs > computeCorrectBoundMs(row, nowMs, ageMs));
    }

    private static boolean mayHaveClockTime(byte[] row) {
        return Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG) || Rows.hasFlag(row, Rows.WRONG_TIMES_MARKED_FLAG);
    }

    /** Returns the newest time that a client or a correct clock can have given {@code row}. */
    static long computeCorrectBoundMs(byte[] row, long nowMs, long ageMs) {
        return Math.max(computeLastUpdateMs(row, nowMs, ageMs), Rows.getVerifiedTimeMs(row)) + MAX_CLOCK_ERROR_MS;
    }

    /** The age never runs faster than real time, so the result is not too early. */
    private static long computeLastUpdateMs(byte[] row, long nowMs, long ageMs) {
        return nowMs - Math.max(0, ageMs - Rows.getStoredAgeMs(row));
    }

    private static byte[] lowerRow(byte[] row, long cutoffMs, long lastUpdateMs) {
        byte[] corrected = row.clone();
        long floorMs = Math.max(lastUpdateMs, Rows.getVerifiedTimeMs(row) + 1);
        Rows.setAllTimesMs(corrected, lowerTimes(Rows.getAllTimesMs(row), cutoffMs, floorMs));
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

    /** Returns {@code row} with the fence of the exported {@code update}, and above the times that it lowers in that. */
    static byte[] fenceBackup(byte[] row, FieldUpdate update, long nowMs) {
        long loweredMs = update.getTimes().getLoweredMs();
        boolean isLowered = needsCorrection(update, row, nowMs) && !precedesFence(update, row);
        if (!isLowered && loweredMs <= Math.max(0, Rows.getBackupFenceMs(row))) {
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
        if (fenceMs <= Math.max(0, Rows.getBackupFenceMs(row))) {
            return false;
        }
        long[] timesMs = Rows.getAllTimesMs(row);
        return IntStream.range(0, timesMs.length)
                .filter(index -> (Rows.getImportMask(row) & 1 << index) != 0)
                .allMatch(index -> timesMs[index] <= fenceMs);
    }

    private static boolean precedesFence(FieldUpdate update, byte[] row) {
        long fenceMs = Rows.getBackupFenceMs(row);
        return !Rows.hasFlag(row, Rows.EVICTION_FENCE_FLAG)
                && update.getTimes().getLoweredMs() < fenceMs
                && Longs.max(UpdateRules.getAllTimesMs(update)) <= fenceMs;
    }

    /** The fence rises strictly, so an export's copy of it shows whether the export precedes this call. */
    private static void raiseFence(byte[] row, long timeMs) {
        Rows.setBackupFenceMs(row, Math.min(Math.max(timeMs, Rows.getBackupFenceMs(row) + 1), Rows.MAX_TIME_MS));
        Rows.setFlag(row, Rows.EVICTION_FENCE_FLAG, false);
    }

    private static boolean needsCorrection(FieldUpdate update, byte[] row, long nowMs) {
        long newestMs = Rows.getNewestTimeMs(row);
        return isWrong(Longs.max(UpdateRules.getAllTimesMs(update)), row, nowMs)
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
        long[] loweredMs = lowerTimes(UpdateRules.getAllTimesMs(update), cutoffMs, floorMs);
        UpdateTimes.Builder times = update.getTimes().toBuilder()
                .clearFieldMs()
                .addAllFieldMs(Longs.asList(loweredMs).subList(0, Field.ALL.size()))
                .setFullUpdateMs(loweredMs[Field.ALL.size()])
                .setRemovalMs(loweredMs[Field.ALL.size() + 1]);
        return update.toBuilder().clearRemove().setTimes(times).build();
    }

    /** Returns the newest time of {@code update} on which a client's clock and the cluster's agree. */
    static long findVerifiedTimeMs(FieldUpdate update, long nowMs) {
        if (update.hasTimes()) {
            return findNewestUpTo(UpdateRules.getAllTimesMs(update), nowMs + MAX_CLOCK_LEAD_MS);
        }
        return update.getTimeMs();
    }

    private static boolean isWrong(long timeMs, byte[] row, long nowMs) {
        return timeMs > nowMs + MAX_CLOCK_LEAD_MS && timeMs > Rows.getVerifiedTimeMs(row);
    }

    /** Replaces the times above {@code cutoffMs} with the lowest from {@code floorMs} on that keep the order of all. */
    private static long[] lowerTimes(long[] timesMs, long cutoffMs, long floorMs) {
        long baseMs = Math.max(floorMs, findNewestUpTo(timesMs, cutoffMs) + 1);
        long[] wrongMs = Arrays.stream(timesMs)
                .filter(timeMs -> timeMs > cutoffMs)
                .distinct()
                .sorted()
                .toArray();
        return Arrays.stream(timesMs)
                .map(timeMs -> timeMs > cutoffMs ? Math.min(timeMs, baseMs + Longs.indexOf(wrongMs, timeMs)) : timeMs)
                .toArray();
    }

    private static long findNewestUpTo(long[] timesMs, long limitMs) {
        long newestMs = Rows.NEVER_MS;
        for (long timeMs : timesMs) {
            newestMs = timeMs <= limitMs ? Math.max(newestMs, timeMs) : newestMs;
        }
        return newestMs;
    }
}
