package com.dellwyn.skyline.bench.overload;

import com.dellwyn.skyline.bench.measure.Figure;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** How the operations of an overload ended. Thread-safe. */
final class OutcomeCounts {
    final LongAdder offered = new LongAdder();
    final LongAdder served = new LongAdder();
    final LongAdder refused = new LongAdder();

    Map<Figure, Double> toFigures() {
        return Map.of(
                Figure.OVERLOAD_OFFERED, offered.doubleValue(),
                Figure.OVERLOAD_SERVED, served.doubleValue(),
                Figure.OVERLOAD_REFUSED, refused.doubleValue());
    }
}
