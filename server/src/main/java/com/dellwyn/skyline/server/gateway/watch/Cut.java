package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.SequenceConfirmer;
import io.grpc.Status;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** An immutable vector of one sequence per partition. The queries of a zone share one instance per published cut. */
public final class Cut {
    /** Marks a partition that a probe could not confirm. Every sequence covers it. */
    static final long UNCONFIRMED = SequenceConfirmer.UNCONFIRMED;

    /** Has no components, so every cut covers it. */
    static final Cut EMPTY = new Cut(new long[0]);

    private final long[] sequences;

    /** Takes ownership of {@code sequences}. */
    Cut(long[] sequences) {
        this.sequences = sequences;
    }

    static Cut create(int partitionCount, IntToLongFunction sequenceOfPartition) {
        long[] sequences = new long[partitionCount];
        Arrays.setAll(sequences, sequenceOfPartition);
        return new Cut(sequences);
    }

    /** Validates a client's {@code min_cut}, and throws INVALID_ARGUMENT for a wrong length or a negative entry. */
    static Cut parseMinCut(List<Long> minCut, ClusterView view) {
        view.checkPartitionKnown(minCut.size() - 1);
        if (!minCut.isEmpty() && !view.listCutLengths().contains(minCut.size())) {
            throw Statuses.createInvalidArgument("min_cut has %d entries, but must have 0 or %d, one per partition"
                    .formatted(minCut.size(), view.getPartitionCount()));
        }
        return minCut.isEmpty() ? EMPTY : parseCut("min_cut", minCut, view);
    }

    /** The same for a {@code field} that must not be empty. A cut from before partitions were added stays valid. */
    static Cut parseCut(String field, List<Long> sequences, ClusterView view) {
        view.checkPartitionKnown(sequences.size() - 1);
        if (!view.listCutLengths().contains(sequences.size())) {
            throw Statuses.createInvalidArgument("%s has %d entries, but must have %d, one per partition"
                    .formatted(field, sequences.size(), view.getPartitionCount()));
        }
        for (int partition = 0; partition < sequences.size(); partition++) {
            if (sequences.get(partition) < 0) {
                throw Statuses.createInvalidArgument(
                        "%s[%d] is %d, but must be at least 0".formatted(field, partition, sequences.get(partition)));
            }
        }
        return create(sequences.size(), sequences::get);
    }

    /** Returns the least cut that covers both. */
    Cut uniteWith(Cut other) {
        return create(
                Math.max(sequences.length, other.sequences.length),
                partition -> Math.max(getSequence(partition), other.getSequence(partition)));
    }

    int getPartitionCount() {
        return sequences.length;
    }

    /** Returns 0 for a partition that this cut lacks. */
    long getSequence(int partition) {
        return partition < sequences.length ? sequences[partition] : 0;
    }

    boolean covers(Cut other) {
        for (int partition = 0; partition < other.sequences.length; partition++) {
            if (getSequence(partition) < other.sequences[partition]) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns whether this cut of a zone has every update that {@code confirmed} has. The partitions that this cut lacks have
     * no updates before it, whereas those that {@code confirmed} lacks may have any. See docs/dev/adding-partitions.md.
     */
    boolean coversProbe(Cut confirmed) {
        return sequences.length <= confirmed.sequences.length && covers(confirmed.getPrefix(sequences.length));
    }

    Cut getPrefix(int partitionCount) {
        return partitionCount >= sequences.length ? this : new Cut(Arrays.copyOf(sequences, partitionCount));
    }

    /** Returns whether any sequence is from another log than that of {@code known}. */
    boolean isForeignTo(Cut known) {
        return IntStream.range(0, sequences.length)
                .anyMatch(partition -> Sequences.isForeign(sequences[partition], known.getSequence(partition)));
    }

    boolean hasSameSequences(Cut other) {
        return Arrays.equals(sequences, other.sequences);
    }

    boolean isFullyConfirmed() {
        return Arrays.stream(sequences).noneMatch(sequence -> sequence == UNCONFIRMED);
    }

    /** Throws OUT_OF_RANGE if this min_cut is from other logs than those of {@code fleet} that have continued above all bases. */
    void requireSameOrigins(Fleet fleet) {
        for (int partition = 0; partition < sequences.length; partition++) {
            long origin = fleet.getOriginSequence(partition);
            if (origin != 0 && !Sequences.isAboveBases(sequences[partition])) {
                Sequences.requireSameLog("min_cut[" + partition + "]", sequences[partition], origin);
            }
        }
    }

    /** Throws OUT_OF_RANGE if {@code confirmed}, which was probed after this min_cut arrived, lies below it or in other logs. */
    void requireReachedBy(Cut confirmed) {
        for (int partition = 0; partition < Math.min(sequences.length, confirmed.sequences.length); partition++) {
            long reached = confirmed.sequences[partition];
            Sequences.requireSameLog("min_cut[" + partition + "]", sequences[partition], reached);
            if (reached != UNCONFIRMED && reached < sequences[partition]) {
                throw Status.OUT_OF_RANGE
                        .withDescription("min_cut[%d] is %d, but the partition has reached only sequence %d"
                                .formatted(partition, sequences[partition], reached))
                        .asRuntimeException();
            }
        }
    }

    List<Long> toList() {
        return Arrays.stream(sequences).boxed().toList();
    }
}
