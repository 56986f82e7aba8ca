package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.Timeline;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Samples resource use through a window, and logs a progress line at each interval. */
final class ProgressSampler {
    /** A scrape costs the servers CPU time, and blocks while a node is silent. */
    private static final long MIN_SCRAPE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final Timeline timeline;
    private final long intervalNanos;
    private final @Nullable ClusterMonitor monitor;
    private final QueryLoad queries;
    private final Consumer<String> log;
    private long loggedResetCount;

    /** With a null {@code monitor}, the figures of the servers are omitted. */
    ProgressSampler(
            Timeline timeline,
            Duration interval,
            @Nullable ClusterMonitor monitor,
            QueryLoad queries,
            Consumer<String> log) {
        this.timeline = timeline;
        intervalNanos = interval.toNanos();
        this.monitor = monitor;
        this.queries = queries;
        this.log = log;
    }

    /** Blocks until the end of {@code window}, and returns the resource figures for it. */
    Map<Figure, Double> sampleWindow(String label, Measurement window) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(window.getStartNanos() - System.nanoTime());
        long firstByteCount = queries.getReceivedByteCount();
        Usage first = Usage.measure(window);
        if (monitor != null) {
            monitor.sampleMetrics();
            monitor.resetFigures();
        }
        Usage previous = first;
        long byteCount = firstByteCount;
        long scrapeNanos = window.getStartNanos();
        for (long dueNanos = window.getStartNanos(); dueNanos < window.getEndNanos(); ) {
            dueNanos = Math.min(dueNanos + intervalNanos, window.getEndNanos());
            TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
            byteCount = queries.getReceivedByteCount();
            Usage current = Usage.measure(window);
            boolean scrapesMetrics =
                    dueNanos - scrapeNanos >= MIN_SCRAPE_INTERVAL_NANOS || dueNanos == window.getEndNanos();
            scrapeNanos = scrapesMetrics ? dueNanos : scrapeNanos;
            logProgress(label, window, previous, current, scrapesMetrics);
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

    private void logProgress(String label, Measurement window, Usage previous, Usage current, boolean scrapesMetrics) {
        long resetCount = queries.getResetCount();
        queries.observeCuts(window.getFreshness());
        Histogram endToEnd = timeline.takeInterval(Latency.END_TO_END);
        Histogram freshness = window.getRecorder(Latency.FRESHNESS).takeInterval();
        log.accept(String.format(
                Locale.ROOT,
                "%s %3.0f s: %.0f updates/s | end-to-end p50 %s p99 %s max %d ms | freshness p50 %s p99 %s max %d ms"
                        + " | p99 ack %s move %s lag %s ms | cores server %s driver %.1f | resets %d",
                label,
                (current.nanos - window.getStartNanos()) / 1e9,
                (current.acknowledgedCount - previous.acknowledgedCount) * 1e9 / (current.nanos - previous.nanos),
                formatMillis(endToEnd, 50),
                formatMillis(endToEnd, 99),
                timeline.takeIntervalMaxNanos() / 1_000_000,
                formatMillis(freshness, 50),
                formatMillis(freshness, 99),
                window.getFreshness().takeIntervalMaxNanos() / 1_000_000,
                takeP99Millis(Latency.ACK),
                takeP99Millis(Latency.MOVE),
                takeP99Millis(Latency.DRIVER_LAG),
                monitor == null || !scrapesMetrics ? "-" : String.format(Locale.ROOT, "%.1f", monitor.sampleMetrics()),
                current.getCoresSince(previous),
                resetCount - loggedResetCount));
        loggedResetCount = resetCount;
    }

    private String takeP99Millis(Latency latency) {
        return formatMillis(timeline.takeInterval(latency), 99);
    }

    /** An interval in which nothing ended has no percentile. */
    private static String formatMillis(Histogram histogram, int percentile) {
        return histogram.getTotalCount() == 0 ? "-" : Long.toString(histogram.getValueAtPercentile(percentile) / 1_000);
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
