package com.dellwyn.skyline.server.gateway.watch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** The freshness and fan-out meters of a gateway. */
final class WatchMetrics {
    final AtomicInteger streamCount = new AtomicInteger();
    final AtomicInteger queryCount = new AtomicInteger();
    final Counter writes;
    final Counter answers;
    final Counter packedBytes;
    final Counter openings;
    final Counter promotions;
    final Counter resumes;
    final Counter resumeResets;
    final Counter failovers;
    final Counter suspensions;
    final Counter resets;
    final Timer cutAge;

    WatchMetrics(MeterRegistry registry, FreshnessMonitor freshness) {
        registry.gauge("skyline.gateway.streams", streamCount);
        registry.gauge("skyline.gateway.queries", queryCount);
        registry.gauge("skyline.gateway.ready", freshness, monitor -> monitor.isEveryPartitionReachable() ? 1 : 0);
        writes = registry.counter("skyline.gateway.writes");
        answers = registry.counter("skyline.gateway.answers");
        packedBytes = registry.counter("skyline.gateway.packed.bytes");
        openings = registry.counter("skyline.gateway.openings");
        promotions = registry.counter("skyline.gateway.promotions");
        resumes = registry.counter("skyline.gateway.resumes");
        resumeResets = registry.counter("skyline.gateway.resume.resets");
        failovers = registry.counter("skyline.gateway.coordinator.failures");
        suspensions = registry.counter("skyline.gateway.suspensions");
        resets = registry.counter("skyline.gateway.stream.resets");
        cutAge = Timer.builder("skyline.gateway.cut.age")
                .serviceLevelObjectives(LongStream.of(250, 500, 750, 1_000, 1_500, 1_800)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
