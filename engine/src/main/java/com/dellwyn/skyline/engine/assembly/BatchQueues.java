package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Queues the batches of each partition, and releases them by epoch, in causally closed cuts that never decrease. */
final class BatchQueues {
    /** The queued bytes of a partition, snapshots aside, at which its stream is abandoned. */
    private static final long MAX_BLOCKED_BYTES = 32 << 20;

    private static final int BATCH_OVERHEAD_BYTES = 4 << 10;
    private static final long NO_SNAPSHOT = -1;

    /** What the zone must do after a batch has arrived. */
    enum Action {
        NONE,
        SEND_INVENTORY,
        RESUBSCRIBE
    }

    private final List<List<CandidateBatch>> queues;
    private @Nullable StreamId[] streams;
    private final BitSet awaitsSnapshot = new BitSet();
    private long[] blockedBytes;
    private long[] cut;
    private final EpochFrontier frontier;

    /** Whether no batch of the partition has been released. */
    private final BitSet isMissing = new BitSet();

    /** By partition, the sequence that the first snapshots depend on. */
    private long[] requiredCut;

    private long queuedBytes;

    BatchQueues(int partitionCount) {
        queues = IntStream.range(0, partitionCount)
                .<List<CandidateBatch>>mapToObj(partition -> new ArrayList<>())
                .collect(Collectors.toCollection(ArrayList::new));
        streams = new StreamId[partitionCount];
        blockedBytes = new long[partitionCount];
        frontier = new EpochFrontier(partitionCount);
        cut = new long[partitionCount];
        Arrays.fill(cut, NO_SNAPSHOT);
        requiredCut = cut.clone();
        isMissing.set(0, partitionCount);
    }

    /** A new partition is empty at sequence 0, so cuts wait for it only once a batch depends on it. */
    void growPartitionCount(int partitionCount) {
        while (queues.size() < partitionCount) {
            queues.add(new ArrayList<>());
        }
        streams = Arrays.copyOf(streams, partitionCount);
        blockedBytes = Arrays.copyOf(blockedBytes, partitionCount);
        cut = Arrays.copyOf(cut, partitionCount);
        requiredCut = Arrays.copyOf(requiredCut, partitionCount);
        frontier.growPartitionCount(partitionCount);
    }

    boolean hasSnapshot(int partition) {
        return !isMissing.get(partition);
    }

    /** Returns the length of the queued batches. */
    long getQueuedBytes() {
        return queuedBytes;
    }

    long getEpoch() {
        return frontier.getEpoch();
    }

    void recordElapsedTime(long elapsedMs) {
        frontier.recordElapsedTime(elapsedMs);
    }

    long[] copyCut() {
        return cut.clone();
    }

    /** Returns whether the released batches form a closed cut with every partition. */
    boolean isComplete() {
        return isMissing.isEmpty()
                && IntStream.range(0, cut.length).allMatch(partition -> cut[partition] >= requiredCut[partition]);
    }

    /** Queues a batch, unless it is from a superseded stream or precedes its stream's snapshot. */
    Action addBatch(CandidateBatch batch) {
        if (batch.kind() == Kind.ANNOUNCEMENT) {
            return startStream(batch);
        }
        int partition = batch.stream().partition();
        if (!batch.stream().equals(streams[partition]) || blockedBytes[partition] > MAX_BLOCKED_BYTES) {
            return Action.NONE;
        }
        if (batch.kind() == Kind.SNAPSHOT) {
            awaitsSnapshot.clear(partition);
            frontier.skipEpochsBefore(batch.epoch());
        } else if (awaitsSnapshot.get(partition)) {
            return Action.NONE;
        }
        if (batch.closesEpoch()) {
            frontier.closeEpoch(partition, batch.epoch());
        }
        if (batch.kind() == Kind.DELTA) {
            if (batch.closesEpoch() && !hasEffect(batch)) {
                return Action.NONE;
            }
            blockedBytes[partition] += measureBatch(batch);
        }
        if (blockedBytes[partition] > MAX_BLOCKED_BYTES) {
            frontier.reopenEpochs(partition);
            removeBatches(queues.get(partition));
            return Action.RESUBSCRIBE;
        }
        queues.get(partition).add(batch);
        queuedBytes += batch.changes().length;
        return Action.NONE;
    }

