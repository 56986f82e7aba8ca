package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.StreamId;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Queues the batches of each partition, and releases them in causally closed cuts that never decrease. */
final class CutAssembler {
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
    private final @Nullable StreamId[] streams;
    private final BitSet awaitsSnapshot = new BitSet();
    private final long[] blockedBytes;
    private final long[] cut;
    private int includedCount;

    CutAssembler(int partitionCount) {
        queues = IntStream.range(0, partitionCount)
                .<List<CandidateBatch>>mapToObj(partition -> new ArrayList<>())
                .toList();
        streams = new StreamId[partitionCount];
        blockedBytes = new long[partitionCount];
        cut = new long[partitionCount];
        Arrays.fill(cut, NO_SNAPSHOT);
    }

    long[] copyCut() {
        return cut.clone();
    }

    /** Returns whether every partition is in the cut. */
    boolean isComplete() {
        return includedCount == cut.length;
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
        } else if (awaitsSnapshot.get(partition)) {
            return Action.NONE;
        } else {
            blockedBytes[partition] += measureBatch(batch);
        }
        if (blockedBytes[partition] > MAX_BLOCKED_BYTES) {
            queues.get(partition).clear();
            return Action.RESUBSCRIBE;
        }
        queues.get(partition).add(batch);
        return Action.NONE;
    }

    private Action startStream(CandidateBatch announcement) {
        int partition = announcement.stream().partition();
        StreamId current = streams[partition];
        if (current != null && !announcement.stream().isNewerThan(current)) {
            return Action.NONE;
        }
        if (announcement.sequence() < cut[partition]) {
            return Action.RESUBSCRIBE;
        }
        streams[partition] = announcement.stream();
        awaitsSnapshot.set(partition);
        blockedBytes[partition] = 0;
        queues.get(partition).clear();
        return Action.SEND_INVENTORY;
    }

    /**
     * Passes on, in order per partition, the batches of the highest closed cut that advances only the partitions for
     * which {@code mayAdvance} holds. Returns whether there were any.
     */
    boolean releaseBatches(IntPredicate mayAdvance, Consumer<CandidateBatch> consumer) {
        int[] counts = new int[cut.length];
        Arrays.setAll(
                counts,
                partition -> mayAdvance.test(partition) ? queues.get(partition).size() : 0);
        boolean isShortened;
        do {
            isShortened = false;
            for (int partition = 0; partition < counts.length; partition++) {
                int satisfiedCount = countSatisfied(partition, counts);
                isShortened |= satisfiedCount < counts[partition];
                counts[partition] = satisfiedCount;
            }
        } while (isShortened);
        boolean hasReleased = false;
        for (int partition : orderPartitions()) {
            List<CandidateBatch> released = queues.get(partition).subList(0, counts[partition]);
            for (CandidateBatch batch : released) {
                consumer.accept(batch);
                includedCount += cut[partition] == NO_SNAPSHOT ? 1 : 0;
                cut[partition] = batch.sequence();
                blockedBytes[partition] -= batch.kind() == Kind.SNAPSHOT ? 0 : measureBatch(batch);
                hasReleased = true;
            }
            released.clear();
        }
        return hasReleased;
    }

    /** While a zone loads, the largest snapshots go first: they are from nearby regions, which hide most of the others. */
    private int[] orderPartitions() {
        int[] partitions = IntStream.range(0, cut.length).toArray();
        if (!isComplete()) {
            IntArrays.stableSort(
                    partitions,
                    IntComparator.comparingInt(
                            partition -> queues.get(partition).isEmpty()
                                    ? 0
                                    : -queues.get(partition).getFirst().changes().length));
        }
        return partitions;
    }

    private int countSatisfied(int partition, int[] counts) {
        for (int index = 0; index < counts[partition]; index++) {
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
