package com.dellwyn.skyline.server.transport;

import com.google.common.util.concurrent.RateLimiter;
import java.security.Security;
import java.util.logging.Logger;

/** The process-wide settings for peers that are addressed by host name. Names are resolved only to connect. */
public final class NameResolution {
    /** By default, gRPC and the JDK keep a replaced machine's address for 30 s each, and a failed lookup for 10 s. */
    private static final String CACHE_TTL_SECONDS = "1";

    private static final String CACHE_TTL_PROPERTY = "networkaddress.cache.ttl";
    private static final double WARNINGS_PER_SECOND = 0.1;

    /** The log manager references its loggers only weakly, and would lose the filter. */
    private static final Logger CHANNEL_LOGGER = Logger.getLogger("io.grpc.internal.ManagedChannelImpl");

    private NameResolution() {}

    /** Must be called before the process resolves its first name. */
    public static void configureProcess() {
        System.setProperty(CACHE_TTL_PROPERTY, CACHE_TTL_SECONDS);
        Security.setProperty(CACHE_TTL_PROPERTY, CACHE_TTL_SECONDS);
        Security.setProperty("networkaddress.cache.negative.ttl", CACHE_TTL_SECONDS);
        // gRPC logs a stack trace for each failed lookup, and each reconnection attempt makes one.
        RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
        CHANNEL_LOGGER.setFilter(record ->
                !String.valueOf(record.getMessage()).contains("Failed to resolve name") || warnings.tryAcquire());
    }
}
