package com.dellwyn.skyline.server.control.plan;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What a planner remembers between rounds, for hysteresis. Losing it only delays or repeats a decision. */
final class PlanHistory {
    /**
     * The division of a hot zone that produced a zone.
     *
     * @param ineffectiveCount how many divisions in a row before this one did not lower the CPU time of a part
     */
    record Division(double coresBefore, boolean wasLagging, int ineffectiveCount) {}

    private record Interval(long startMs, long endMs) {}

    private record TimedDivision(Division division, long timeMs) {}

    private static final long CONDITION_RETENTION_MS = 30_000;
    private static final long ACTION_RETENTION_MS = 30 * 60_000;

    private final Map<Object, Interval> conditions = new HashMap<>();
    private final Map<Object, Long> actionTimesMs = new HashMap<>();
    private final Map<Object, TimedDivision> divisions = new HashMap<>();
    private long nowMs;

    void advanceTo(long timeMs) {
        nowMs = timeMs;
        conditions.values().removeIf(interval -> nowMs - interval.endMs() > CONDITION_RETENTION_MS);
        actionTimesMs.values().removeIf(actionMs -> nowMs - actionMs > ACTION_RETENTION_MS);
        divisions.values().removeIf(entry -> nowMs - entry.timeMs() > ACTION_RETENTION_MS);
    }

    /** Records the condition named {@code key}, and returns whether every record for {@code durationMs} was true. */
    boolean hasPersisted(Object key, boolean condition, long durationMs) {
        Interval previous = conditions.remove(key);
        if (!condition) {
            return false;
        }
        long startMs = previous == null ? nowMs : previous.startMs();
        conditions.put(key, new Interval(startMs, nowMs));
        return nowMs - startMs >= durationMs;
    }

    void recordAction(Object key) {
        actionTimesMs.put(key, nowMs);
    }

    boolean hasActedWithin(Object key, long durationMs) {
        Long actionMs = actionTimesMs.get(key);
        return actionMs != null && nowMs - actionMs < durationMs;
    }

    void recordDivision(Object key, Division division) {
        divisions.put(key, new TimedDivision(division, nowMs));
    }

    Optional<Division> findDivision(Object key) {
        return Optional.ofNullable(divisions.get(key)).map(TimedDivision::division);
    }
}
