package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.bench.history.History.Write;
import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The applied updates by partition and sequence, for questions about what a cut includes. */
public final class AckIndex {
    /** The time of an acknowledgement that did not happen. It leaves room for additions. */
    static final long NEVER_NS = Long.MAX_VALUE / 2;

    private final long[][] sequences;
    /** At index i, the earliest acknowledgement of the sequences from index i on. */
    private final long[][] earliestAckNs;
    /** At index i, the latest send time of the sequences before index i. */
    private final long[][] latestSentNs;

    /** By the identity of a cut, which many frames share. */
    private final Map<long[], Long> missingAckTimesNs =
            new MapMaker().weakKeys().concurrencyLevel(64).makeMap();

    public AckIndex(History history) {
        int partitionCount = history.getPartitionCount();
        sequences = new long[partitionCount][];
        earliestAckNs = new long[partitionCount][];
        latestSentNs = new long[partitionCount][];
        Map<Integer, List<Write>> writes =
                history.writes.stream().filter(Write::isApplied).collect(Collectors.groupingBy(Write::partition));
        for (int partition = 0; partition < partitionCount; partition++) {
            indexPartition(partition, writes.getOrDefault(partition, List.of()));
        }
    }

    /** Returns the time of the earliest acknowledgement that {@code cut} does not include. */
    public long findEarliestMissingAckNs(long[] cut) {
        return missingAckTimesNs.computeIfAbsent(cut, this::searchEarliestMissingAckNs);
    }

    private long searchEarliestMissingAckNs(long[] cut) {
        long timeNs = NEVER_NS;
        for (int partition = 0; partition < sequences.length; partition++) {
            timeNs = Math.min(timeNs, earliestAckNs[partition][countIncluded(cut, partition)]);
        }
        return timeNs;
    }

    /** Returns a time before which {@code cut} cannot have existed. */
    long findLatestIncludedSendNs(long[] cut) {
        long timeNs = 0;
        for (int partition = 0; partition < sequences.length; partition++) {
            timeNs = Math.max(timeNs, latestSentNs[partition][countIncluded(cut, partition)]);
        }
        return timeNs;
    }

    private int countIncluded(long[] cut, int partition) {
        int index = partition < cut.length ? Arrays.binarySearch(sequences[partition], cut[partition]) : -1;
        return index < 0 ? -index - 1 : index + 1;
    }

    private void indexPartition(int partition, List<Write> writes) {
        long[] keys =
                writes.stream().mapToLong(Write::sequence).sorted().distinct().toArray();
        long[] ackNs = new long[keys.length + 1];
        long[] sentNs = new long[keys.length + 1];
        Arrays.fill(ackNs, NEVER_NS);
        for (Write write : writes) {
            int index = Arrays.binarySearch(keys, write.sequence());
            ackNs[index] = Math.min(ackNs[index], write.endNs());
            sentNs[index + 1] = Math.max(sentNs[index + 1], write.sentNs());
        }
        for (int index = keys.length - 1; index >= 0; index--) {
            ackNs[index] = Math.min(ackNs[index], ackNs[index + 1]);
        }
        Arrays.parallelPrefix(sentNs, Math::max);
        sequences[partition] = keys;
        earliestAckNs[partition] = ackNs;
        latestSentNs[partition] = sentNs;
    }
}
