package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sets {@code Member.slow} on the few nodes that lag while their peers do not, because every cut waits for the slowest
 * leader. An idle node does not show whether it is still slow, so the flag expires, with exponential backoff. See
 * journal/bugs/slow-node.md.
 */
final class SlowNodes {
    /** A node's latest exclusion. */
    private record Exclusion(long endMs, long durationMs) {}

    private static final String OVERLOAD_KEY = "too many nodes lag";
    private static final long MIN_LAG_DURATION_MS = 10_000;

    /** The most lag that one round counts, so that a few late rounds mark no node. */
    private static final long MAX_ROUND_LAG_MS = 2_500;

    /**
     * How long {@link #inheritedProcessIds} counts. By then, a node that has reported to the new leader without a gap
     * may take work anyway.
     */
    private static final long INHERITANCE_DURATION_MS = 15_000;

    /**
     * The cluster counts as overloaded after it has lacked capacity for this long. The nodes that take over a slow
     * node's work lag for less.
     */
    private static final long MIN_OVERLOAD_DURATION_MS = 30_000;

    private static final long MIN_EXCLUSION_MS = 2 * 60_000;
    private static final long MAX_EXCLUSION_MS = 128 * 60_000;
    private static final int BACKOFF_FACTOR = 4;

    /** A node that has not been slow for this long after an exclusion starts again at {@link #MIN_EXCLUSION_MS}. */
    private static final long BACKOFF_RESET_MS = 30 * 60_000;

    private static final int MIN_DELAYED_ROUND_TRIP_MS = 300;

    /** A lagging zone that gets more cores is hot, and would lag on any node. */
    private static final double MAX_STARVED_CORES = 0.5;

    private static final int NODES_PER_SLOW_NODE = 4;

    private final PlanHistory history;
    private final Map<Integer, Long> lagDurationsMs = new HashMap<>();
    private final Map<Integer, Exclusion> exclusions = new HashMap<>();

    /** No node is marked before this time, because the last exclusion only moved the lag to other nodes. */
    private long suspensionEndMs = Long.MIN_VALUE;

    /** The processes that were up when this control leader began. They are not new, although it has only just heard them. */
    private Set<Long> inheritedProcessIds = Set.of();

    private OptionalLong firstRoundMs = OptionalLong.empty();
    private long lastRoundMs;

    SlowNodes(PlanHistory history) {
        this.history = history;
    }

    /** {@code committedMembers} are those of the current state, and {@code members} those of the next. */
    List<Member> markSlowNodes(List<Member> committedMembers, List<Member> members, Observation observation) {
        long nowMs = observation.getNowMs();
        long roundMs = startRound(committedMembers, observation);
        exclusions.values().removeIf(exclusion -> nowMs - exclusion.endMs() > BACKOFF_RESET_MS);
        boolean isLeaderSlow = isControlLeaderSlow(members, observation);
        Set<Integer> laggingIds = observation.getLiveReports().stream()
                .filter(report ->
                        isStarved(report) || (!isLeaderSlow && report.getRoundTripMs() >= MIN_DELAYED_ROUND_TRIP_MS))
                .map(report -> report.getMember().getNodeId())
                .collect(Collectors.toSet());
        boolean hasCapacity = areFew(members, member -> member.getSlow() || laggingIds.contains(member.getNodeId()));
        boolean isOverloaded = history.hasPersisted(
                OVERLOAD_KEY, !hasCapacity && members.stream().anyMatch(Member::getSlow), MIN_OVERLOAD_DURATION_MS);
        boolean allowsExclusion = hasCapacity && nowMs >= suspensionEndMs;
        return members.stream()
                .map(member -> {
                    int nodeId = member.getNodeId();
                    boolean isLagging = laggingIds.contains(nodeId);
                    boolean hasLagged = accumulateLag(
                            nodeId, isLagging && allowsExclusion && hasWarmedUp(nodeId, observation), roundMs);
                    if (member.getSlow()) {
                        return member.toBuilder()
                                .setSlow(!tryEndExclusion(nodeId, isOverloaded, nowMs) || isLagging)
                                .build();
                    }
                    if (hasLagged) {
                        startExclusion(nodeId, nowMs);
                    }
                    return member.toBuilder().setSlow(hasLagged).build();
                })
                .toList();
    }

