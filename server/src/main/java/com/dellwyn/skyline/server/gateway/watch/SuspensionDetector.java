package com.dellwyn.skyline.server.gateway.watch;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sums the time in which the monotonic clock may have stood still because the machine was suspended. That looks like a
 * forward step of the wall clock, so each such step counts. Thread-safe.
 */
final class SuspensionDetector {
    /** Smaller steps count once their sum reaches this. It is part of the margin in {@link FreshnessMonitor#VALIDITY_NANOS}. */
    static final long MIN_STEP_MS = 20;

    private final LongSupplier monotonicClockMs;
    private final LongSupplier wallClockMs;

    /** The wall time minus the monotonic time, as of the last step. */
    private volatile long offsetMs;

    private volatile long suspendedMs;

    SuspensionDetector(LongSupplier monotonicClockMs, LongSupplier wallClockMs) {
        this.monotonicClockMs = monotonicClockMs;
        this.wallClockMs = wallClockMs;
        offsetMs = measureMaxOffsetMs();
    }

    long getSuspendedNanos() {
        if (Math.abs(measureMaxOffsetMs() - offsetMs) >= MIN_STEP_MS) {
            recordStep();
        }
        return TimeUnit.MILLISECONDS.toNanos(suspendedMs);
    }

    /** A pause between the two clock readings must not count as a step, so each direction uses its own bound. */
    private synchronized void recordStep() {
        long minOffsetMs = wallClockMs.getAsLong() - monotonicClockMs.getAsLong();
        if (minOffsetMs - offsetMs >= MIN_STEP_MS) {
            suspendedMs += minOffsetMs - offsetMs;
            offsetMs = minOffsetMs;
        } else {
            offsetMs = Math.min(offsetMs, measureMaxOffsetMs());
        }
    }

    private long measureMaxOffsetMs() {
        long monotonicMs = monotonicClockMs.getAsLong();
        return wallClockMs.getAsLong() - monotonicMs;
    }
}
