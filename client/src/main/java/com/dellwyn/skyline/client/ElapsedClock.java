package com.dellwyn.skyline.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that includes the time in which the machine was suspended. {@link System#nanoTime} can stop
 * meanwhile, so every forward step of the system clock is added to it. Thread-safe.
 */
final class ElapsedClock {
    /** A smaller decrease of the offset is jitter, which must not accumulate. */
    private static final long MIN_BACKWARD_STEP_MS = 250;

    private final LongSupplier monotonicClockNanos;
    private final LongSupplier systemClockMs;
    private long systemOffsetMs = Long.MAX_VALUE;
    private long suspendedMs;

    ElapsedClock(LongSupplier monotonicClockNanos, LongSupplier systemClockMs) {
        this.monotonicClockNanos = monotonicClockNanos;
        this.systemClockMs = systemClockMs;
    }

    synchronized long getTimeMs() {
        long monotonicMs = TimeUnit.NANOSECONDS.toMillis(monotonicClockNanos.getAsLong());
        long offsetMs = systemClockMs.getAsLong() - monotonicMs;
        if (offsetMs > systemOffsetMs) {
            suspendedMs += offsetMs - systemOffsetMs;
            systemOffsetMs = offsetMs;
        } else if (offsetMs < systemOffsetMs - MIN_BACKWARD_STEP_MS) {
            systemOffsetMs = offsetMs;
        }
        return monotonicMs + suspendedMs;
    }
}
