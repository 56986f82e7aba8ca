package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.history.History.FeedPage;
import com.dellwyn.skyline.bench.measure.Cuts;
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
    record Entry(int partition, Change change) {
        @Nullable
        Truck getRecord() {
            return change.hasTruck() ? change.getTruck() : null;
        }

        @Override
        public String toString() {
            return "version %d of truck %s (partition %d, sequence %d)"
                    .formatted(change.getVersion(), change.getTruckId(), partition, change.getSequence());
        }
    }

    private final List<TreeMap<Long, List<Change>>> changesBySequence = new ArrayList<>();
    private final Map<String, List<Entry>> entriesByTruck = new HashMap<>();
    private final long[] endCut;

    Feed(History history, Violations violations) {
        endCut = new long[history.getPartitionCount()];
        for (int partition = 0; partition < endCut.length; partition++) {
            changesBySequence.add(new TreeMap<>());
        }
        history.feedPages.forEach(page -> mergePage(page, violations));
        entriesByTruck
                .values()
                .forEach(entries -> entries.sort(
                        Comparator.comparingLong(entry -> entry.change().getVersion())));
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
            if (entry.change().getSequence() <= cut[entry.partition()]) {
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
            changesBySequence
                    .get(partition)
                    .subMap(low, false, high, true)
                    .values()
                    .forEach(changes -> changes.forEach(change -> truckIds.add(change.getTruckId())));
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
        long through = Math.max(page.after(), page.response().getThrough());
        String name = "the feed of partition %d over (%d, %d]".formatted(partition, page.after(), through);
        TreeMap<Long, List<Change>> known = changesBySequence.get(partition);
        TreeMap<Long, List<Change>> received = new TreeMap<>();
        for (Change change : page.response().getChangesList()) {
            received.computeIfAbsent(change.getSequence(), _ -> new ArrayList<>())
                    .add(change);
        }
        if (!received.isEmpty() && (received.firstKey() <= page.after() || received.lastKey() > through)) {
            violations.addViolation(Promise.API_RULES, page.timeNs(), name + " has a change outside that range");
        }
        long overlapEnd = Math.min(through, endCut[partition]);
        if (page.after() < overlapEnd
                && !known.subMap(page.after(), false, overlapEnd, true).equals(received.headMap(overlapEnd, true))) {
            violations.addViolation(Promise.DURABILITY, page.timeNs(), name + " differs from an earlier read");
        }
        received.tailMap(endCut[partition], false).forEach((sequence, changes) -> {
            known.put(sequence, changes);
            changes.forEach(change -> entriesByTruck
                    .computeIfAbsent(change.getTruckId(), _ -> new ArrayList<>())
                    .add(new Entry(partition, change)));
        });
        endCut[partition] = Math.max(endCut[partition], through);
    }
}
