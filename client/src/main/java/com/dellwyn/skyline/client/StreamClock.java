package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SyncClock;
import com.dellwyn.skyline.api.WatchCommand;
import java.util.concurrent.TimeUnit;

/**
 * The clock in which a gateway stamps the frames of one connection. A stamp is early by the delay of the fastest {@code
 * sync_clock} command, and by an allowance for drift, so the command is repeated while frames appear to be late.
 */
final class StreamClock {
    private static final long MIN_SYNC_INTERVAL_MS = 1_000;
    private static final long MAX_SYNC_INTERVAL_MS = 16_000;

    private final long startNs;
    private final long maxDelayMs;
    private long nextSyncMs;
    private long syncIntervalMs = MIN_SYNC_INTERVAL_MS;

    StreamClock(long startNs, long maxDelayMs) {
        this.startNs = startNs;
        this.maxDelayMs = maxDelayMs;
    }

    WatchCommand createSyncCommand(long nowNs) {
        return WatchCommand.newBuilder()
                .setSyncClock(SyncClock.newBuilder().setClientTimeMs(toMs(nowNs)))
                .build();
    }

    boolean isLate(long sentAtMs, long nowNs) {
        return toMs(nowNs) - sentAtMs > maxDelayMs;
    }

    /** Returns whether to synchronize again after a message stamped {@code sentAtMs}. Calls must not overlap. */
    boolean shouldSync(long sentAtMs, long nowNs) {
        long nowMs = toMs(nowNs);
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

    private long toMs(long nowNs) {
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
    }
}
