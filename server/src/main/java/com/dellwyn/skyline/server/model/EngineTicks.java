package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.google.common.collect.Comparators;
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
    /** Lengthens the period of seals and cuts. */
    private static final Duration MIN_PERIOD = Duration.ofMillis(Long.getLong("skyline.sealIntervalMs", 0));

    /** A loaded zone skips ticks so that it publishes at most one cut in this time. A tick visits most dense trucks
     * however short it is, so their zone takes twice as long. */
    private static final Duration PUBLISH_INTERVAL = Duration.ofMillis(Long.getLong("skyline.publishIntervalMs", 100));

    private static final Logger LOG = LoggerFactory.getLogger(EngineTicks.class);
    private static final long MIN_LOGGED_LATENCY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final RateLimiter LOG_LIMITER = RateLimiter.create(1);

    private EngineTicks() {}

    public static long computeSealDelayNanos(NodeRuntime runtime) {
        return lengthenTick(runtime.getTickSchedule().seal()).computeDelayNanos(runtime);
    }

    public static long computeZoneDelayNanos(NodeRuntime runtime) {
        return lengthenTick(runtime.getTickSchedule().zone()).computeDelayNanos(runtime);
    }

    /** Returns the least time between two cuts of a zone. The timer is not exact, so half a period is left out. */
    public static long computeMinCutGapNanos(NodeRuntime runtime, boolean isDense) {
        Duration period = lengthenTick(runtime.getTickSchedule().zone()).period();
        return PUBLISH_INTERVAL
                .multipliedBy(isDense ? 2 : 1)
                .minus(period.dividedBy(2))
                .toNanos();
    }

    private static Tick lengthenTick(Tick tick) {
        return new Tick(Comparators.max(MIN_PERIOD, tick.period()), tick.phase());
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
