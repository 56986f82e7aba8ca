package com.dellwyn.skyline.server.partition.clock;

import com.dellwyn.skyline.server.partition.state.ClockRules;

/** Bounds a node's wall clock minus the local monotonic clock. A sample is as wide as its round trip. */
record OffsetRange(long minMs, long maxMs) {
    boolean agreesWith(OffsetRange other) {
        return Math.abs(computeLeadMs(other)) <= ClockRules.TOLERANCE_MS;
    }

    /** Returns by how much this clock is certainly ahead of {@code other}. The result is negative if it is behind. */
    long computeLeadMs(OffsetRange other) {
        return Math.clamp(0, minMs - other.maxMs, maxMs - other.minMs);
    }

    /** Returns the intersection with {@code previous}, or this range if they are disjoint because the clock has moved. */
    OffsetRange narrowTo(OffsetRange previous) {
        return computeLeadMs(previous) == 0
                ? new OffsetRange(Math.max(minMs, previous.minMs), Math.min(maxMs, previous.maxMs))
                : this;
    }
}
