package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which nodes must give up evaluators for lack of CPU time, and when they may take some again. A node that is
 * overloaded again soon after it has taken one waits twice as long, so a cluster that is too small rarely retries.
 */
final class OverloadTracker {
    private record OverloadKey(int nodeId) {}

    private record CompilingKey(int nodeId) {}

    private record SheddingKey(int nodeId) {}

    private record AssignmentKey(int nodeId) {}

    private record Backoff(long endMs, long durationMs) {}

    /** A node reports one long tick as an overload for a second. */
    private static final long MIN_OVERLOAD_MS = 1500;

    /** An overload ends by itself once the engines are compiled, and loading the evaluators again would prolong it. */
    private static final long MIN_COMPILING_OVERLOAD_MS = 8000;

    /** The next report but one shows what the previous step has gained. */
    private static final long SHEDDING_INTERVAL_MS = 2000;

    private static final long MIN_BACKOFF_MS = 10_000;
    private static final long MAX_BACKOFF_MS = 10 * 60_000;
    private static final long RELAPSE_WINDOW_MS = 60_000;

    private final History history;
    private final Map<Integer, Backoff> backoffs = new HashMap<>();
    private final Set<Integer> overloadedIds = new HashSet<>();
    private long nowMs;

    OverloadTracker(History history) {
        this.history = history;
    }

    void recordReports(Observation observation) {
        nowMs = observation.getNowMs();
        overloadedIds.clear();
        backoffs.values().removeIf(backoff -> nowMs - backoff.endMs() > MAX_BACKOFF_MS);
        for (NodeReport report : observation.getLiveReports()) {
            int nodeId = report.getMember().getNodeId();
            boolean isLasting =
                    history.hasPersisted(new CompilingKey(nodeId), report.getOverloaded(), MIN_COMPILING_OVERLOAD_MS);
            if (history.hasPersisted(
                    new OverloadKey(nodeId),
                    report.getOverloaded() && (isLasting || !report.getCompiling()),
                    MIN_OVERLOAD_MS)) {
                overloadedIds.add(nodeId);
                long durationMs = computeBackoffMs(nodeId);
                backoffs.put(nodeId, new Backoff(nowMs + durationMs, durationMs));
            }
        }
    }

    boolean isOverloaded(int nodeId) {
        return overloadedIds.contains(nodeId);
    }

    /** Returns whether {@code nodeId} must shed evaluators in this round, and if so delays its next step. */
    boolean tryStartShedding(int nodeId) {
        boolean isDue = isOverloaded(nodeId) && !history.hasActedWithin(new SheddingKey(nodeId), SHEDDING_INTERVAL_MS);
        if (isDue) {
            history.recordAction(new SheddingKey(nodeId));
        }
        return isDue;
    }

    boolean isInBackoff(int nodeId) {
        Backoff backoff = backoffs.get(nodeId);
        return backoff != null && nowMs < backoff.endMs();
    }

    /** Records that {@code nodeId} has been given an evaluator of a warm zone. */
    void recordAssignment(int nodeId) {
        history.recordAction(new AssignmentKey(nodeId));
    }

    private long computeBackoffMs(int nodeId) {
        Backoff previous = backoffs.get(nodeId);
        if (previous == null) {
            return MIN_BACKOFF_MS;
        }
        if (nowMs < previous.endMs()) {
            return previous.durationMs();
        }
        return history.hasActedWithin(new AssignmentKey(nodeId), RELAPSE_WINDOW_MS)
                ? Math.min(2 * previous.durationMs(), MAX_BACKOFF_MS)
                : MIN_BACKOFF_MS;
    }
}
