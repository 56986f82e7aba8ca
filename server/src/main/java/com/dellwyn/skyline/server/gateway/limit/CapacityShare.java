package com.dellwyn.skyline.server.gateway.limit;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the share of its usual capacity for updates that the cluster has now. It falls while most answers are about to
 * turn stale, as on nodes that lose CPU time. The writers' baselines and the {@link BurstWindow}'s minimum are multiplied by
 * it. Not thread-safe. See journal/burst-window.md.
 */
final class CapacityShare {
    /** A lag that remains at this share has another cause than updates. */
    static final double MIN_SHARE = 0.0625;

    private static final long LAGGING_AGE_NS = TimeUnit.MILLISECONDS.toNanos(1_250);

    /** A share that has fallen is kept around this age, so that it does not grow past the capacity again. */
    private static final long TARGET_AGE_NS = TimeUnit.MILLISECONDS.toNanos(900);

    private static final long FAST_GROWTH_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A mass change delays answers for less time, and slower updates would not shorten that. */
    private static final int MIN_LAGGING_TICK_COUNT = 4;

    private static final double FAST_DECAY_PER_TICK = 0.6;
    private static final double SLOW_DECAY_PER_TICK = 0.85;

    /** A lag lasts until its backlog is applied, so a faster decay would always reach the minimum and leave the zones idle. */
    private static final double LOW_SHARE = 0.35;

    private static final double LOW_SHARE_DECAY_PER_TICK = 0.93;
    private static final double SLOW_GROWTH_PER_TICK = 1.02;
    private static final double FAST_GROWTH_PER_TICK = 1.1;

    private double share = 1;
    private int laggingTickCount;

    double getShare() {
        return share;
    }

    /**
     * Must be called once per {@link WriterThrottle#TICK}.
     *
     * @param medianAgeNs 0 if it is unknown
     * @param isLagConfirmed whether most zones of the cluster lag, and neither a failure nor a cold start explains it
     */
    void onTick(long medianAgeNs, boolean isLagConfirmed) {
        laggingTickCount = medianAgeNs >= LAGGING_AGE_NS ? laggingTickCount + 1 : 0;
        share = Math.clamp(share * selectFactor(medianAgeNs, isLagConfirmed), MIN_SHARE, 1);
    }

    private double selectFactor(long medianAgeNs, boolean isLagConfirmed) {
        if (share < LOW_SHARE && medianAgeNs >= TARGET_AGE_NS) {
            return LOW_SHARE_DECAY_PER_TICK;
        }
        if (laggingTickCount >= MIN_LAGGING_TICK_COUNT && isLagConfirmed) {
            return FAST_DECAY_PER_TICK;
        }
        if (medianAgeNs >= TARGET_AGE_NS) {
            return share < 1 ? SLOW_DECAY_PER_TICK : 1;
        }
        return medianAgeNs < FAST_GROWTH_AGE_NS ? FAST_GROWTH_PER_TICK : SLOW_GROWTH_PER_TICK;
    }
}
