package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.Ticks;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When the engines run. All partitions seal together, just after their commits, so that their batches share network
 * writes. Zones follow when those batches have arrived. The properties trade freshness for CPU time; see
 * journal/tick-lengths.md.
 */
public final class EngineTicks {
    public static final Duration PERIOD =
            Duration.ofMillis(Long.getLong("skyline.sealIntervalMs", Math.max(50, 25L * Ticks.FACTOR)));

    /** A loaded zone skips ticks so that it publishes at most one cut in this time. */
    public static final Duration PUBLISH_INTERVAL = Duration.ofMillis(Long.getLong("skyline.publishIntervalMs", 100));

    private static final Duration SEAL_PHASE = Duration.ofMillis(15 + 15L * Ticks.FACTOR);
    private static final Duration ZONE_PHASE = SEAL_PHASE.plusMillis(10 + 5L * Ticks.FACTOR);

    private static final Logger LOG = LoggerFactory.getLogger(EngineTicks.class);
    private static final long MIN_LOGGED_LATENCY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final RateLimiter LOG_LIMITER = RateLimiter.create(1);

    private EngineTicks() {}

    public static long computeSealDelayNanos(NodeRuntime runtime) {
        return Ticks.computeDelayNanos(runtime, PERIOD, SEAL_PHASE);
    }

    public static long computeZoneDelayNanos(NodeRuntime runtime) {
        return Ticks.computeDelayNanos(runtime, PERIOD, ZONE_PHASE);
    }

    /** Logs some of the ticks that end over a second after they were due. */
    public static void logIfSlow(Supplier<String> engineName, long dueNs, long startNs, long endNs) {
        if (endNs - dueNs > MIN_LOGGED_LATENCY_NS && LOG_LIMITER.tryAcquire()) {
            LOG.warn(
                    "A tick of {} took {} ms, after {} ms in its queue",
                    engineName.get(),
                    TimeUnit.NANOSECONDS.toMillis(endNs - startNs),
                    TimeUnit.NANOSECONDS.toMillis(startNs - dueNs));
        }
    }
}
