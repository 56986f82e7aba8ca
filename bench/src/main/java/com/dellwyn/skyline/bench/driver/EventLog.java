package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.Figure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the failures of a run, and logs the first few of each kind. Thread-safe. */
final class EventLog {
    private static final int MAX_LOGGED_EVENTS = 3;

    private final Consumer<String> log;
    private final Map<Figure, AtomicLong> counts = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    EventLog(Consumer<String> log) {
        this.log = log;
    }

    void recordEvent(Figure figure, Supplier<String> message) {
        if (!isClosed && countEvent(figure) <= MAX_LOGGED_EVENTS) {
            log.accept(message.get());
        }
    }

    /** Counts an event that is no failure, and returns the new count. */
    long countEvent(Figure figure) {
        return counts.computeIfAbsent(figure, _ -> new AtomicLong()).incrementAndGet();
    }

    /** Ignores later events, such as the errors that closing the connections causes. */
    void close() {
        isClosed = true;
    }

    long getCount(Figure figure) {
        AtomicLong count = counts.get(figure);
        return count == null ? 0 : count.get();
    }

    void addCountsTo(Map<Figure, Double> figures) {
        counts.forEach((figure, count) -> figures.merge(figure, count.doubleValue(), Double::sum));
    }
}
