package com.dellwyn.skyline.bench.measure;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * When queries lacked an update that was over 2 s late, per slot of 100 ms. Slot 0 starts 2 s after the start of the
 * window, and slots without lateness are absent.
 *
 * @param queryNanos the late time, summed over the queries
 * @param unacknowledgedNanos the time in which a late update had no acknowledgement. That makes every query late,
 *     including the queries of other drivers.
 */
public record Lateness(Map<Integer, Long> queryNanos, Map<Integer, Long> unacknowledgedNanos) {
    static final long SLOT_NANOS = 100_000_000;

    /** Combines the results of two drivers whose windows started at the same time. */
    public Lateness mergeWith(Lateness other) {
        return new Lateness(
                mergeSlots(queryNanos, other.queryNanos, Long::sum),
                mergeSlots(unacknowledgedNanos, other.unacknowledgedNanos, Math::max));
    }

    /** Returns the late share of the time of {@code queryCount} queries in a window of {@code durationSeconds}. */
    public double computePercent(long queryCount, double durationSeconds) {
        Map<Integer, Long> slots = new TreeMap<>(queryNanos);
        unacknowledgedNanos.forEach((slot, nanos) -> slots.merge(slot, nanos * queryCount, Math::max));
        double lateSeconds =
                slots.values().stream().mapToDouble(nanos -> nanos / 1e9).sum();
        return 100 * lateSeconds / (queryCount * durationSeconds);
    }

    private static Map<Integer, Long> mergeSlots(
            Map<Integer, Long> first, Map<Integer, Long> second, BinaryOperator<Long> combiner) {
        Map<Integer, Long> merged = new TreeMap<>(first);
        second.forEach((slot, nanos) -> merged.merge(slot, nanos, combiner));
        return merged;
    }
}
