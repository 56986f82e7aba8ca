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

    public void recordLatency(Latency latency, long scheduledNanos) {
        selectWindow(scheduledNanos).recordLatency(latency, scheduledNanos);
    }
}
