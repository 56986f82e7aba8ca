package com.dellwyn.skyline.bench.measure;

/** The scalar figures of a run, and how the values of two shards combine. */
public enum Figure {
    TRUCK_COUNT,
    QUERY_COUNT,
    CONNECTION_COUNT,
    UPDATES_SCHEDULED,
    UPDATES_ACKNOWLEDGED,
    UPDATES_FAILED,
    QUERIES_FAILED,
    HOLDS_WON,
    HOLDS_LOST,
    HOLDS_FAILED,
    DISCONNECTS,
    QUERIES_RESET,
    STALE_ANSWERS,
    CUT_REGRESSIONS,
    ANSWERS_VERIFIED,
    ANSWERS_WRONG,
    ANSWERS_SKIPPED,
    VERIFIED_MEMBERS,
    EGRESS_BYTES,
    DRIVER_CORES,
    SERVER_CORES,
    SERVER_RSS_BYTES,
    SERVER_UPDATES_APPLIED,
    SERVER_CHANGES_SHIPPED,
    SERVER_CHANGES_FILTERED,
    SERVER_REFETCHES,
    ZONE_COUNT,
    MAX_ZONE_CANDIDATES,
    END_TO_END_MAX_MS,
    WARMUP_END_TO_END_MAX_MS,
    FRESHNESS_MAX_MS,
    FLEET_LOAD_SECONDS,
    INITIAL_SUBSCRIBE_SECONDS,
    START_DELAY_SECONDS,
    DRAIN_SECONDS,
    OVERLOAD_OFFERED,
    OVERLOAD_SERVED,
    OVERLOAD_REFUSED;

    double combine(double first, double second) {
        return switch (this) {
            case END_TO_END_MAX_MS,
                    WARMUP_END_TO_END_MAX_MS,
                    FRESHNESS_MAX_MS,
                    FLEET_LOAD_SECONDS,
                    INITIAL_SUBSCRIBE_SECONDS,
                    START_DELAY_SECONDS,
                    DRAIN_SECONDS -> Math.max(first, second);
            default -> first + second;
        };
    }
}
