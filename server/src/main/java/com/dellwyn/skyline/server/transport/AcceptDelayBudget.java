package com.dellwyn.skyline.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket of the time for which a port delays new connections instead of evicting anonymous ones. Connections
 * that authenticate refund the delay, so only those without credentials exhaust it. Not thread-safe.
 */
final class AcceptDelayBudget {
    /** The bucket gains the elapsed time divided by this. */
    private static final int REFILL_DIVISOR = 32;

    /** A delay is polled, so a longer interval includes a pause of the process, in which no client can authenticate. */
    private static final long MAX_CHARGE_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final long capacityNs;
    private long balanceNs;
    private long lastUpdateNs;
    private boolean isDelaying;

    AcceptDelayBudget(long capacityNs, long nowNs) {
        this.capacityNs = capacityNs;
        balanceNs = capacityNs;
        lastUpdateNs = nowNs;
    }

    /** Ends and charges the delay in progress, or else refills the bucket. */
    void updateBalance(long nowNs) {
        long elapsedNs = nowNs - lastUpdateNs;
        refundDelay(isDelaying ? -Math.min(elapsedNs, MAX_CHARGE_NS) : elapsedNs / REFILL_DIVISOR);
        lastUpdateNs = nowNs;
        isDelaying = false;
    }

    /** After a result of true, the time between the last and the next {@link #updateBalance} is charged. */
    boolean tryStartDelay() {
        isDelaying = balanceNs > 0;
        return isDelaying;
    }

    void refundDelay(long durationNs) {
        balanceNs = Math.min(capacityNs, balanceNs + durationNs);
    }
}
