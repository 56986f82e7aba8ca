package com.dellwyn.skyline.server.partition;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures the time with a leader that a partition's log does not record yet. Followers measure it too, so that an
 * election does not lose it. Thread-safe.
 */
final class AgeMeter {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

    private final LongSupplier monotonicClockMs;
    private long lastSampleMs;
    private long sinceLastEntryMs;
    private long lastProposalMs;

    AgeMeter(LongSupplier monotonicClockMs) {
        this.monotonicClockMs = monotonicClockMs;
        lastSampleMs = monotonicClockMs.getAsLong();
    }

    synchronized void recordSample(boolean hasLeader) {
        long nowMs = monotonicClockMs.getAsLong();
        // A node that was paused does not know whether there was a leader.
        sinceLastEntryMs += hasLeader ? Math.min(nowMs - lastSampleMs, 2 * SAMPLE_INTERVAL.toMillis()) : 0;
        lastSampleMs = nowMs;
    }

    synchronized void onEntryApplied() {
        lastSampleMs = monotonicClockMs.getAsLong();
        sinceLastEntryMs = 0;
    }

    synchronized void onLeadershipAcquired() {
        lastProposalMs = monotonicClockMs.getAsLong() - sinceLastEntryMs;
    }

    /** For the leader only. */
    synchronized long getUnrecordedMs() {
        return monotonicClockMs.getAsLong() - lastProposalMs;
    }

    /** Returns the {@code elapsed_ms} of the leader's next proposal. */
    synchronized long takeUnrecordedMs() {
        long elapsedMs = getUnrecordedMs();
        lastProposalMs += elapsedMs;
        return elapsedMs;
    }
}
