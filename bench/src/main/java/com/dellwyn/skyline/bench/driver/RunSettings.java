package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.dellwyn.skyline.bench.measure.FreshnessTracker;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.RunResult;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Protocol;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one driver.
 *
 * @param startTime when the load starts, or null to start it as soon as every query has an answer
 * @param verifiesFromFeed forces verification from the change feed; otherwise the feed is used only when the driver is
 *     not the only source of trucks
 */
public record RunSettings(
        Workload workload,
        Protocol protocol,
        Duration warmup,
        Duration duration,
        @Nullable Instant startTime,
        boolean verifiesFromFeed,
        double oneShotsPerSecond,
        DriverRole role,
        RateSteps rates,
        Duration progressInterval) {
    private static final double SAMPLED_UPDATES_PER_SECOND = 200;
    private static final Duration START_MARGIN = Duration.ofMillis(200);

    /** Returns whether this process compares answers with the oracle. */
    public boolean verifiesAnswers() {
        return role == DriverRole.VERIFY || (role == DriverRole.ALL && workload.shardIndex() == 0);
    }

    /** Returns the windows of {@code load}, from {@code start} or, if that is null or has passed, from now. */
    Timeline createTimeline(@Nullable Instant start, Workload load, int partitionCount) {
        Duration delay = start == null ? Duration.ZERO : Duration.between(Instant.now(), start);
        long startNanos = System.nanoTime() + Math.max(delay.toNanos(), START_MARGIN.toNanos());
        Measurement first = createWindow(startNanos, warmup, load, partitionCount);
        return new Timeline(first, createWindow(first.getEndNanos(), duration, load, partitionCount));
    }

    RunResult.Parameters createParameters() {
        return new RunResult.Parameters(
                workload.kind().toString(),
                workload.variants().stream().map(Variant::toString).collect(Collectors.toSet()),
                workload.scale(),
                workload.seed(),
                protocol.toString(),
                duration.toMillis() / 1e3,
                workload.shardCount());
    }

    private static Measurement createWindow(long startNanos, Duration length, Workload load, int partitionCount) {
        double sampleProbability = SAMPLED_UPDATES_PER_SECOND / load.getUpdatesPerSecond();
        long endNanos = startNanos + length.toNanos();
        int queryCount = load.getQueryCount();
        return new Measurement(
                startNanos,
                endNanos,
                new FreshnessTracker(partitionCount, queryCount, sampleProbability, System::nanoTime),
                new EndToEndTracker(
                        startNanos, endNanos, partitionCount, queryCount, sampleProbability, System::nanoTime));
    }
}
