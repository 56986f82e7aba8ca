package com.dellwyn.skyline.bench.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts violations by promise, and keeps the first descriptions of each. Thread-safe. */
public final class Violations {
    private static final int MAX_DESCRIPTION_COUNT = 10;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<String> descriptions = new ArrayList<>();

    /** {@code timeNs} is on the history's clock. */
    public synchronized void addViolation(Promise promise, long timeNs, String description) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_DESCRIPTION_COUNT) {
            descriptions.add("%s at %s: %s".formatted(promise, History.formatSeconds(timeNs), description));
        }
    }

    public synchronized long getCount(Promise promise) {
        return counts.getOrDefault(promise, 0L);
    }

    public synchronized Set<Promise> getViolatedPromises() {
        return Set.copyOf(counts.keySet());
    }

    public synchronized List<String> getDescriptions() {
        return List.copyOf(descriptions);
    }
}