    private boolean hasEffect(CandidateBatch delta) {
        int partition = delta.stream().partition();
        List<CandidateBatch> queue = queues.get(partition);
        return delta.changes().length > 0
                || delta.generation() > 0
                || delta.sequence()
                        != (queue.isEmpty() ? cut[partition] : queue.getLast().sequence());
    }

    private Action startStream(CandidateBatch announcement) {
        int partition = announcement.stream().partition();
        StreamId current = streams[partition];
        if (current != null && !announcement.stream().isNewerThan(current)) {
            return Action.NONE;
        }
        streams[partition] = announcement.stream();
        awaitsSnapshot.set(partition);
        blockedBytes[partition] = 0;
        frontier.reopenEpochs(partition);
        removeBatches(queues.get(partition));
        return Action.SEND_INVENTORY;
    }

    /**
     * Passes on, in order per partition, the batches of the highest closed cut within the last closed epoch that is a
     * multiple of {@code stride}, and returns whether there were any. A partition's first snapshot does not wait for its dependencies, because later snapshots may be waiting for it.
     */
    boolean releaseBatches(int stride, Consumer<CandidateBatch> consumer) {
        frontier.advanceEpoch(stride);
        int[] counts = new int[cut.length];
        Arrays.setAll(counts, this::countBatchesOfEpoch);
        boolean isShortened;
        do {
            isShortened = false;
            for (int partition = 0; partition < counts.length; partition++) {
                int satisfiedCount = countSatisfied(partition, counts);
                // A new source may be behind the previous one.
                if (satisfiedCount > 0
                        && queues.get(partition).get(satisfiedCount - 1).sequence() < cut[partition]) {
                    satisfiedCount = 0;
                }
                isShortened |= satisfiedCount < counts[partition];
                counts[partition] = satisfiedCount;
            }
        } while (isShortened);
        boolean hasReleased = false;
        for (int partition = 0; partition < counts.length; partition++) {
            List<CandidateBatch> released = queues.get(partition).subList(0, counts[partition]);
            for (CandidateBatch batch : released) {
                consumer.accept(batch);
                if (isMissing.get(partition)) {
                    isMissing.clear(partition);
                    batch.dependencies()
                            .forEach((other, sequence) -> requiredCut[other] = Math.max(requiredCut[other], sequence));
                }
                cut[partition] = batch.sequence();
                blockedBytes[partition] -= batch.kind() == Kind.SNAPSHOT ? 0 : measureBatch(batch);
                hasReleased = true;
            }
            removeBatches(released);
        }
        return hasReleased;
    }

    private void removeBatches(List<CandidateBatch> batches) {
        for (CandidateBatch batch : batches) {
            queuedBytes -= batch.changes().length;
        }
        batches.clear();
    }

    private int countBatchesOfEpoch(int partition) {
        List<CandidateBatch> queue = queues.get(partition);
        int count = 0;
        while (count < queue.size() && queue.get(count).epoch() <= frontier.getEpoch()) {
            count++;
        }
        return count;
    }

    private int countSatisfied(int partition, int[] counts) {
        for (int index = isMissing.get(partition) ? 1 : 0; index < counts[partition]; index++) {
            for (Map.Entry<Integer, Long> dependency :
                    queues.get(partition).get(index).dependencies().entrySet()) {
                int other = dependency.getKey();
                long reached = counts[other] == 0
                        ? cut[other]
                        : queues.get(other).get(counts[other] - 1).sequence();
                if (reached < dependency.getValue()) {
                    return index;
                }
            }
        }
        return counts[partition];
    }

    private static long measureBatch(CandidateBatch batch) {
        return BATCH_OVERHEAD_BYTES + (long) batch.changes().length;
    }
}
