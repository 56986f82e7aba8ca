package com.dellwyn.skyline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long SECOND = 1_000_000_000;

    private long nowNanos;

    @Test
    void intervalOfTheMeasuredWindowShowsLateUpdatesOfTheWarmup() {
        Timeline timeline = new Timeline(createWindow(0), createWindow(10 * SECOND));
        EndToEndTracker warmup = timeline.warmup().getEndToEnd();
        EndToEndTracker.PendingUpdate update = warmup.onScheduled(SECOND);
        nowNanos = 16 * SECOND;
        warmup.onAcknowledgement(update, 0, 1);
        timeline.recordHeldCut(0, new long[] {1});

        assertThat(timeline.takeIntervalMaxNanos()).isEqualTo(15 * SECOND);
        assertThat(timeline.takeInterval(Latency.END_TO_END).getTotalCount()).isEqualTo(1);
        assertThat(timeline.measured().getEndToEnd().finish().maxNanos()).isZero();
    }

    private Measurement createWindow(long startNanos) {
        long endNanos = startNanos + 10 * SECOND;
        return new Measurement(
                startNanos,
                endNanos,
                new FreshnessTracker(1, 1, 1, () -> nowNanos),
                new EndToEndTracker(startNanos, endNanos, 1, 1, 1, () -> nowNanos));
    }
}