    /** Returns the time that this round stands for. The rounds of a control leader that is slow itself are late. */
    private long startRound(List<Member> committedMembers, Observation observation) {
        long nowMs = observation.getNowMs();
        if (firstRoundMs.isEmpty()) {
            firstRoundMs = OptionalLong.of(nowMs);
            lastRoundMs = nowMs;
            inheritedProcessIds = committedMembers.stream()
                    .filter(member -> !member.getDown() && member.getProcessId() != 0)
                    .map(Member::getProcessId)
                    .collect(Collectors.toSet());
        } else if (nowMs - firstRoundMs.getAsLong() > INHERITANCE_DURATION_MS) {
            inheritedProcessIds = Set.of();
        }
        long roundMs = Math.max(observation.getReportIntervalMs(), Math.min(nowMs - lastRoundMs, MAX_ROUND_LAG_MS));
        lastRoundMs = nowMs;
        return roundMs;
    }

    /** A new JVM lags until it has compiled the engines. */
    private boolean hasWarmedUp(int nodeId, Observation observation) {
        return observation.mayTakeWork(nodeId)
                || observation
                        .findReport(nodeId)
                        .filter(report -> !report.getWarmingUp() && inheritedProcessIds.contains(report.getProcessId()))
                        .isPresent();
    }

    /**
     * Returns whether the control leader's node is slow. The round trips of reports then say nothing about their
     * senders.
     */
    private static boolean isControlLeaderSlow(List<Member> members, Observation observation) {
        return observation.findLeader(ReplicaHost.CONTROL_GROUP_ID).stream()
                .map(Observation.GroupLeader::nodeId)
                .anyMatch(leaderId -> observation
                                .findReport(leaderId)
                                .filter(SlowNodes::isStarved)
                                .isPresent()
                        || members.stream().anyMatch(member -> member.getNodeId() == leaderId && member.getSlow()));
    }

    /** A round without lag cancels one with lag, because peers that wait for a slow node also lag now and then. */
    private boolean accumulateLag(int nodeId, boolean isLagging, long roundMs) {
        long lagMs = Math.clamp(
                lagDurationsMs.getOrDefault(nodeId, 0L) + (isLagging ? roundMs : -roundMs), 0, MIN_LAG_DURATION_MS);
        lagDurationsMs.put(nodeId, lagMs);
        return lagMs == MIN_LAG_DURATION_MS;
    }

    private void startExclusion(int nodeId, long nowMs) {
        Exclusion previous = exclusions.get(nodeId);
        long durationMs = previous == null
                ? MIN_EXCLUSION_MS
                : Math.min(BACKOFF_FACTOR * previous.durationMs(), MAX_EXCLUSION_MS);
        exclusions.put(nodeId, new Exclusion(nowMs + durationMs, durationMs));
    }

    /** An exclusion that an earlier control leader began starts again. */
    private boolean tryEndExclusion(int nodeId, boolean isOverloaded, long nowMs) {
        Exclusion exclusion =
                exclusions.computeIfAbsent(nodeId, _ -> new Exclusion(nowMs + MIN_EXCLUSION_MS, MIN_EXCLUSION_MS));
        if (isOverloaded) {
            suspensionEndMs = Math.max(suspensionEndMs, nowMs + BACKOFF_FACTOR * exclusion.durationMs());
            exclusions.put(nodeId, new Exclusion(suspensionEndMs, exclusion.durationMs()));
        }
        return isOverloaded || nowMs >= exclusion.endMs();
    }

    /** Returns whether the members that {@code isImpaired} accepts, or that are unavailable, leave enough in each pool. */
    private static boolean areFew(List<Member> members, Predicate<Member> isImpaired) {
        return 2 * members.stream().filter(isImpaired).count() < members.size()
                && Stream.of(Roles.PARTITION, Roles.COORDINATOR).allMatch(role -> {
                    List<Member> pool = members.stream()
                            .filter(member -> Roles.isActive(member, role))
                            .toList();
                    long impairedCount = pool.stream()
                            .filter(isImpaired.or(member -> !Observation.isAvailable(member)))
                            .count();
                    return impairedCount <= Math.max(1, pool.size() / NODES_PER_SLOW_NODE);
                });
    }

    /** Returns whether most of the node's partitions, or of its zones in use, wait for CPU time. */
    private static boolean isStarved(NodeReport report) {
        List<ZoneLoad> usedZones = report.getZoneLoadsList().stream()
                .filter(load -> ZoneActivity.countQueries(load) > 0)
                .toList();
        return matchesMost(report.getPartitionLoadsList(), PartitionLoad::getStarved)
                || matchesMost(usedZones, load -> load.getLagging() && load.getUsedCores() < MAX_STARVED_CORES);
    }

    private static <T> boolean matchesMost(List<T> loads, Predicate<T> predicate) {
        return 2 * loads.stream().filter(predicate).count() > loads.size();
    }
}
