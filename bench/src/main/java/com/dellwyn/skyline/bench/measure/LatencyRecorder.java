package com.dellwyn.skyline.bench.measure;

import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A thread-safe histogram of durations in microseconds, striped so that event loops rarely share a lock. */
public final class LatencyRecorder {
    private static final int STRIPE_COUNT = 31;

    private final Histogram[] stripes = new Histogram[STRIPE_COUNT];
    private final Histogram total = createHistogram();

    public LatencyRecorder() {
        Arrays.setAll(stripes, _ -> createHistogram());
    }

    public static Histogram createHistogram() {
        return new Histogram(3);
    }

    /** Records a duration. A negative one counts as 0. */
    public void recordNanos(long nanos) {
        Histogram stripe = stripes[(int) (Thread.currentThread().threadId() % STRIPE_COUNT)];
        synchronized (stripe) {
            stripe.recordValue(Math.max(0, nanos) / 1_000);
        }
    }

    /** Returns the durations recorded since the previous call of this method or of {@link #getTotal}. */
    public synchronized Histogram takeInterval() {
        Histogram interval = createHistogram();
        for (Histogram stripe : stripes) {
            synchronized (stripe) {
                interval.add(stripe);
                stripe.reset();
            }
        }
        total.add(interval);
        return interval;
    }

    public synchronized Histogram getTotal() {
        takeInterval();
        return total.copy();
    }
}
