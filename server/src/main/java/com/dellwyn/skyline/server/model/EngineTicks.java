package com.dellwyn.skyline.server.model;

import com.google.common.util.concurrent.RateLimiter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports slow ticks of the engines. */
public final class EngineTicks {
    private static final Logger LOG = LoggerFactory.getLogger(EngineTicks.class);
    private static final long MIN_LOGGED_LATENCY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final RateLimiter LOG_LIMITER = RateLimiter.create(1);

    private EngineTicks() {}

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
