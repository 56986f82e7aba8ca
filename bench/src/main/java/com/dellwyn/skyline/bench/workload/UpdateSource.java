package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;

/** An endless stream of updates on the virtual clock, which also gives any {@code observed_at_ms}. */
interface UpdateSource {
    /** The period of bursts, repricings of all trucks and a provider's outage. */
    double STRESS_PERIOD_SECONDS = 60;

    /** The time within that period at which each of them adds its load. */
    double STRESS_START_SECONDS = 20;

    /** Returns the time at which the next update is due. It never decreases, and is infinite if there is none. */
    double getNextSeconds();

    Update createNextUpdate();
}
