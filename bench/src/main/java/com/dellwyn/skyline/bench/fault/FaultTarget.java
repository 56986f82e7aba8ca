package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.bench.history.Impact;

/** The most that clients should notice of one event, from its start to the end of the recovery. */
public enum FaultTarget {
    CRASH(1_500, 0.5),
    /** A node that is slow or unreachable, and closes no connection. */
    GRAY_FAILURE(2_000, 0.5),
    SITE_LOSS(5_000, 1),
    PLANNED_CHANGE(1_000, 0);

    private final long maxDelayMs;
    private final double resetLimitPercent;

    FaultTarget(long maxDelayMs, double resetLimitPercent) {
        this.maxDelayMs = maxDelayMs;
        this.resetLimitPercent = resetLimitPercent;
    }

    public boolean isMetBy(Impact impact) {
        return impact.maxMs() <= maxDelayMs
                && (impact.resetPercent() == 0 || impact.resetPercent() < resetLimitPercent);
    }

    @Override
    public String toString() {
        return "%d ms, %s"
                .formatted(maxDelayMs, resetLimitPercent == 0 ? "no reset" : "under " + resetLimitPercent + "% reset");
    }
}
