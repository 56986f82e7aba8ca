package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Counts updates by outcome, and times the requests of the API. Thread-safe. */
final class ApiMetrics {
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** The duration of a watch stream is no latency. */
    private static final Pattern TIMED_ROUTES = Pattern.compile("/v1/(?!watch).*|/skyline\\.v1\\.Skyline/(?!Watch).*");

    private final MeterRegistry registry;
    private final UpdateTimer updateTimer;
    private final Counter appliedCounter;
    private final Counter supersededCounter;
    private final Counter sentBackupCounter;
    private final Counter failedBackupCounter;
    private final Map<String, Counter> failedCountersByCode = new ConcurrentHashMap<>();
    private final Map<String, Timer> timersByRoute = new ConcurrentHashMap<>();

    ApiMetrics(MeterRegistry registry, UpdateTimer updateTimer) {
        this.updateTimer = updateTimer;
        this.registry = registry;
        appliedCounter = createCounter("applied", "OK");
        supersededCounter = createCounter("superseded", "OK");
        sentBackupCounter = registry.counter("skyline.backups", "outcome", "sent");
        failedBackupCounter = registry.counter("skyline.backups", "outcome", "failed");
    }

    /** A decorator. The label is the pattern of the route, so a client cannot add series. */
    HttpResponse serveTimed(HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
        String route = context.config().route().patternString();
        if (timersByRoute.containsKey(route) || TIMED_ROUTES.matcher(route).matches()) {
            Timer timer = timersByRoute.computeIfAbsent(route, this::createTimer);
            var _ = context.log()
                    .whenComplete()
                    .thenAccept(log -> timer.record(log.totalDurationNanos(), TimeUnit.NANOSECONDS));
        }
        return delegate.serve(context, request);
    }

    UpdateTimer.Attempt startAttempt(UpdateRequest request) {
        return updateTimer.startAttempt(request);
    }

    void countResults(UpdateResponse response) {
        int appliedCount = 0;
        int supersededCount = 0;
        for (UpdateResult result : response.getResultsList()) {
            if (result.hasClusterTimeMs()) {
                // The first attempt of every client gets this result, and is repeated.
                continue;
            }
            if (result.hasError()) {
                countFailures(result.getError().getCode(), 1);
            } else if (result.getApplied()) {
                appliedCount++;
            } else {
                supersededCount++;
            }
        }
        appliedCounter.increment(appliedCount);
        supersededCounter.increment(supersededCount);
    }

    void countBackup(boolean isSent) {
        (isSent ? sentBackupCounter : failedBackupCounter).increment();
    }

    void countFailures(String code, int updateCount) {
        failedCountersByCode
                .computeIfAbsent(code, _ -> createCounter("failed", code))
                .increment(updateCount);
    }

    private Counter createCounter(String outcome, String code) {
        return registry.counter("skyline.gateway.updates", "outcome", outcome, "code", code);
    }

    private Timer createTimer(String route) {
        return Timer.builder("skyline.gateway.request")
                .tag("route", route)
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
    }
}
