package com.dellwyn.skyline.server.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;

/** Derives the recent share of late cuts from the gateway's cumulative histogram of their ages. One thread only. */
final class LateCutMeter {
    private static final long MAX_TIMELY_CUT_AGE_MS = 1000;

    /** The gateway samples each zone every 500 ms. */
    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(550);

    private record Reading(long timeNs, long sampleCount, long timelyCount) {}

    private final MeterRegistry registry;
    private final Deque<Reading> readings = new ArrayDeque<>();

    LateCutMeter(MeterRegistry registry) {
        this.registry = registry;
    }

    /** Returns empty if there was no sample since the latest call that is older than the window. */
    OptionalDouble measureShare(long nowNs, Duration ageAllowance) {
        Timer cutAges = registry.find("skyline.gateway.cut.age").timer();
        if (cutAges == null) {
            return OptionalDouble.empty();
        }
        // The buckets are cumulative. They are read after the total, so that a concurrent sample does not seem late.
        long totalCount = cutAges.count();
        long totalTimelyCount = (long) Arrays.stream(cutAges.takeSnapshot().histogramCounts())
                .filter(bucket ->
                        bucket.bucket(TimeUnit.MILLISECONDS) <= MAX_TIMELY_CUT_AGE_MS + ageAllowance.toMillis())
                .mapToDouble(CountAtBucket::count)
                .max()
                .orElse(0);
        // A sample between the two reads would seem late in the difference from this reading.
        if (cutAges.count() == totalCount || readings.isEmpty()) {
            readings.addLast(new Reading(nowNs, totalCount, totalTimelyCount));
        }
        Reading first = readings.removeFirst();
        while (readings.size() > 1 && nowNs - readings.getFirst().timeNs() >= WINDOW_NS) {
            first = readings.removeFirst();
        }
        readings.addFirst(first);
        long sampleCount = readings.getLast().sampleCount() - first.sampleCount();
        long timelyCount = readings.getLast().timelyCount() - first.timelyCount();
        return sampleCount == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(Math.max(0, 1 - (double) timelyCount / sampleCount));
    }
}
