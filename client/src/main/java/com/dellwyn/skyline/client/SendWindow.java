package com.dellwyn.skyline.client;

/**
 * Limits the updates that a writer has in flight. A cluster that cannot finish any of them before they time out would
 * otherwise get all of them again, forever. The limit halves with each slow batch during which no update at all
 * completed, so one failed gateway or partition does not lower it. A refused batch lowers it to the
 * other updates in flight. It grows by one with each result, or more slowly once a batch was refused. Not thread-safe.
 */
final class SendWindow {
    private static final int MIN_UPDATE_COUNT = 100;

    private static final int MIN_UPDATE_COUNT_AFTER_REFUSAL = 10_000;
    private static final int GROWTH_DIVISOR_AFTER_REFUSAL = 16;

    private final long slowBatchNanos;
    private long maxUpdateCount = Integer.MAX_VALUE;
    private int growthDivisor = 1;
    private long inFlightUpdateCount;
    private long lastCompletionNanos;

    SendWindow(long slowBatchNanos, long nowNanos) {
        this.slowBatchNanos = slowBatchNanos;
        this.lastCompletionNanos = nowNanos;
    }

    long getFreeUpdateCount() {
        return maxUpdateCount - inFlightUpdateCount;
    }

    void onBatchSent(int updateCount) {
        inFlightUpdateCount += updateCount;
    }

    /** Precedes {@link #onBatchEnded} for a batch that got RESOURCE_EXHAUSTED, unless another gateway can take it. */
    void onBatchRefused(int updateCount) {
        maxUpdateCount = Math.min(
                maxUpdateCount,
                Math.max(MIN_UPDATE_COUNT_AFTER_REFUSAL, Math.min(maxUpdateCount, inFlightUpdateCount) - updateCount));
        growthDivisor = GROWTH_DIVISOR_AFTER_REFUSAL;
    }

    void onBatchEnded(int updateCount, int completedCount, long sentNanos, long nowNanos) {
        if (completedCount > 0) {
            lastCompletionNanos = nowNanos;
            maxUpdateCount += (completedCount + growthDivisor - 1) / growthDivisor;
        } else if (nowNanos - sentNanos >= slowBatchNanos && lastCompletionNanos - sentNanos <= 0) {
            maxUpdateCount = Math.max(MIN_UPDATE_COUNT, Math.min(maxUpdateCount, inFlightUpdateCount) / 2);
        }
        inFlightUpdateCount -= updateCount;
    }
}
