package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SyncClock;
import com.dellwyn.skyline.api.WatchCommand;

/**
 * The clock in which a gateway stamps the frames of one connection. A stamp is early by the delay of the fastest {@code
 * sync_clock} command, and by an allowance for drift, so the command is repeated while frames appear to be late.
 */
final class StreamClock {
    private static final long MIN_SYNC_INTERVAL_MS = 1_000;
    private static final long MAX_SYNC_INTERVAL_MS = 16_000;

    private final ElapsedClock elapsedClock;
    private final long startMs;
    private final long maxDelayMs;
    private long nextSyncMs;
    private long syncIntervalMs = MIN_SYNC_INTERVAL_MS;

    StreamClock(ElapsedClock elapsedClock, long maxDelayMs) {
        this.elapsedClock = elapsedClock;
        startMs = elapsedClock.getTimeMs();
        this.maxDelayMs = maxDelayMs;
    }

    WatchCommand createSyncCommand() {
        return WatchCommand.newBuilder()
                .setSyncClock(SyncClock.newBuilder().setClientTimeMs(getTimeMs()))
                .build();
    }

    /** Returns the time of the {@link ElapsedClock} after which a message stamped {@code sentAtMs} is late. */
    long computeDeadlineMs(long sentAtMs) {
        return startMs + sentAtMs + maxDelayMs;
    }

    /** Returns whether to synchronize again after a message stamped {@code sentAtMs}. Calls must not overlap. */
    boolean shouldSync(long sentAtMs) {
        long nowMs = getTimeMs();
        if (nowMs < nextSyncMs) {
            return false;
        }
        if (nowMs - sentAtMs <= maxDelayMs / 4) {
            syncIntervalMs = MIN_SYNC_INTERVAL_MS;
            return false;
        }
        nextSyncMs = nowMs + syncIntervalMs;
        syncIntervalMs = Math.min(2 * syncIntervalMs, MAX_SYNC_INTERVAL_MS);
        return true;
    }

    private long getTimeMs() {
        return elapsedClock.getTimeMs() - startMs;
    }
}
