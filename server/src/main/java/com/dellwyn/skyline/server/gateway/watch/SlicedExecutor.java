package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Runs tasks in order on an event loop, which reads its sockets between slices of about 1 ms. Netty itself runs tasks
 * for up to a second, so a burst of first answers would delay updates, probes and window updates. Thread-safe.
 */
public final class SlicedExecutor implements Executor {
    private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ScheduledExecutorService eventLoop;
    private final LongSupplier nanoClock;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    public SlicedExecutor(ScheduledExecutorService eventLoop, LongSupplier nanoClock) {
        this.eventLoop = eventLoop;
        this.nanoClock = nanoClock;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
            scheduleSlice();
        }
    }

    /** Netty takes due scheduled tasks only after it has polled the sockets, unlike those of {@code execute}. */
    private void scheduleSlice() {
        long scheduledNanos = nanoClock.getAsLong();
        TaskGuard.scheduleTask(eventLoop, 0, () -> runSlice(scheduledNanos));
    }

    /** A slice lasts as long as it has waited, so a flood of requests leaves these tasks half of the thread. */
    private void runSlice(long scheduledNanos) {
        long startNanos = nanoClock.getAsLong();
        long endNanos = startNanos + Math.clamp(startNanos - scheduledNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            TaskGuard.runLogged(task);
            if (nanoClock.getAsLong() - endNanos >= 0) {
                break;
            }
        }
        isScheduled.set(false);
        if (!tasks.isEmpty() && !isScheduled.getAndSet(true)) {
            scheduleSlice();
        }
    }
}
