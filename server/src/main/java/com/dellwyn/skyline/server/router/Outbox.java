package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A gateway's queued trucks and unanswered batches for one partition. Used only on the router's thread. */
final class Outbox {
    private static final int MAX_QUEUED_TRUCK_COUNT = 100_000;
    private static final int MAX_BATCH_UPDATE_COUNT = 896;
    private static final int MAX_BATCH_BYTES = 128 << 10;

    /** Bounds the results that the partition keeps for this gateway. */
    private static final int WINDOW_BATCH_COUNT = 32;

    /**
     * Batches that are not full are at least this fraction of the oldest unanswered one's age apart, so that redirects do not
     * fill the window with small ones. A request waits for all its partitions, so a tick that one skips delays every update.
     * See journal/write-latency.md.
     */
    private static final int WAIT_DIVISOR = WINDOW_BATCH_COUNT / 2;

    private static final long OVERDUE_NANOS = Duration.ofMillis(800).toNanos();

    private final int partition;
    private final long sessionId;
    private final Deque<PendingTruck> queue = new ArrayDeque<>();
    private final NavigableMap<Long, PendingBatch> batches = new TreeMap<>();
    private long nextNumber = 1;
    private long lastBatchNanos;

    Outbox(int partition, long sessionId, long nowNanos) {
        lastBatchNanos = nowNanos - Leaders.SLOW_CALL.toNanos();
        this.partition = partition;
        this.sessionId = sessionId;
    }

    boolean isEmpty() {
        return queue.isEmpty() && batches.isEmpty();
    }

    /** Returns whether a batch has waited long enough to fail if this gateway is cut off. A newer one may outlast the outage. */
    boolean isOverdue(long nowNanos) {
        return !batches.isEmpty() && nowNanos - batches.firstEntry().getValue().creationNanos > OVERDUE_NANOS;
    }

    boolean hasQueuedTrucks() {
        return !queue.isEmpty();
    }

    void addTruck(PendingTruck truck) {
        truck.partition = partition;
        if (queue.size() < MAX_QUEUED_TRUCK_COUNT) {
            queue.add(truck);
        } else {
            truck.failRemaining(Status.RESOURCE_EXHAUSTED.withDescription(
                    "partition %d has %d queued trucks, which is the limit".formatted(partition, queue.size())));
        }
    }

    boolean containsBatch(PendingBatch batch) {
        return batches.containsKey(batch.message.getNumber());
    }

    /** Returns whether {@code batch} was still unanswered. */
    boolean removeBatch(PendingBatch batch) {
        return batches.remove(batch.message.getNumber()) != null;
    }

    /** Returns the batches to send to the partition's leader now: those due for another attempt, then new ones. */
    List<PendingBatch> collectDueBatches(
            int leaderNodeId, Leaders leaders, ClusterView view, ClusterLoad load, long nowNanos) {
        batches.values().removeIf(batch -> batch.streamTrucks().allMatch(PendingTruck::isFinished));
        List<PendingBatch> dueBatches = new ArrayList<>();
        long maxWaitNanos = 0;
        for (PendingBatch batch : batches.values()) {
            long waitNanos = nowNanos - batch.attemptNanos;
            maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
            if (batch.nodeId == PendingBatch.NO_NODE
                    ? waitNanos >= Leaders.RETRY_DELAY.toNanos()
                    : batch.nodeId != leaderNodeId) {
                dueBatches.add(batch);
            }
        }
        if (maxWaitNanos > leaders.getSlowBatchNanos()) {
            leaders.reportDelay(partition);
        }
        while (dropFinishedTrucks()
                && nextNumber - getFirstPendingNumber() < WINDOW_BATCH_COUNT
                && (queue.size() >= MAX_BATCH_UPDATE_COUNT
                        || nowNanos - lastBatchNanos >= maxWaitNanos / WAIT_DIVISOR)) {
            dueBatches.add(createBatch(view, load, nowNanos));
            lastBatchNanos = nowNanos;
        }
        return dueBatches;
    }

    /** Fails the updates whose outcome is unknown, and returns the trucks that can safely be sent elsewhere. */
    List<PendingTruck> abandonAll() {
        List<PendingTruck> unsentTrucks = new ArrayList<>();
        for (PendingBatch batch : batches.values()) {
            for (PendingTruck truck : batch.streamTrucks().toList()) {
                if (truck.isLookup || batch.openAttemptCount == 0) {
                    unsentTrucks.add(truck);
                } else {
                    truck.failRemaining(Leaders.describeOutage(partition));
                }
            }
        }
        unsentTrucks.addAll(queue);
        batches.clear();
        queue.clear();
        return unsentTrucks;
    }

    private long getFirstPendingNumber() {
        return batches.isEmpty() ? nextNumber : batches.firstKey();
    }

    /** Drops timed-out trucks from the head of the queue, and returns whether a truck remains. */
    private boolean dropFinishedTrucks() {
        while (!queue.isEmpty() && queue.getFirst().isFinished()) {
            queue.removeFirst();
        }
        return !queue.isEmpty();
    }

    private PendingBatch createBatch(ClusterView view, ClusterLoad load, long nowNanos) {
        UpdateBatch.Builder message = UpdateBatch.newBuilder()
                .setPartition(partition)
                .setSessionId(sessionId)
                .setNumber(nextNumber)
                .setForbidsGrowth(load.getForbidsGrowth())
                .setFirstPendingNumber(getFirstPendingNumber());
        List<PendingTruck> trucks = new ArrayList<>();
        int updateCount = 0;
        int byteCount = 0;
        while (updateCount < MAX_BATCH_UPDATE_COUNT && byteCount < MAX_BATCH_BYTES && dropFinishedTrucks()) {
            PendingTruck truck = queue.removeFirst();
            Operation operation = truck.createOperation(view, !load.hasFullNodeId());
            message.addOperations(operation);
            trucks.add(truck);
            updateCount += Math.max(1, operation.getUpdatesCount());
            byteCount += operation.getSerializedSize();
        }
        PendingBatch batch = new PendingBatch(message.build(), trucks, nowNanos);
        batches.put(nextNumber++, batch);
        return batch;
    }
}
