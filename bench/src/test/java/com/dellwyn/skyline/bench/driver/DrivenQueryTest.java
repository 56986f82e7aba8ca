package com.dellwyn.skyline.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.FreshnessTracker;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.Timeline;
import org.junit.jupiter.api.Test;

class DrivenQueryTest {
    private final EventLog events = new EventLog(_ -> {});
    private final DrivenQuery query = new DrivenQuery(0, null, events);

    @Test
    void decreasingCutOrRevisionIsARegression() {
        query.onMove(Pickup.getDefaultInstance(), 0);
        deliverAnswer(1, 5, 5);
        deliverAnswer(2, 5, 6);
        assertThat(events.getCount(Figure.CUT_REGRESSIONS)).isZero();
        deliverAnswer(2, 9, 5);
        assertThat(events.getCount(Figure.CUT_REGRESSIONS)).isEqualTo(1);
        deliverAnswer(1, 9, 9);
        assertThat(events.getCount(Figure.CUT_REGRESSIONS)).isEqualTo(2);
    }

    @Test
    void skippedAndOutstandingMovesAreRecorded() {
        long nowNanos = System.nanoTime();
        var window = new Measurement(
                nowNanos,
                Long.MAX_VALUE,
                new FreshnessTracker(2, 1, 1, System::nanoTime),
                new EndToEndTracker(nowNanos, nowNanos + 1, 2, 1, 1, System::nanoTime));
        query.startMeasuring(new Timeline(window, window));
        for (int i = 0; i < 3; i++) {
            query.onMove(Pickup.getDefaultInstance(), nowNanos);
        }
        deliverAnswer(3, 1, 1);
        assertThat(window.getRecorder(Latency.MOVE).getTotal().getTotalCount()).isEqualTo(2);
        query.stopMeasuring();
        assertThat(window.getRecorder(Latency.MOVE).getTotal().getTotalCount()).isEqualTo(3);
    }

    private void deliverAnswer(int revision, long... cut) {
        query.onAnswer(PackedAnswer.getDefaultInstance(), revision, cut, false);
    }
}
