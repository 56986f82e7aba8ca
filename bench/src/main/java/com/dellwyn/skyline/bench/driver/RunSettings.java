package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.transport.Protocol;
import com.dellwyn.skyline.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;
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
        double oneShotsPerSecond) {}
