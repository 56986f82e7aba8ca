package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs open-loop streams of operations, one thread each. A late operation never shifts the schedule of later ones. */
final class Scheduler implements AutoCloseable {
    /** Operations that are due within one such interval share a wake-up. Their latency includes the delay. */
    private static final long MIN_PARK_NANOS = 1_000_000;

    private static final long MAX_PARK_NANOS = 50_000_000;

    private final Timeline timeline;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    Scheduler(Timeline timeline) {
        this.timeline = timeline;
    }

    /**
     * Starts a stream.
     *
     * @param nextSeconds gives the time of the next operation, in seconds since the start of the load
     * @param operation receives its scheduled time, as a value of {@link System#nanoTime}
     */
    void startStream(String name, DoubleSupplier nextSeconds, LongConsumer operation) {
        startLoop(name, () -> {
            long scheduledNanos = timeline.getLoadStartNanos() + (long) (nextSeconds.getAsDouble() * 1e9);
            while (!isClosed && System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(Math.clamp(scheduledNanos - System.nanoTime(), MIN_PARK_NANOS, MAX_PARK_NANOS));
            }
            if (!isClosed) {
                timeline.recordLatency(Latency.DRIVER_LAG, scheduledNanos);
                operation.accept(scheduledNanos);
            }
        });
    }

    /** Starts a stream with exponentially distributed gaps, so that it cannot align with a tick of the server. */
    void startPoissonStream(String name, double ratePerSecond, SplittableRandom random, LongConsumer operation) {
        if (ratePerSecond > 0) {
            double[] seconds = {0};
            startStream(name, () -> seconds[0] += random.nextExponential() / ratePerSecond, operation);
        }
    }

    /** Repeats {@code step} on a new thread until this scheduler is closed. */
    void startLoop(String name, Runnable step) {
        threads.add(Thread.ofPlatform()
                .name("bench-" + name)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> failure = e)
                .start(() -> {
                    while (!isClosed) {
                        step.run();
                    }
                }));
    }

    /** Ends the threads, and throws if one of them failed. */
    @Override
    public void close() {
        isClosed = true;
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        if (failure != null) {
            throw new IllegalStateException("a driver thread failed: " + failure, failure);
        }
    }
}
