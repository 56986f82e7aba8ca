package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which nodes must give up evaluators for lack of CPU time, and when they may take some again. A node that is
 * overloaded again soon after it has taken one waits twice as long, so a cluster that is too small rarely retries.
 */
final class OverloadTracker {
    private record OverloadKey(int nodeId) {}

    private record SheddingKey(int nodeId) {}

    private record AssignmentKey(int nodeId) {}

    private record Backoff(long endMs, long durationMs) {}

    /** A node reports one long tick as an overload for a second. */
    private static final long MIN_OVERLOAD_MS = 1500;

    /** A mild overload of one node costs all nodes of its host their redundant evaluators, which then take half a minute to return. */
    private static final long MIN_SHARED_HOST_OVERLOAD_MS = 4000;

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
    private Set<Integer> sharedHostIds = Set.of();
    private long nowMs;
    private boolean isSevere;

    OverloadTracker(PlanHistory history) {
        this.history = history;
    }

    void recordReports(Observation observation) {
        nowMs = observation.getNowMs();
        isSevere = observation.computeLateCutShare() > MAX_MILD_LATE_CUT_SHARE;
        boolean isLastingSevere = history.hasPersisted(SEVERE_KEY, isSevere, MIN_COMPILING_SEVERE_MS);
        sharedHostIds = findSharedHostIds(observation);
        overloadedIds.clear();
        Set<String> overloadedHosts = new HashSet<>();
        backoffs.values().removeIf(backoff -> nowMs - backoff.endMs() > MAX_BACKOFF_MS);
        for (NodeReport report : observation.getLiveReports()) {
            int nodeId = report.getMember().getNodeId();
            long minDurationMs = computeMinOverloadMs(report, isLastingSevere);
            if (history.hasPersisted(new OverloadKey(nodeId), report.getOverloaded(), minDurationMs)) {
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

    /** Returns whether {@code nodeId} uses the same CPUs as another live node. */
    boolean sharesHost(int nodeId) {
        return sharedHostIds.contains(nodeId);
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

    private static Set<Integer> findSharedHostIds(Observation observation) {
        Map<String, List<Member>> membersByHost = observation.getLiveReports().stream()
                .map(NodeReport::getMember)
                .collect(Collectors.groupingBy(OverloadTracker::getHost));
        return membersByHost.values().stream()
                .filter(members -> members.size() > 1)
                .flatMap(members -> members.stream().map(Member::getNodeId))
                .collect(Collectors.toSet());
    }

    private long computeMinOverloadMs(NodeReport report, boolean isLastingSevere) {
        if (report.getCompiling()) {
            return isLastingSevere ? MIN_OVERLOAD_MS : MIN_COMPILING_OVERLOAD_MS;
        }
        return isSevere || !sharesHost(report.getMember().getNodeId()) ? MIN_OVERLOAD_MS : MIN_SHARED_HOST_OVERLOAD_MS;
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
