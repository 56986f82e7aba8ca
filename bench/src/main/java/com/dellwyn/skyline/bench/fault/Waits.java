package com.dellwyn.skyline.bench.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Delays and polling on the monotonic clock. */
final class Waits {
    private static final long POLL_INTERVAL_MS = 100;

    private Waits() {}

    static void sleepMs(long delayMs) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMs));
    }

    /** Returns false if {@code timeout} expires first. */
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > timeout.toNanos()) {
                return false;
            }
            sleepMs(POLL_INTERVAL_MS);
        }
        return true;
    }
}
