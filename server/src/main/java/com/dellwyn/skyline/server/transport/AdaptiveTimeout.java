package com.dellwyn.skyline.server.transport;

/**
 * How long a peer may be silent before it counts as failed. A late message shows that the peer is slow,
 * and raises the timeout, which then decays. Otherwise each false timeout would add the work of a failover to a cluster
 * that is short of CPU time, and cause the next. See journal/overload-and-cold-start.md. Not thread-safe.
 */
public final class AdaptiveTimeout {
    private static final int MAX_FACTOR = 8;
    private static final int DELAY_MULTIPLIER = 3;
    private static final double HALF_LIFE_MS = 5_000;

    /** A delay of more than this many timeouts was an outage or an idle period, and predicts nothing. */
    private static final int OUTAGE_TIMEOUT_COUNT = 4;

    private final long minTimeoutMs;
    private long peakTimeoutMs;
    private long peakTimeMs;

    public AdaptiveTimeout(long minTimeoutMs) {
        this.minTimeoutMs = minTimeoutMs;
    }

    public long getTimeoutMs(long nowMs) {
        return peakTimeoutMs <= minTimeoutMs
                ? minTimeoutMs
                : Math.max(minTimeoutMs, (long) (peakTimeoutMs * Math.pow(0.5, (nowMs - peakTimeMs) / HALF_LIFE_MS)));
    }

    /** Records a silence or a round trip of {@code delayMs} that ended in a message at {@code nowMs}. */
    public void recordDelay(long delayMs, long nowMs) {
        long requiredMs = Math.min(DELAY_MULTIPLIER * delayMs, MAX_FACTOR * minTimeoutMs);
        if (requiredMs > getTimeoutMs(nowMs)
                && delayMs <= OUTAGE_TIMEOUT_COUNT * getTimeoutMs(Math.max(peakTimeMs, nowMs - delayMs))) {
            peakTimeoutMs = requiredMs;
            peakTimeMs = nowMs;
        }
    }
}
