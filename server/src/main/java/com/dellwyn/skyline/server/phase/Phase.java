package com.dellwyn.skyline.server.phase;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.LongStream;

/** A part of an update's delay that one node measures with its own clock. */
public enum Phase {
    /** At a gateway, from the first attempt until an attempt is admitted. */
    ADMISSION,
    /** At a gateway, from the admission until the response. It contains the next two. */
    WRITE,
    /** At a leader, from the receipt of a batch until its proposal. */
    PROPOSAL_WAIT,
    /** At a leader, from the proposal until the entry is replicated and applied. */
    COMMIT,
    /** At a gateway, from the response until a query's zone has sent a cut with the update. It overlaps the next four. */
    PROPAGATION,
    /**
     * At a replica that streams candidates, from the application of an entry until a tick of the partition's engine
     * takes it.
     */
    SEAL_WAIT,
    /** That tick. */
    SEAL,
    /** At a coordinator, from the receipt of a candidate batch until a tick of the zone takes it. */
    CUT_WAIT,
    /** That tick, and any further ticks of a refetch. */
    EVALUATION,
    /** At a gateway, from the receipt of that cut until the write to the query's client. */
    FLUSH_WAIT;

    private static final Duration[] BUCKETS = LongStream.of(
                    1, 2, 3, 5, 7, 10, 15, 20, 30, 40, 50, 70, 100, 130, 160, 200, 250, 300, 400, 500, 700, 1_000,
                    1_500, 2_000, 3_000, 5_000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** Returns the builder of a histogram with the buckets of the phases. */
    public static Timer.Builder buildHistogram(String name) {
        return Timer.builder(name).serviceLevelObjectives(BUCKETS);
    }

    public Timer registerHistogram(MeterRegistry registry) {
        return buildHistogram("skyline.phase").tag("phase", getLabel()).register(registry);
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
