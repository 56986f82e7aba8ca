package com.dellwyn.skyline.server.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Compares the replicas of one partition by the epochs that they have closed, as far as those have reached this node. A replica
 * lags only if another is ahead, so neither an election nor a general overload changes a source. Not thread-safe.
 */
final class ReplicaComparison {
    /** In ticks of the schedule, like the other durations. */
    private static final int MAX_LAG_TICKS = 4;

    /** After a pause of this node, the responses of one round may still be unread. */
    private static final int MIN_LAGGING_ROUNDS = 2;

    /** A zone returns to a preferred replica that has been level for this long. */
    private static final int MIN_LEVEL_ROUNDS = 60;

    /** By reachable node, for how many rounds it has been level, or as a negative number, has lagged. */
    private final Map<Integer, Integer> roundCounts = new HashMap<>();

    /** {@code closedEpochs} has an entry for each replica that has an open link, which is 0 if its epoch is unknown. */
    void recordRound(Map<Integer, Long> closedEpochs, long epochsPerTick) {
        long newestEpoch =
                closedEpochs.values().stream().mapToLong(Long::longValue).max().orElse(0);
        roundCounts.keySet().retainAll(closedEpochs.keySet());
        closedEpochs.forEach((nodeId, epoch) -> {
            int count = roundCounts.getOrDefault(nodeId, 0);
            if (epoch + MAX_LAG_TICKS * epochsPerTick < newestEpoch) {
                count = Math.min(count, 0) - 1;
            } else if (epoch > 0) {
                count = Math.max(count, 0) + 1;
            }
            roundCounts.put(nodeId, Math.clamp(count, -MIN_LAGGING_ROUNDS, MIN_LEVEL_ROUNDS));
        });
    }

    /** Returns the replica to read next, given those in the order of preference and the one that is read now. */
    OptionalInt selectSource(List<Integer> preferredIds, OptionalInt sourceId) {
        boolean keepsSource = sourceId.isPresent()
                && preferredIds.contains(sourceId.getAsInt())
                && getRoundCount(sourceId.getAsInt()) > -MIN_LAGGING_ROUNDS;
        return preferredIds.stream()
                .mapToInt(Integer::intValue)
                .filter(nodeId -> keepsSource
                        ? nodeId == sourceId.getAsInt() || getRoundCount(nodeId) >= MIN_LEVEL_ROUNDS
                        : getRoundCount(nodeId) >= 0)
                .findFirst();
    }

    private int getRoundCount(int nodeId) {
        return roundCounts.getOrDefault(nodeId, -MIN_LAGGING_ROUNDS);
    }
}
