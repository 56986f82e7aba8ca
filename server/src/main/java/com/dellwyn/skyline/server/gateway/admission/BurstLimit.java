package com.dellwyn.skyline.server.gateway.admission;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the updates that a gateway admits before the backlog that they cause can be reported. The bound follows the rate of
 * the earlier updates, so the rate can grow fourfold per report delay. Not thread-safe.
 */
final class BurstLimit {
    /** From the admission of an update until a gateway knows that it has caused a backlog. */
    private static final long REPORT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A cluster that the earlier rate loads by half applies this many seconds of that rate in 1.5 s. */
    private static final double MAX_BURST_DURATION_S = 3;

    private static final double RATE_TIME_CONSTANT_NS = TimeUnit.SECONDS.toNanos(20);

    private record Admission(long timeNs, int updateCount) {}

    private final long minUpdateCount;
    private final Queue<Admission> recentAdmissions = new ArrayDeque<>();
    private final Queue<Admission> reportedAdmissions = new ArrayDeque<>();
    private long recentCount;
    private long reportedCount;
    private double peakRate;
    private long lastUpdateNs;

    /** {@code minUpdateCount} is the bound of an idle gateway. */
    BurstLimit(long minUpdateCount, long nowNs) {
        this.minUpdateCount = minUpdateCount;
        lastUpdateNs = nowNs;
    }

    boolean hasCapacity() {
        return recentCount < Math.max((double) minUpdateCount, MAX_BURST_DURATION_S * peakRate);
    }

    void addAdmission(int updateCount, long nowNs) {
        recentAdmissions.add(new Admission(nowNs, updateCount));
        recentCount += updateCount;
    }

    void advanceTime(long nowNs) {
        while (!recentAdmissions.isEmpty() && nowNs - recentAdmissions.element().timeNs() >= REPORT_DELAY_NS) {
            Admission admission = recentAdmissions.remove();
            recentCount -= admission.updateCount();
            reportedCount += admission.updateCount();
            reportedAdmissions.add(admission);
        }
        while (!reportedAdmissions.isEmpty()
                && nowNs - reportedAdmissions.element().timeNs() >= 2 * REPORT_DELAY_NS) {
            reportedCount -= reportedAdmissions.remove().updateCount();
        }
        peakRate = Math.max(
                1e9 * reportedCount / REPORT_DELAY_NS,
                peakRate * Math.exp((lastUpdateNs - nowNs) / RATE_TIME_CONSTANT_NS));
        lastUpdateNs = nowNs;
    }
}
