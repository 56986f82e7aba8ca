package com.dellwyn.skyline.bench.measure;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What is recorded for one time window. An operation belongs to the window that holds its scheduled time, and a
 * freshness pair to the one that holds its acknowledgement; both may end later. Thread-safe.
 */
public final class Measurement {
    private final long startNanos;
    private final long endNanos;
    private final FreshnessTracker freshness;
    private final EndToEndTracker endToEnd;
    private final Map<Latency, LatencyRecorder> recorders = new EnumMap<>(Latency.class);
    private final LongAdder scheduledCount = new LongAdder();
    private final LongAdder acknowledgedCount = new LongAdder();

    public Measurement(long startNanos, long endNanos, FreshnessTracker freshness, EndToEndTracker endToEnd) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        this.freshness = freshness;
        this.endToEnd = endToEnd;
        recorders.put(Latency.FRESHNESS, freshness.getRecorder());
        recorders.put(Latency.END_TO_END, endToEnd.getRecorder());
        for (Latency latency : Latency.values()) {
            recorders.computeIfAbsent(latency, _ -> new LatencyRecorder());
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

    /** Registers an update, and returns null if {@code scheduledNanos} is outside the window. */
    public EndToEndTracker.@Nullable PendingUpdate onUpdateScheduled(long scheduledNanos) {
        if (!containsTime(scheduledNanos)) {
            return null;
        }
        scheduledCount.increment();
        return endToEnd.onScheduled(scheduledNanos);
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

    public EndToEndTracker getEndToEnd() {
        return endToEnd;
    }

    public LatencyRecorder getRecorder(Latency latency) {
        return Objects.requireNonNull(recorders.get(latency));
    }
}
