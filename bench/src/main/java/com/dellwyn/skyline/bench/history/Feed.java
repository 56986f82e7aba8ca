package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.history.History.FeedPage;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The change feeds of all partitions, merged from the recorded pages. Pages that overlap must agree. */
final class Feed {
    record Entry(int partition, long sequence, String truckId, long version, ByteString encodedChange) {
        Entry(int partition, Change change) {
            this(partition, change.getSequence(), change.getTruckId(), change.getVersion(), change.toByteString());
        }

        Change parseChange() {
            return History.parseMessage(Change.parser(), encodedChange);
        }

        @Nullable
        Truck getRecord() {
            Change change = parseChange();
            return change.hasTruck() ? change.getTruck() : null;
        }

        @Override
        public String toString() {
            return "version %d of truck %s (partition %d, sequence %d)"
                    .formatted(version, truckId, partition, sequence);
        }
    }

    private final List<TreeMap<Long, List<Entry>>> entriesBySequence = new ArrayList<>();
    private final Map<String, List<Entry>> entriesByTruck = new HashMap<>();
    private final long[] endCut;

    /** Removes the pages from {@code history}, so that the heap never holds both forms of the whole feed. */
    Feed(History history, Violations violations) {
        endCut = new long[history.getPartitionCount()];
        for (int partition = 0; partition < endCut.length; partition++) {
            entriesBySequence.add(new TreeMap<>());
        }
        for (FeedPage page = history.feedPages.poll(); page != null; page = history.feedPages.poll()) {
            mergePage(page, violations);
        }
        entriesByTruck.values().forEach(entries -> entries.sort(Comparator.comparingLong(Entry::version)));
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
        Set<String> truckIds = new HashSet<>();
        for (int partition = 0; partition < cut.length; partition++) {
            long low = Math.min(cut[partition], other[partition]);
            long high = Math.max(cut[partition], other[partition]);
            entriesBySequence
                    .get(partition)
                    .subMap(low, false, high, true)
                    .values()
                    .forEach(entries -> entries.forEach(entry -> truckIds.add(entry.truckId())));
        }
        return truckIds;
    }

    /** Returns how often a truck's change came from another partition than its previous one. */
    long countHandoffs() {
        return entriesByTruck.values().stream()
                .mapToLong(entries -> IntStream.range(1, entries.size())
                        .filter(index -> entries.get(index).partition()
                                != entries.get(index - 1).partition())
                        .count())
                .sum();
    }

    private void mergePage(FeedPage page, Violations violations) {
        int partition = page.partition();
        ChangesResponse response = page.parseResponse();
        long through = Math.max(page.after(), response.getThrough());
        String name = "the feed of partition %d over (%d, %d]".formatted(partition, page.after(), through);
        TreeMap<Long, List<Entry>> known = entriesBySequence.get(partition);
        TreeMap<Long, List<Entry>> received = new TreeMap<>();
        for (Change change : response.getChangesList()) {
            received.computeIfAbsent(change.getSequence(), _ -> new ArrayList<>())
                    .add(new Entry(partition, change));
        }
        if (!received.isEmpty() && (received.firstKey() <= page.after() || received.lastKey() > through)) {
            violations.addViolation(Promise.API_RULES, page.timeNs(), name + " has a change outside that range");
        }
        long overlapEnd = Math.min(through, endCut[partition]);
        if (page.after() < overlapEnd
                && !known.subMap(page.after(), false, overlapEnd, true).equals(received.headMap(overlapEnd, true))) {
            violations.addViolation(Promise.DURABILITY, page.timeNs(), name + " differs from an earlier read");
        }
        received.tailMap(endCut[partition], false).forEach((sequence, entries) -> {
            known.put(sequence, entries);
            entries.forEach(entry -> entriesByTruck
                    .computeIfAbsent(entry.truckId(), _ -> new ArrayList<>())
                    .add(entry));
        });
        endCut[partition] = Math.max(endCut[partition], through);
    }
}
