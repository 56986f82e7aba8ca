package com.dellwyn.skyline.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the updates that a writer has in flight. A cluster that cannot finish any of them before they time out would
 * otherwise get all of them again, forever. The limit halves with each slow batch during which no update at all
 * completed, so one failed gateway or partition does not lower it. A refused batch lowers it to the
 * other updates in flight. It grows by one with each result, or more slowly for a second after a refusal. Not thread-safe.
 */
final class SendWindow {
    private static final int MIN_UPDATE_COUNT = 100;

    private static final int MIN_UPDATE_COUNT_AFTER_REFUSAL = 10_000;
    private static final int GROWTH_DIVISOR_AFTER_REFUSAL = 16;

    /** Gateways revise their limits each second. Longer slow growth would leave their capacity to the writers that were not refused. */
    private static final long SLOW_GROWTH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long slowBatchNanos;
    private long maxUpdateCount = Integer.MAX_VALUE;
    private long slowGrowthEndNanos;
    private long inFlightUpdateCount;
    private long lastCompletionNanos;

    SendWindow(long slowBatchNanos, long nowNanos) {
        this.slowBatchNanos = slowBatchNanos;
        this.lastCompletionNanos = nowNanos;
        this.slowGrowthEndNanos = nowNanos;
    }

    long getFreeUpdateCount() {
        return maxUpdateCount - inFlightUpdateCount;
    }

    void onBatchSent(int updateCount) {
        inFlightUpdateCount += updateCount;
    }

    /** Precedes {@link #onBatchEnded} for a batch that got RESOURCE_EXHAUSTED, unless another gateway can take it. */
    void onBatchRefused(int updateCount, long nowNanos) {
        maxUpdateCount = Math.min(
                maxUpdateCount,
                Math.max(MIN_UPDATE_COUNT_AFTER_REFUSAL, Math.min(maxUpdateCount, inFlightUpdateCount) - updateCount));
        slowGrowthEndNanos = nowNanos + SLOW_GROWTH_NANOS;
    }

    void onBatchEnded(int updateCount, int completedCount, long sentNanos, long nowNanos) {
        if (completedCount > 0) {
            lastCompletionNanos = nowNanos;
            int growthDivisor = nowNanos - slowGrowthEndNanos < 0 ? GROWTH_DIVISOR_AFTER_REFUSAL : 1;
            maxUpdateCount += (completedCount + growthDivisor - 1) / growthDivisor;
        } else if (nowNanos - sentNanos >= slowBatchNanos && lastCompletionNanos - sentNanos <= 0) {
            maxUpdateCount = Math.max(MIN_UPDATE_COUNT, Math.min(maxUpdateCount, inFlightUpdateCount) / 2);
        }
        inFlightUpdateCount -= updateCount;
    }
}
