package com.dellwyn.skyline.server.control.agent;

import java.time.Duration;

/**
 * Delays a node's next replica if the previous retry failed too. A probe alone cannot decide that, because the deletion of
 * a failed replica frees space even on a full volume. One thread only.
 */
final class StorageRetryBackoff {
    private static final long MIN_DELAY_MS = Duration.ofSeconds(30).toMillis();
    private static final long MAX_DELAY_MS = Duration.ofMinutes(8).toMillis();

    /** A deletion this long after the last retry counts as a first failure, which has no delay. */
    private static final long RESET_INTERVAL_MS = Duration.ofMinutes(30).toMillis();

    private long delayMs;
    private long lastRetryMs;
    private long nextRetryMs = Long.MIN_VALUE;

    /** Records the deletion of a failed replica, and returns the delay in ms. All deletions between two retries get the same one. */
    long recordDeletion(long nowMs) {
        if (nowMs - lastRetryMs >= RESET_INTERVAL_MS) {
            delayMs = 0;
        }
        nextRetryMs = nowMs + delayMs;
        return delayMs;
    }

    boolean isRetryDue(long nowMs) {
        return nowMs >= nextRetryMs;
    }

    /** Records that the node has stopped reporting failures, so that control may assign it replicas. */
    void recordRetry(long nowMs) {
        lastRetryMs = nowMs;
        delayMs = Math.clamp(2 * delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
    }
}
