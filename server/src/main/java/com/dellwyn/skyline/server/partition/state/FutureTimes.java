package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;

/**
 * Lowers the times that a wrong server clock assigned, so that they do not outrank correct updates. A time counts as
 * wrong if no client could send it now, and no client has sent it. See journal/n07-wrong-server-clock.md.
 */
public final class FutureTimes {
    /** How far a client's time may be ahead of the cluster's clock. */
    public static final long MAX_CLOCK_LEAD_MS = Duration.ofMinutes(5).toMillis();

    private FutureTimes() {}

    /**
     * Returns {@code row} with its wrong times at the moment of its last update. The clock may as well be behind now,
     * so this requires a client's time, {@code observedAtMs}, that agrees with it.
     */
    static byte[] correctRow(byte[] row, long observedAtMs, long nowMs, long ageMs) {
        if (!isWrong(Rows.getNewestTimeMs(row), row, nowMs)) {
            return row;
        }
        long lastUpdateMs = nowMs - Math.max(0, ageMs - Rows.getStoredAgeMs(row));
        if (observedAtMs < lastUpdateMs - MAX_CLOCK_LEAD_MS || observedAtMs > nowMs + MAX_CLOCK_LEAD_MS) {
            return row;
        }
        byte[] corrected = row.clone();
        long cutoffMs = Math.max(nowMs, Rows.getVerifiedTimeMs(row));
        long floorMs = Math.max(lastUpdateMs, Rows.getVerifiedTimeMs(row) + 1);
        Rows.setAllTimesMs(corrected, lowerTimes(Rows.getAllTimesMs(row), cutoffMs, floorMs));
        return corrected;
    }

    /** Returns the exported {@code update} with its wrong times below those of {@code row}, which it must not undo. */
    static FieldUpdate correctBackup(FieldUpdate update, byte[] row, long nowMs) {
        long[] timesMs = UpdateRules.getAllTimesMs(update);
        long newestMs = Rows.getNewestTimeMs(row);
        if (!isWrong(Longs.max(timesMs), row, nowMs)
                || newestMs == Rows.NEVER_MS
                || newestMs > nowMs + MAX_CLOCK_LEAD_MS) {
            return update;
        }
        long oldestMs = Arrays.stream(Rows.getAllTimesMs(row))
                .filter(timeMs -> timeMs != Rows.NEVER_MS)
                .min()
                .orElseThrow();
        long[] loweredMs = lowerTimes(timesMs, nowMs, oldestMs - timesMs.length);
        UpdateTimes.Builder times = UpdateTimes.newBuilder()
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
