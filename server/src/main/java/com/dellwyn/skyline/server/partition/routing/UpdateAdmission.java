package com.dellwyn.skyline.server.partition.routing;

import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits a gateway's pending updates to those that the cluster has recently finished in a second, so that an overload
 * is refused at once instead of timing out in a queue. The limit grows while the updates take less than that. See
 * journal/overload-and-cold-start.md. Thread-safe.
 */
final class UpdateAdmission {
    static final int MIN_LIMIT = 40_000;
    private static final int MAX_LIMIT = 250_000;

    /** Smaller requests may exceed the limit, so that a bulk load or a failover does not lock out live traffic. */
    private static final int MIN_BULK_UPDATE_COUNT = 1_000;

    private static final int SMALL_REQUEST_LIMIT_FACTOR = 2;
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The limit outlasts a failover, during which few updates finish. */
    private static final double DECAY_PER_WINDOW = 0.85;

    private final LongSupplier nanoClock;
    private long windowStartNanos;
    private int finishedCount;
    private int limit = MIN_LIMIT;
    private int pendingCount;

    UpdateAdmission(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        windowStartNanos = nanoClock.getAsLong();
    }

    synchronized int getPendingCount() {
        return pendingCount;
    }

    /** Throws RESOURCE_EXHAUSTED if a request of {@code updateCount} updates would be refused now. */
    synchronized void checkCapacity(int updateCount) {
        advanceWindow();
        int maxCount = updateCount < MIN_BULK_UPDATE_COUNT ? SMALL_REQUEST_LIMIT_FACTOR * limit : limit;
        if (pendingCount + updateCount > maxCount) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the gateway has %d pending updates, and currently accepts at most %d"
                            .formatted(pendingCount, maxCount))
                    .asRuntimeException();
        }
    }

    synchronized void admitUpdates(int updateCount) {
        checkCapacity(updateCount);
        pendingCount += updateCount;
    }

    synchronized void finishUpdates(int updateCount) {
        advanceWindow();
        pendingCount -= updateCount;
        finishedCount += updateCount;
    }

    private void advanceWindow() {
        long windowCount = (nanoClock.getAsLong() - windowStartNanos) / WINDOW_NANOS;
        if (windowCount > 0) {
            double peak = Math.max(limit * DECAY_PER_WINDOW, finishedCount);
            limit = Math.clamp(
                    (long) (peak * Math.pow(DECAY_PER_WINDOW, (double) (windowCount - 1))), MIN_LIMIT, MAX_LIMIT);
            windowStartNanos += windowCount * WINDOW_NANOS;
            finishedCount = 0;
        }
    }
}
