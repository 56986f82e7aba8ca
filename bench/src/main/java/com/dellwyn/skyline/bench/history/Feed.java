package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The change feeds of all partitions. Each page is merged when it arrives, so a second read takes no memory. Pages that
 * overlap must agree. Any thread may add pages, until {@link #indexTrucks} prepares the queries.
 */
public final class Feed {
    /** {@code packedTruck} is null for a removal. */
    record Entry(
            int partition,
            long sequence,
            String truckId,
            long version,
            @Nullable ByteString packedTruck) {
        @Nullable
        Truck getRecord() {
            return packedTruck == null ? null : PackedRecords.unpackTruck(packedTruck);
        }

        @Override
        public String toString() {
            return "version %d of truck %s (partition %d, sequence %d)"
                    .formatted(version, truckId, partition, sequence);
        }
    }

    private final List<TreeMap<Long, List<Entry>>> entriesBySequence = new ArrayList<>();
    private Map<String, List<Entry>> entriesByTruck = Map.of();
    private final long[] endCut;

    private final Interner<String> truckIds =
            Interners.newBuilder().concurrencyLevel(64).build();
    private final Violations violations;

    public Feed(int partitionCount, Violations violations) {
        this.violations = violations;
        endCut = new long[partitionCount];
        for (int partition = 0; partition < partitionCount; partition++) {
            entriesBySequence.add(new TreeMap<>());
        }
    }

    /** Adds the response to a request for the changes of {@code partition} after sequence {@code after}. */
    public void addPage(long timeNs, int partition, long after, ChangesResponse response) {
        long through = Math.max(after, response.getThrough());
        String name = "the feed of partition %d over (%d, %d]".formatted(partition, after, through);
        TreeMap<Long, List<Entry>> received = new TreeMap<>();
        for (Change change : response.getChangesList()) {
            received.computeIfAbsent(change.getSequence(), _ -> new ArrayList<>())
                    .add(createEntry(partition, change));
        }
        if (!received.isEmpty() && (received.firstKey() <= after || received.lastKey() > through)) {
            violations.addViolation(Promise.API_RULES, timeNs, name + " has a change outside that range");
        }
        TreeMap<Long, List<Entry>> known = entriesBySequence.get(partition);
        synchronized (known) {
            long overlapEnd = Math.min(through, endCut[partition]);
            if (after < overlapEnd
                    && !known.subMap(after, false, overlapEnd, true).equals(received.headMap(overlapEnd, true))) {
                violations.addViolation(Promise.DURABILITY, timeNs, name + " differs from an earlier read");
            }
            received.tailMap(endCut[partition], false)
                    .forEach((sequence, entries) -> known.put(sequence, List.copyOf(entries)));
            endCut[partition] = Math.max(endCut[partition], through);
        }
    }

    /** Must be called once, after the last page. */
    void indexTrucks() {
        entriesByTruck = entriesBySequence.parallelStream()
                .flatMap(partition -> partition.values().stream())
                .flatMap(List::stream)
                .collect(Collectors.groupingByConcurrent(Entry::truckId));
        entriesByTruck.values().parallelStream()
                .forEach(entries -> entries.sort(Comparator.comparingLong(Entry::version)
                        .thenComparingInt(Entry::partition)
                        .thenComparingLong(Entry::sequence)));
    }

    Set<String> getTruckIds() {
        return entriesByTruck.keySet();
    }

    /** Returns a truck's changes in the order of their versions. */
    List<Entry> getEntries(String truckId) {
        return entriesByTruck.getOrDefault(truckId, List.of());
    }

    boolean includesCut(long[] cut) {
        return cut.length == endCut.length && Cuts.includesCut(endCut, cut);
    }

    /** Returns the record of the highest version within {@code cut}, or null if the truck is absent there. */
    @Nullable
    Truck findRecord(String truckId, long[] cut) {
        for (Entry entry : getEntries(truckId).reversed()) {
            if (entry.sequence() <= cut[entry.partition()]) {
                return entry.getRecord();
            }
        }
        return null;
    }

    /** Returns the trucks with a change that only one of the two cuts includes. */
    Set<String> findChangedTrucks(long[] cut, long[] other) {
        Set<String> changedIds = new HashSet<>();
        for (int partition = 0; partition < cut.length; partition++) {
            long low = Math.min(cut[partition], other[partition]);
            long high = Math.max(cut[partition], other[partition]);
            entriesBySequence
                    .get(partition)
                    .subMap(low, false, high, true)
                    .values()
                    .forEach(entries -> entries.forEach(entry -> changedIds.add(entry.truckId())));
        }
        return changedIds;
    }

    /** Returns how often a truck's change came from another partition than its previous one. */
    long countHandoffs() {
        return entriesByTruck.values().parallelStream()
                .mapToLong(entries -> IntStream.range(1, entries.size())
                        .filter(index -> entries.get(index).partition()
                                != entries.get(index - 1).partition())
                        .count())
                .sum();
    }

    private Entry createEntry(int partition, Change change) {
        return new Entry(
                partition,
                change.getSequence(),
                truckIds.intern(change.getTruckId()),
                change.getVersion(),
                change.hasTruck() ? PackedRecords.packTruck(change.getTruck()) : null);
    }
}
