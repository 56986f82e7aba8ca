package com.dellwyn.skyline.bench.measure;

import org.HdrHistogram.Histogram;

/**
 * The two consecutive windows of a run. The load starts with the warm-up, and continues after the measured window until
 * that window's operations and pairs have ended.
 */
public record Timeline(Measurement warmup, Measurement measured) {
    public long getLoadStartNanos() {
        return warmup.getStartNanos();
    }

    /** Returns the window that receives events of the time {@code nanos}. */
    public Measurement selectWindow(long nanos) {
        return nanos < measured.getStartNanos() ? warmup : measured;
    }

    /** Passes a query's cut to both windows, because an update's pairs can end after its window. */
    public void recordHeldCut(int queryIndex, long[] cut) {
        warmup.getEndToEnd().onCut(queryIndex, cut);
        measured.getEndToEnd().onCut(queryIndex, cut);
    }

    /** Returns the latencies that ended since the previous call, in both windows: a late driver is still in the warm-up. */
    public Histogram takeInterval(Latency latency) {
        Histogram interval = warmup.getRecorder(latency).takeInterval();
        interval.add(measured.getRecorder(latency).takeInterval());
        return interval;
    }

    /** Returns the same for the maximum of the end-to-end delay. */
    public long takeIntervalMaxNanos() {
        return Math.max(
                warmup.getEndToEnd().takeIntervalMaxNanos(),
                measured.getEndToEnd().takeIntervalMaxNanos());
    }

    public void recordLatency(Latency latency, long scheduledNanos) {
        selectWindow(scheduledNanos).recordLatency(latency, scheduledNanos);
    }
}
