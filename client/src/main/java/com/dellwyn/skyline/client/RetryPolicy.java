package com.dellwyn.skyline.client;

import com.google.common.primitives.Ints;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides which failures are retried and after what delay. Every call of the client is idempotent. */
final class RetryPolicy {
    // A broken connection can surface as CANCELLED, INTERNAL or UNKNOWN as well as UNAVAILABLE.
    private static final Set<String> RETRYABLE_CODES =
            Set.of("UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "CANCELLED", "INTERNAL", "UNKNOWN");

    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_DOUBLING_COUNT = 4;

    private RetryPolicy() {}

    static boolean isRetryable(String code) {
        return RETRYABLE_CODES.contains(code);
    }

    /** Returns a jittered delay that doubles with {@code failureCount}, from 20 ms to 320 ms. */
    static long computeBackoffNanos(int failureCount) {
        long limitNanos = FIRST_BACKOFF_NANOS << Ints.constrainToRange(failureCount - 1, 0, MAX_DOUBLING_COUNT);
        return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
    }
}
