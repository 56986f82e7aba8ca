package com.dellwyn.skyline.server.simulation;

import com.github.marschall.memoryfilesystem.MemoryFileSystemBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time, and the queue of events in it. The thread that creates a simulation runs every event and every
 * simulated thread, one at a time, so a seed determines the whole run.
 */
public final class Simulation implements AutoCloseable {
    /** Prints every fault and log message with its virtual time. */
    private static final boolean VERBOSE = Boolean.getBoolean("simulation.verbose");

    /** A scheduled action. */
    public static final class Event implements Comparable<Event> {
        private final long timeNs;
        private final long number;
        private @Nullable Runnable action;

        private Event(long timeNs, long number, Runnable action) {
            this.timeNs = timeNs;
            this.number = number;
            this.action = action;
        }

        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeNs == other.timeNs ? Long.compare(number, other.number) : Long.compare(timeNs, other.timeNs);
        }
    }

    private final Queue<Event> events = new PriorityQueue<>();
    private final RandomGenerator random;
    private final FileSystem fileSystem;
    private final LogMonitor logMonitor = new LogMonitor(this);
    private long nowNs;
    private long eventCount;
    private long traceHash;
    private int directoryCount;
    private @Nullable AssertionError failure;

    public Simulation(long seed) {
        random = new SplittableRandom(seed);
        try {
            fileSystem = MemoryFileSystemBuilder.newEmpty()
                    .setSupportFileChannelOnDirectory(true)
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isVerbose() {
        return VERBOSE;
    }

    public long getTimeNs() {
        return nowNs;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns a hash of the times of all events so far, which is equal in two runs of one seed. */
    public long getTraceHash() {
        return traceHash;
    }

    public boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a duration whose logarithm is uniform. */
    public Duration drawDuration(double minMs, double maxMs) {
        return Duration.ofNanos((long) (1e6 * minMs * StrictMath.pow(maxMs / minMs, random.nextDouble())));
    }

    /** Returns a path in memory that nothing has used. */
    public Path createPath() {
        return fileSystem.getPath("/data-" + ++directoryCount);
    }

    @CanIgnoreReturnValue
    public Event schedule(Duration delay, Runnable action) {
        return schedule(delay.toNanos(), action);
    }

    @CanIgnoreReturnValue
    public Event schedule(long delayNs, Runnable action) {
        Event event = new Event(nowNs + Math.max(0, delayNs), ++eventCount, action);
        events.add(event);
        return event;
    }

    public void runFor(Duration duration) {
        runUntil(nowNs + duration.toNanos());
    }

    /** Runs {@code action} for ever, at random intervals of at most {@code maxInterval}. */
    public void repeat(Duration maxInterval, Runnable action) {
        schedule(random.nextLong(maxInterval.toNanos()), () -> {
            action.run();
            repeat(maxInterval, action);
        });
    }

    /** Runs until {@code condition} holds, which is tested every 10 ms. Returns false after {@code timeout}. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNs = nowNs + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNs >= deadlineNs) {
                return false;
            }
            runFor(Duration.ofMillis(10));
        }
        return true;
    }

    /** Runs until {@code blockingReason} returns null, or throws a violation of {@code invariant} after {@code timeout}. */
    public void requireWithin(Duration timeout, String invariant, Supplier<@Nullable String> blockingReason) {
        if (!runUntil(() -> blockingReason.get() == null, timeout)) {
            reportViolation(invariant + ": " + blockingReason.get(), null);
            runFor(Duration.ZERO);
        }
    }

    /** From now on, a logged error that contains {@code text} is no violation. */
    public void expectError(String text) {
        logMonitor.expectError(text);
    }

    /** Ends the run after the current event. Unlike an exception, this cannot be caught by the simulated code. */
    public void reportViolation(String message, @Nullable Throwable cause) {
        if (failure == null) {
            failure = new AssertionError("at %.3f s: %s".formatted(nowNs / 1e9, message), cause);
        }
    }

    @FormatMethod
    public void check(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            reportViolation(format.formatted(arguments), null);
        }
    }

    @FormatMethod
    public void log(String format, @Nullable Object... arguments) {
        if (VERBOSE) {
            System.out.printf("%9.4f %s%n", nowNs / 1e9, format.formatted(arguments));
        }
    }

    @Override
    public void close() {
        logMonitor.uninstall();
        try {
            fileSystem.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runUntil(long endNs) {
        while (failure == null && !events.isEmpty() && events.element().timeNs <= endNs) {
            Event event = events.remove();
            if (event.action != null) {
                nowNs = event.timeNs;
                traceHash = 31 * traceHash + nowNs;
                event.action.run();
            }
        }
        if (failure != null) {
            throw failure;
        }
        nowNs = endNs;
    }
}
