package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.Member;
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

    /** A mild overload ends by itself once the engines are compiled, and loading the evaluators again would prolong it. */
    private static final long MIN_COMPILING_OVERLOAD_MS = 8000;

    /** With more late cuts, each second of waiting leaves the writers a backlog that takes several to work off. */
    private static final double MAX_MILD_LATE_CUT_SHARE = 0.5;

    /** A stall of a compiling node makes most cuts late for a shorter time, and ends before any evaluator has stopped. */
    private static final long MIN_COMPILING_SEVERE_MS = 3000;

    private static final String SEVERE_KEY = "most cuts are late";

    /** By then the dropped evaluators have stopped, and the others have had the time to catch up. */
    private static final long SHEDDING_INTERVAL_MS = 3000;

    /** A node with less of its cores idle is overloaded together with the other nodes on its host. */
    private static final double MAX_CONTENDED_IDLE_SHARE = 0.15;

    private static final long MIN_BACKOFF_MS = 5000;
    private static final long MAX_BACKOFF_MS = 10 * 60_000;
    private static final long RELAPSE_WINDOW_MS = 60_000;

    private final PlanHistory history;
    private final Map<Integer, Backoff> backoffs = new HashMap<>();
    private final Set<Integer> overloadedIds = new HashSet<>();
    private long nowMs;
    private boolean isSevere;

    OverloadTracker(PlanHistory history) {
        this.history = history;
    }

    void recordReports(Observation observation) {
        nowMs = observation.getNowMs();
        isSevere = observation.computeLateCutShare() > MAX_MILD_LATE_CUT_SHARE;
        boolean isLastingSevere = history.hasPersisted(SEVERE_KEY, isSevere, MIN_COMPILING_SEVERE_MS);
        overloadedIds.clear();
        Set<String> overloadedHosts = new HashSet<>();
        backoffs.values().removeIf(backoff -> nowMs - backoff.endMs() > MAX_BACKOFF_MS);
        for (NodeReport report : observation.getLiveReports()) {
            int nodeId = report.getMember().getNodeId();
            boolean isLasting =
                    history.hasPersisted(new CompilingKey(nodeId), report.getOverloaded(), MIN_COMPILING_OVERLOAD_MS);
            if (history.hasPersisted(new OverloadKey(nodeId), report.getOverloaded(), MIN_OVERLOAD_MS)
                    && (isLastingSevere || isLasting || !report.getCompiling())) {
                overloadedIds.add(nodeId);
                overloadedHosts.add(getHost(report.getMember()));
            }
        }
        for (NodeReport report : observation.getLiveReports()) {
            Member member = report.getMember();
            if (overloadedHosts.contains(getHost(member))
                    && report.hasIdleCores()
                    && report.getIdleCores() < MAX_CONTENDED_IDLE_SHARE * member.getCoreCount()) {
                overloadedIds.add(member.getNodeId());
            }
        }
        overloadedIds.forEach(this::startBackoff);
    }

    /** Returns a name that the nodes with the same CPUs share. {@code machine} differs between the nodes of a local cluster. */
    static String getHost(Member member) {
        int portIndex = member.getPeerAddress().lastIndexOf(':');
        return portIndex < 0 ? member.getMachine() : member.getPeerAddress().substring(0, portIndex);
    }

    /** Records that {@code nodeId} has too much work. */
    void startBackoff(int nodeId) {
        long durationMs = computeBackoffMs(nodeId);
        backoffs.put(nodeId, new Backoff(nowMs + durationMs, durationMs));
    }

    /** Returns whether most answers are late. */
    boolean isSevere() {
        return isSevere;
    }

    boolean isOverloaded(int nodeId) {
        return overloadedIds.contains(nodeId);
    }

    /** Returns whether {@code nodeId} may shed evaluators in this round, and if so delays its next step. */
    boolean tryStartShedding(int nodeId) {
        boolean isDue = !history.hasActedWithin(new SheddingKey(nodeId), SHEDDING_INTERVAL_MS);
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
