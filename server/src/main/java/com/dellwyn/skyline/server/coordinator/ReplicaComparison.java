package com.dellwyn.skyline.server.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Compares the replicas of one partition by the epochs that they have closed, as far as those have reached this node. A replica
 * lags only if another is ahead, so neither an election nor a general overload changes a source. A change can cost the build of
 * an engine, which makes its node lag in turn, so repeated returns are delayed more and more. See journal/epochs.md. Not
 * thread-safe.
 */
final class ReplicaComparison {
    /**
     * A replica lags once it is this many ticks of the schedule behind another. A shorter stall costs less than
     * building an engine on a replica that no zone reads yet.
     */
    private static final int MAX_LAG_TICKS = 9;

    /** After a pause of this node, the responses of the first rounds may still be unread. */
    private static final int MIN_LAGGING_ROUNDS = 3;

    /** If the local replica lags, so does the whole node as a rule, and no other source would help its zones. */
    private static final int MIN_LOCAL_LAGGING_ROUNDS = 15;

    /** A zone returns to a preferred replica that has been level for this long, doubled for each recent failure. */
    private static final int MIN_LEVEL_ROUNDS = 60;

    private static final int MAX_DOUBLING_COUNT = 5;
    private static final int FAILURE_MEMORY_ROUNDS = 2_400;

    private final int localNodeId;

    /** By reachable node, for how many rounds it has been level, or as a negative number, has lagged. */
    private final Map<Integer, Integer> roundCounts = new HashMap<>();

    private int failureCount;
    private int settledRoundCount = 1;

    ReplicaComparison(int localNodeId) {
        this.localNodeId = localNodeId;
    }

    /** Returns whether the last round needed no comparison. */
    boolean isSettled() {
        return settledRoundCount > 0;
    }

    void recordSettledRound() {
        roundCounts.clear();
        settledRoundCount = Math.min(settledRoundCount + 1, FAILURE_MEMORY_ROUNDS);
        failureCount = settledRoundCount == FAILURE_MEMORY_ROUNDS ? 0 : failureCount;
    }

    /**
     * Call it before each round in which this node may be catching up after an outage. Another source would cost a healthy node a
     * snapshot for every zone, which delays its cuts. A local replica that had failed before remains so.
     */
    void forgetLocalLag() {
        roundCounts.computeIfPresent(localNodeId, (_, count) -> count < 0 && !hasFailed(localNodeId) ? 0 : count);
    }

    /** {@code closedEpochs} has an entry for each replica that has an open link, which is 0 if its epoch is unknown. */
    void recordRound(Map<Integer, Long> closedEpochs, long epochsPerTick) {
        settledRoundCount = 0;
        long newestEpoch =
                closedEpochs.values().stream().mapToLong(Long::longValue).max().orElse(0);
        roundCounts.keySet().retainAll(closedEpochs.keySet());
        closedEpochs.forEach((nodeId, epoch) -> {
            int count = roundCounts.getOrDefault(nodeId, 0);
            if (epoch + MAX_LAG_TICKS * epochsPerTick < newestEpoch) {
                count = Math.min(count, 0) - 1;
                failureCount += epoch > 0 && count == -getMinLaggingRounds(nodeId) ? 1 : 0;
            } else if (epoch > 0) {
                count = Math.max(count, 0) + 1;
            }
            roundCounts.put(nodeId, count);
        });
    }

    /** Returns whether {@code nodeId} has no open link, or has lagged for so long that its readers must leave it. */
    boolean hasFailed(int nodeId) {
        Integer count = roundCounts.get(nodeId);
        return count == null || count <= -getMinLaggingRounds(nodeId);
    }

    /** Returns the first of {@code preferredIds} that can replace a failed source. */
    OptionalInt findReplacement(List<Integer> preferredIds) {
        return preferredIds.stream()
                .mapToInt(Integer::intValue)
                .filter(nodeId -> !hasFailed(nodeId))
                .findFirst();
    }

    /** Returns a replica that precedes {@code sourceId} in {@code preferredIds}, and has been level for long enough. */
    OptionalInt findBetterSource(List<Integer> preferredIds, int sourceId) {
        return findLevelSource(
                preferredIds, sourceId, MIN_LEVEL_ROUNDS << Math.clamp(failureCount - 1, 0, MAX_DOUBLING_COUNT));
    }

    /** Like {@link #findBetterSource}, for a source that will soon get no more entries, and so without a delay. */
    OptionalInt findSuccessor(List<Integer> preferredIds, int sourceId) {
        return findLevelSource(preferredIds, sourceId, 1);
    }

    private OptionalInt findLevelSource(List<Integer> preferredIds, int sourceId, int minLevelRounds) {
        return preferredIds.stream()
                .mapToInt(Integer::intValue)
                .takeWhile(nodeId -> nodeId != sourceId)
                .filter(nodeId -> roundCounts.getOrDefault(nodeId, 0) >= minLevelRounds)
                .findFirst();
    }

    private int getMinLaggingRounds(int nodeId) {
        return nodeId == localNodeId ? MIN_LOCAL_LAGGING_ROUNDS : MIN_LAGGING_ROUNDS;
    }
}
