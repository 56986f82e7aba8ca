package com.dellwyn.skyline.bench.fault;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The threads of an open-loop load: periodic tasks, and the blocking calls that they start. */
final class LoadTasks {
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().daemon().name("fault-load-", 0).factory());
    private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    /** Runs {@code task}, which must not block, at a fixed rate. */
    void repeatTask(double ratePerSecond, Runnable task) {
        long periodNs = (long) (1e9 / ratePerSecond);
        var _ = timer.scheduleAtFixedRate(() -> runTask(task), periodNs, periodNs, TimeUnit.NANOSECONDS);
    }

    void startCall(Runnable call) {
        calls.execute(() -> runTask(call));
    }

    void cancelTasks() {
        timer.shutdownNow();
    }

    /** Ends the periodic tasks, waits for the calls, and throws if any of them threw. */
    void finishTasks() {
        timer.close();
        calls.close();
        if (failure.get() != null) {
            throw new IllegalStateException("a load task failed: " + failure.get(), failure.get());
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
        }
    }
}
