package com.dellwyn.skyline.server.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs and schedules tasks so that a failure is logged and ends only that run. A {@link ScheduledExecutorService} by
 * itself stores the failure in a future that nobody reads, and cancels a periodic task. The architecture test lets no
 * other class of the server schedule on one.
 */
public final class TaskGuard {
    private static final Logger LOG = LoggerFactory.getLogger(TaskGuard.class);

    private TaskGuard() {}

    /** Returns false if {@code task} threw an exception or an error. */
    @CanIgnoreReturnValue
    public static boolean runLogged(Runnable task) {
        try {
            task.run();
            return true;
        } catch (Throwable failure) {
            LOG.error("A task failed", failure);
            return false;
        }
    }

    @CanIgnoreReturnValue
    public static Future<?> scheduleTask(ScheduledExecutorService executor, long delayNs, Runnable task) {
        return executor.schedule(() -> runLogged(task), delayNs, TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task} with {@code delay} before each run. */
    @CanIgnoreReturnValue
    public static Future<?> repeatTask(ScheduledExecutorService executor, Duration delay, Runnable task) {
        return executor.scheduleWithFixedDelay(
                () -> runLogged(task), delay.toNanos(), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Starts {@code task} after {@code firstDelayNs}, and then once per {@code period}. */
    public static Future<?> repeatAtFixedRate(
            ScheduledExecutorService executor, long firstDelayNs, Duration period, Runnable task) {
        return executor.scheduleAtFixedRate(
                () -> runLogged(task), firstDelayNs, period.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task} after each delay that {@code delaysNs} returns, while {@code isActive} and the executor runs. */
    public static void repeatWhile(
            ScheduledExecutorService executor, LongSupplier delaysNs, BooleanSupplier isActive, Runnable task) {
        scheduleTask(executor, delaysNs.getAsLong(), () -> {
            if (isActive.getAsBoolean()) {
                repeatWhile(executor, delaysNs, isActive, task);
                task.run();
            }
        });
    }

    /** Sends the failure that ends any thread of the process to the log. */
    public static void logUncaughtFailures() {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LOG.error("Thread {} ended with a failure", thread.getName(), failure));
    }
}
