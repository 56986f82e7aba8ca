package com.dellwyn.skyline.server.router;

import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Limits a gateway's pending updates to those that the cluster has recently finished in a second, so that an overload
 * is refused at once instead of timing out in a queue. The limit grows while the updates take less than that. See
 * journal/overload-and-cold-start.md. Thread-safe.
 */
final class UpdateAdmission {
    static final int MIN_LIMIT = 40_000;
    /** Divided among the nodes, so that all gateways of a large cluster together do not start with too long a queue. */
    private static final int MIN_CLUSTER_LIMIT = 3 * MIN_LIMIT;

    /** A gateway with fewer pending updates accepts a request of any size. */
    private static final int MIN_REFUSING_COUNT = 10_000;

    private static final int MAX_LIMIT = 250_000;

    /** Smaller requests may exceed the limit, so that a bulk load or a failover does not lock out live traffic. */
    private static final int MIN_BULK_UPDATE_COUNT = 1_000;

    private static final int SMALL_REQUEST_LIMIT_FACTOR = 2;
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The limit outlasts a failover, during which few updates finish. */
    private static final double DECAY_PER_WINDOW = 0.85;

    private final LongSupplier nanoClock;
    private final IntSupplier nodeCount;
    private final Counter refusals;
    private long windowStartNanos;
    private int finishedCount;
    private int recentRate;
    private int pendingCount;

    UpdateAdmission(LongSupplier nanoClock, IntSupplier nodeCount, Counter refusals) {
        this.refusals = refusals;
        this.nodeCount = nodeCount;
        this.nanoClock = nanoClock;
        windowStartNanos = nanoClock.getAsLong();
    }

    synchronized int getPendingCount() {
        return pendingCount;
    }

    /** Throws RESOURCE_EXHAUSTED if a request of {@code updateCount} updates would be refused now. */
    synchronized void checkCapacity(int updateCount) {
        advanceWindow();
        int minLimit = Math.clamp(MIN_CLUSTER_LIMIT / Math.max(1, nodeCount.getAsInt()), MIN_REFUSING_COUNT, MIN_LIMIT);
        int limit = Math.max(minLimit, recentRate);
        int maxCount = updateCount < MIN_BULK_UPDATE_COUNT ? SMALL_REQUEST_LIMIT_FACTOR * limit : limit;
        if (pendingCount >= MIN_REFUSING_COUNT && pendingCount + updateCount > maxCount) {
            refusals.increment();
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
            double peak = Math.max(recentRate * DECAY_PER_WINDOW, finishedCount);
            recentRate =
                    Math.clamp((long) (peak * Math.pow(DECAY_PER_WINDOW, (double) (windowCount - 1))), 0, MAX_LIMIT);
            windowStartNanos += windowCount * WINDOW_NANOS;
            finishedCount = 0;
        }
    }
}
