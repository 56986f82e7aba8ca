package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Interval;

/**
 * What the clients noticed in one interval.
 *
 * @param p99Ms the 99th percentile of the end-to-end delay of the updates that were scheduled in the interval
 * @param maxMs the maximum of that delay
 * @param latePercent the share of query time in which one of those updates was over 2 s late
 * @param resetPercent the share of the standing queries that were reset in the interval
 */
public record Impact(long p99Ms, long maxMs, double latePercent, double resetPercent) {
    /** A fault can delay an update that was scheduled this long before it. */
    public static final long FAULT_MARGIN_NS = 2_000_000_000;

    /** Returns the interval whose impact belongs to a fault that starts at {@code faultNs}, up to {@code endNs}. */
    public static Interval createFaultInterval(long faultNs, long endNs) {
        return new Interval(faultNs - FAULT_MARGIN_NS, endNs);
    }
}
