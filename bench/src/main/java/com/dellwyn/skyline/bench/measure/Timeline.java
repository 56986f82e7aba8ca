package com.dellwyn.skyline.bench.measure;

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

    public void recordLatency(Latency latency, long scheduledNanos) {
        selectWindow(scheduledNanos).recordLatency(latency, scheduledNanos);
    }
}
