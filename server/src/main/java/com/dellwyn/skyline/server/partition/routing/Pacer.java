package com.dellwyn.skyline.server.partition.routing;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * Runs a flush on request, but not sooner after the previous flush than a delay that grows with that flush's size. A
 * single operation thus hardly waits, and a steady load is flushed once per maximum delay. Thread-safe.
 */
public final class Pacer {
    private static final long DELAY_PER_OPERATION_NANOS = Duration.ofMillis(1).toNanos();

    private final ScheduledExecutorService executor;
    private final long maxDelayNanos;
    private final IntSupplier flush;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile long earliestNanos = System.nanoTime();

    /** {@code flush} runs on {@code executor}, which must have one thread, and returns its number of operations. */
    public Pacer(ScheduledExecutorService executor, Duration maxDelay, IntSupplier flush) {
        this.executor = executor;
        this.maxDelayNanos = maxDelay.toNanos();
        this.flush = flush;
    }

    public void requestFlush() {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            Tasks.scheduleTask(executor, earliestNanos - System.nanoTime(), this::runFlush);
        }
    }

    private void runFlush() {
        long nowNanos = System.nanoTime();
        if (nowNanos - earliestNanos < 0) {
            // The request came during the previous flush, before its delay was known.
            Tasks.scheduleTask(executor, earliestNanos - nowNanos, this::runFlush);
            return;
        }
        isScheduled.set(false);
        earliestNanos = nowNanos + Math.min(maxDelayNanos, flush.getAsInt() * DELAY_PER_OPERATION_NANOS);
    }
}
