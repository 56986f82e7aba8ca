package com.dellwyn.skyline.bench.measure;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * What is recorded for one time window. An operation belongs to the window that holds its scheduled time, and a
 * freshness pair to the one that holds its acknowledgement; both may end later. Thread-safe.
 */
public final class Measurement {
    private final long startNanos;
    private final long endNanos;
    private final FreshnessTracker freshness;
    private final Map<Latency, LatencyRecorder> recorders = new EnumMap<>(Latency.class);
    private final LongAdder scheduledCount = new LongAdder();
    private final LongAdder acknowledgedCount = new LongAdder();

    public Measurement(long startNanos, long endNanos, FreshnessTracker freshness) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        this.freshness = freshness;
        for (Latency latency : Latency.values()) {
            recorders.put(latency, latency == Latency.FRESHNESS ? freshness.getRecorder() : new LatencyRecorder());
        }
    }

    public long getStartNanos() {
        return startNanos;
    }

    public long getEndNanos() {
        return endNanos;
    }

    public boolean containsTime(long nanos) {
        return nanos >= startNanos && nanos < endNanos;
    }

    /** Records the time from {@code scheduledNanos} until now, if {@code scheduledNanos} is in the window. */
    public void recordLatency(Latency latency, long scheduledNanos) {
        if (containsTime(scheduledNanos)) {
            getRecorder(latency).recordNanos(System.nanoTime() - scheduledNanos);
        }
    }

    public void onUpdateScheduled(long scheduledNanos) {
        if (containsTime(scheduledNanos)) {
            scheduledCount.increment();
        }
    }

    public void onAcknowledgement(int partition, long sequence) {
        if (containsTime(System.nanoTime())) {
            acknowledgedCount.increment();
            freshness.onAcknowledgement(partition, sequence);
        }
    }

    public long getScheduledCount() {
        return scheduledCount.sum();
    }

    public long getAcknowledgedCount() {
        return acknowledgedCount.sum();
    }

    public FreshnessTracker getFreshness() {
        return freshness;
    }

    public LatencyRecorder getRecorder(Latency latency) {
        return Objects.requireNonNull(recorders.get(latency));
    }
}
