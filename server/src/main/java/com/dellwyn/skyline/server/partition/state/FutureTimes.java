package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_ERROR_MS;
import static com.dellwyn.skyline.server.partition.state.ClockRules.MAX_CLOCK_LEAD_MS;

import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * Lowers the times that a wrong server clock assigned, so that they do not outrank correct updates. A time counts as
 * wrong if no client has sent it, and either no client could send it now or the clock has stepped back since. See
 * journal/bugs/wrong-server-clock.md.
 */
public final class FutureTimes {
    private FutureTimes() {}

    /** Returns {@code row} with every correction that a client's time, {@code observedAtMs}, supports. */
    static byte[] correctTimes(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        byte[] corrected = correctRow(row, observedAtMs, nowMs, ageMs);
        // A carrier's future time is not verified, but is no sign of a step.
        return Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG) && !Rows.hasFlag(row, Rows.CARRIER_TIME_FLAG)
                ? correctStep(corrected, observedAtMs, nowMs, ageMs)
                : corrected;
    }

    /**
     * Corrects {@code row} after the clock has stepped back, by lowering the times that are later than the row's last
     * update on the present clock. That happens only if the row's newest time is still ahead, and would supersede an
     * {@code observedAtMs} that is closer to the present clock than to the earlier one. A server's clock must have
     * assigned some time of {@code row}.
     */
    public static byte[] correctStep(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        if (Rows.getNewestTimeMs(row) < Math.max(observedAtMs, nowMs + MAX_CLOCK_ERROR_MS)) {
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
    public static byte[] correctRow(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        if (!isWrong(Rows.getNewestTimeMs(row), row, nowMs)) {
            return row;
        }
        long lastUpdateMs = computeLastUpdateMs(row, nowMs, ageMs);
        if (observedAtMs < lastUpdateMs - MAX_CLOCK_LEAD_MS || observedAtMs > nowMs + MAX_CLOCK_LEAD_MS) {
            return row;
        }
        return lowerUnverifiedTimes(row, nowMs, ageMs);
    }

    /** Returns a copy of {@code row} with its future times above the verified one at the moment of its last update. */
    static byte[] lowerUnverifiedTimes(byte[] row, long nowMs, long ageMs) {
        return lowerRow(row, Math.max(nowMs, Rows.getVerifiedTimeMs(row)), computeLastUpdateMs(row, nowMs, ageMs));
    }

    /** The age never runs faster than real time, so the result is not too early. */
    public static long computeLastUpdateMs(byte[] row, long nowMs, long ageMs) {
        return nowMs - Math.max(0, ageMs - Rows.getStoredAgeMs(row));
    }

    private static byte[] lowerRow(byte[] row, long cutoffMs, long lastUpdateMs) {
        byte[] corrected = row.clone();
        long floorMs = Math.max(lastUpdateMs, Rows.getVerifiedTimeMs(row) + 1);
        Rows.setAllTimesMs(corrected, lowerTimes(Rows.getAllTimesMs(row), cutoffMs, floorMs));
        return corrected;
    }

    /** Returns the newest time of {@code update} on which a client's clock and the cluster's agree. */
    public static long findVerifiedTimeMs(FieldUpdate update, long nowMs) {
        if (update.hasTimes()) {
            return findNewestUpTo(UpdateRules.getAllTimesMs(update), nowMs + MAX_CLOCK_LEAD_MS);
        }
        return update.getTimeMs();
    }

    public static boolean isWrong(long timeMs, byte[] row, long nowMs) {
        return timeMs > nowMs + MAX_CLOCK_LEAD_MS && timeMs > Rows.getVerifiedTimeMs(row);
    }

    /** Replaces the times above {@code cutoffMs} with the lowest from {@code floorMs} on that keep the order of all. */
    public static long[] lowerTimes(long[] timesMs, long cutoffMs, long floorMs) {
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
