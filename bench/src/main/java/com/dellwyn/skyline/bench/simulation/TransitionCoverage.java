package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.zone.ZoneStates.QueryState;
import com.dellwyn.skyline.engine.zone.ZoneStates.TruckState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Counts the transitions of trucks and queries, and the pairs of events in one tick. An <em>event</em> is a {@link Cause}, or a truck's
 * entry to or exit from a state.
 */
public final class TransitionCoverage {
    /** What can precede a batch in a tick, besides the changes of trucks. */
    enum Cause {
        OPENING,
        MOVE,
        NEW_THRESHOLD,
        ONE_SHOT_QUERY,
        RESUMPTION,
        CLOSING,
        NEW_MEMORY_LIMIT
    }

    private final Map<String, Long> counts = new TreeMap<>();
    private final NavigableSet<String> tickEvents = new TreeSet<>();

    void recordCause(Cause cause) {
        tickEvents.add(cause.name());
    }

    /** Throws an AssertionError if the transition is illegal. */
    void recordTruck(TruckState before, TruckState after, boolean isChanged) {
        if (before == after) {
            return;
        }
        String name = nameTransition(before, after, isChanged);
        if (!isChanged && !before.mayBecomeUnchanged(after)) {
            throw new AssertionError("illegal transition: " + name);
        }
        counts.merge(name, 1L, Long::sum);
        tickEvents.addAll(List.of("exit from " + before, "entry to " + after));
    }

    /** Throws an AssertionError if the transition is illegal. */
    void recordQuery(QueryState before, QueryState after, boolean hasWindow) {
        String name = nameTransition(before, after, hasWindow);
        if (!before.mayBecome(after)) {
            throw new AssertionError("illegal transition: " + name);
        }
        counts.merge(name, 1L, Long::sum);
    }

    void endTick() {
        listPairs(tickEvents).forEach(pair -> counts.merge(pair, 1L, Long::sum));
        tickEvents.clear();
    }

    void addCounts(TransitionCoverage other) {
        other.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    }

    /** Returns the count of each legal transition and each pair of events, which is 0 if no tick had it. */
    public Map<String, Long> getCounts() {
        List<String> names = new ArrayList<>();
        NavigableSet<String> events = new TreeSet<>();
        for (TruckState before : TruckState.values()) {
            events.addAll(List.of("exit from " + before, "entry to " + before));
            for (TruckState after : TruckState.values()) {
                if (before != after) {
                    names.add(nameTransition(before, after, true));
                }
                if (before != after && before.mayBecomeUnchanged(after)) {
                    names.add(nameTransition(before, after, false));
                }
            }
        }
        for (QueryState before : QueryState.values()) {
            for (QueryState after : QueryState.values()) {
                if (before.mayBecome(after) && (before != QueryState.CLOSED || after != QueryState.CLOSED)) {
                    names.addAll(List.of(nameTransition(before, after, false), nameTransition(before, after, true)));
                }
            }
        }
        for (Cause cause : Cause.values()) {
            events.add(cause.name());
        }
        names.addAll(listPairs(events));
        Map<String, Long> result = new TreeMap<>();
        names.forEach(name -> result.put(name, counts.getOrDefault(name, 0L)));
        return result;
    }

    private static List<String> listPairs(NavigableSet<String> events) {
        return events.stream()
                .flatMap(first -> events.tailSet(first, false).stream().map(second -> "pair: " + first + ", " + second))
                .toList();
    }

    private static String nameTransition(TruckState before, TruckState after, boolean isChanged) {
        return (isChanged ? "changed truck: " : "unchanged truck: ") + before + " -> " + after;
    }

    private static String nameTransition(QueryState before, QueryState after, boolean hasWindow) {
        return (hasWindow ? "window: " : "query: ") + before + " -> " + after;
    }
}
