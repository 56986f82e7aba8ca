package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Runs a flush on request. Under load it waits for the next tick. Otherwise it waits only for a delay
 * that grows with the size of the previous flush, so a single operation hardly waits. Thread-safe.
 */
public final class Pacer {
    private static final long DELAY_PER_OPERATION_NANOS = Duration.ofMillis(2).toNanos();

    /** A flush of this size counts as load for {@link #LOAD_TICK_COUNT} ticks or more. */
    private static final int LOAD_OPERATION_COUNT = 4;

    private static final int LOAD_TICK_COUNT = 4;
    private static final long MIN_LOAD_DURATION_NANOS = Duration.ofMillis(200).toNanos();

    private final NodeRuntime runtime;
    private final ScheduledExecutorService executor;
    private final Function<TickSchedule, Tick> tickSelector;
    private final IntSupplier flush;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile long earliestNanos;
    private volatile long loadEndNanos;

    /** {@code flush} runs on {@code executor}, which must have one thread, and returns its number of operations. */
    public Pacer(
            ScheduledExecutorService executor,
            Function<TickSchedule, Tick> tickSelector,
            IntSupplier flush,
            NodeRuntime runtime) {
        this.runtime = runtime;
        earliestNanos = runtime.getMonotonicNs();
        loadEndNanos = runtime.getMonotonicNs();

        this.executor = executor;
        this.tickSelector = tickSelector;
        this.flush = flush;
    }

    /** Returns whether flushes wait for their tick. */
    public boolean isLoaded() {
        return runtime.getMonotonicNs() - loadEndNanos < 0;
    }

    public void requestFlush() {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            long nowNanos = runtime.getMonotonicNs();
            long delayNanos = isLoaded()
                    ? tickSelector.apply(runtime.getTickSchedule()).computeDelayNanos(runtime)
                    : earliestNanos - nowNanos;
            TaskGuard.scheduleTask(executor, delayNanos, this::runFlush);
        }
    }

    private void runFlush() {
        long nowNanos = runtime.getMonotonicNs();
        // A request during the flush must wait too: a partition's sequences rely on this limit of its entries.
        earliestNanos = nowNanos + DELAY_PER_OPERATION_NANOS;
        isScheduled.set(false);
        int operationCount = flush.getAsInt();
        if (operationCount >= LOAD_OPERATION_COUNT) {
            loadEndNanos = nowNanos
                    + Math.max(
                            MIN_LOAD_DURATION_NANOS,
                            LOAD_TICK_COUNT
                                    * tickSelector
                                            .apply(runtime.getTickSchedule())
                                            .period()
                                            .toNanos());
        } else {
            earliestNanos = nowNanos + operationCount * DELAY_PER_OPERATION_NANOS;
        }
    }
}
