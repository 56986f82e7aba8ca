package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Measurement;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Samples resource use through a window, and logs a progress line every 5 seconds. */
final class ProgressSampler {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final @Nullable ClusterMonitor monitor;
    private final LongSupplier receivedByteCount;
    private final Consumer<String> log;

    /** With a null {@code monitor}, the figures of the servers are omitted. */
    ProgressSampler(@Nullable ClusterMonitor monitor, LongSupplier receivedByteCount, Consumer<String> log) {
        this.monitor = monitor;
        this.receivedByteCount = receivedByteCount;
        this.log = log;
    }

    /** Blocks until the end of {@code window}, and returns the resource figures for it. */
    Map<Figure, Double> sampleWindow(String label, Measurement window) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(window.getStartNanos() - System.nanoTime());
        long firstByteCount = receivedByteCount.getAsLong();
        Usage first = Usage.measure(window);
        if (monitor != null) {
            monitor.sampleMetrics();
            monitor.resetFigures();
        }
        Usage previous = first;
        long byteCount = firstByteCount;
        for (long dueNanos = window.getStartNanos(); dueNanos < window.getEndNanos(); ) {
            dueNanos = Math.min(dueNanos + INTERVAL_NANOS, window.getEndNanos());
            TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
            byteCount = receivedByteCount.getAsLong();
            Usage current = Usage.measure(window);
            logProgress(label, window, previous, current);
            previous = current;
        }
        Map<Figure, Double> figures = new EnumMap<>(Figure.class);
        figures.put(Figure.EGRESS_BYTES, (double) (byteCount - firstByteCount));
        figures.put(Figure.DRIVER_CORES, previous.getCoresSince(first));
        if (monitor != null) {
            figures.putAll(monitor.getFigures());
        }
        return figures;
    }

    private void logProgress(String label, Measurement window, Usage previous, Usage current) {
        Histogram freshness = window.getRecorder(Latency.FRESHNESS).takeInterval();
        log.accept(String.format(
                Locale.ROOT,
                "%s %3.0f s: %.0f updates/s | freshness p50 %d p99 %d max %d ms | p99 ack %d move %d lag %d ms"
                        + " | cores server %s driver %.1f",
                label,
                (current.nanos - window.getStartNanos()) / 1e9,
                (current.acknowledgedCount - previous.acknowledgedCount) * 1e9 / (current.nanos - previous.nanos),
                freshness.getValueAtPercentile(50) / 1_000,
                freshness.getValueAtPercentile(99) / 1_000,
                window.getFreshness().takeIntervalMaxNanos() / 1_000_000,
                takeP99Millis(window, Latency.ACK),
                takeP99Millis(window, Latency.MOVE),
                takeP99Millis(window, Latency.DRIVER_LAG),
                monitor == null ? "-" : String.format(Locale.ROOT, "%.1f", monitor.sampleMetrics()),
                current.getCoresSince(previous)));
    }

    private static long takeP99Millis(Measurement window, Latency latency) {
        return window.getRecorder(latency).takeInterval().getValueAtPercentile(99) / 1_000;
    }

    private record Usage(long nanos, long cpuNanos, long acknowledgedCount) {
        static Usage measure(Measurement window) {
            Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
            return new Usage(System.nanoTime(), cpu.toNanos(), window.getAcknowledgedCount());
        }

        double getCoresSince(Usage earlier) {
            return (double) (cpuNanos - earlier.cpuNanos) / Math.max(1, nanos - earlier.nanos);
        }
    }
}
