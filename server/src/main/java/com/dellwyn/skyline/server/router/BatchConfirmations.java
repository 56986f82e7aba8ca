package com.dellwyn.skyline.server.router;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The sequences that a gateway's own batches confirm without a probe. A batch enters the log after its creation, and so
 * after every update that was acknowledged before then. Thread-safe.
 */
final class BatchConfirmations {
    private record CommittedBatch(long creationNanos, long sequence) {}

    private static final int HISTORY_BATCH_COUNT = 4;

    /** By partition, the latest committed batches, oldest first. */
    private final Map<Integer, Deque<CommittedBatch>> histories = new HashMap<>();

    /** {@code sequence} must be that of the batch's own log entry. A screening confirms nothing. */
    synchronized void recordCommit(int partition, long creationNanos, long sequence) {
        Deque<CommittedBatch> history = histories.computeIfAbsent(partition, _ -> new ArrayDeque<>());
        if (history.isEmpty() || creationNanos - history.getLast().creationNanos() > 0) {
            history.addLast(new CommittedBatch(creationNanos, sequence));
            if (history.size() > HISTORY_BATCH_COUNT) {
                history.removeFirst();
            }
        }
    }

    /** Returns the lowest sequences for the latest time that all partitions have confirmed, or empty without one. */
    synchronized Optional<Confirmation> findConfirmation(int partitionCount) {
        if (histories.size() < partitionCount) {
            return Optional.empty();
        }
        long timeNanos = histories.values().stream()
                .mapToLong(history -> history.getLast().creationNanos())
                .reduce((first, second) -> first - second < 0 ? first : second)
                .orElseThrow();
        long[] sequences = new long[partitionCount];
        histories.forEach((partition, history) -> sequences[partition] = history.stream()
                .filter(batch -> batch.creationNanos() - timeNanos >= 0)
                .findFirst()
                .orElseThrow()
                .sequence());
        return Optional.of(new Confirmation(timeNanos, sequences));
    }
}
