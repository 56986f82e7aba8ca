package com.dellwyn.skyline.bench.workload;

import java.util.Locale;

/** The named workloads. */
public enum WorkloadKind {
    /** Price, rating and hours are independent. */
    INDEPENDENT,
    /** Price, rating and hours trade off. */
    ANTICORRELATED,
    /** Anti-correlated, plus dominant trucks that are removed and return. */
    RESURFACE,
    /** Anti-correlated, plus many trucks and pickups within 2 km of one port. */
    HOTSPOT;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
