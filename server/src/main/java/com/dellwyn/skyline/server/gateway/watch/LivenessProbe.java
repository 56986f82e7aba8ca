package com.dellwyn.skyline.server.gateway.watch;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Distinguishes a slow coordinator from a dead or unreachable one, by pings while its stream is silent. Leaving a slow
 * one would add the work of a failover to a cluster that is short of CPU time. Its clock is the sum of the intervals
 * passed to {@link #advance}. Confined to the link's event loop.
 */
final class LivenessProbe {
    static final long PING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** How long a response shows that the node is alive. */
    static final long VALIDITY_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** Pings use another connection, so the stream alone may be broken. */
    static final long MAX_SILENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private final Consumer<Runnable> pingSender;
    private long silenceNs;
    private long nextPingNs = PING_INTERVAL_NS;
    private long validUntilNs;
    private long messageCount;

    /** {@code pingSender} runs its argument on the event loop if the node responds. */
    LivenessProbe(Consumer<Runnable> pingSender) {
        this.pingSender = pingSender;
    }

    void onMessage() {
        messageCount++;
        silenceNs = 0;
        nextPingNs = PING_INTERVAL_NS;
        validUntilNs = 0;
    }

    void advance(long elapsedNs) {
        silenceNs += elapsedNs;
        if (silenceNs >= nextPingNs && silenceNs < MAX_SILENCE_NS) {
            nextPingNs = silenceNs + PING_INTERVAL_NS;
            long messageCountAtPing = messageCount;
            pingSender.accept(() -> {
                if (messageCount == messageCountAtPing) {
                    validUntilNs = Math.min(silenceNs + VALIDITY_NS, MAX_SILENCE_NS);
                }
            });
        }
    }

    /** Returns whether the node has recently answered a ping of the current silence. */
    boolean isAlive() {
        return silenceNs < validUntilNs;
    }
}
