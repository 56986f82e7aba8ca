package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects one worker's changed entries of a cut, which arise truck by truck and are sent query by query. An <em>entry</em>
 * is a truck with its new value, and usually goes to several ranges of consecutive queries.
 */
final class ChangeLog {
    private static final int RETAINED_CAPACITY = 1 << 15;
    private static final int RANGE_SIZE = 3;

    private final IntArrayList slots = new IntArrayList();
    private final DoubleArrayList values = new DoubleArrayList();

    /** Triples of an entry's index, its first query index and the end of its query indices. */
    private final IntArrayList ranges = new IntArrayList();

    void addChange(int queryIndex, int slot, double value) {
        addChanges(queryIndex, queryIndex + 1, slot, value);
    }

    /** Adds one change to each query with an index in [firstQuery, endQuery). */
    void addChanges(int firstQuery, int endQuery, int slot, double value) {
        if (slots.isEmpty() || slots.topInt() != slot || values.topDouble() != value) {
            slots.add(slot);
            values.add(value);
        } else if (ranges.topInt() == firstQuery) {
            ranges.set(ranges.size() - 1, endQuery);
            return;
        }
        ranges.add(slots.size() - 1);
        ranges.add(firstQuery);
        ranges.add(endQuery);
    }

    /** Sends and clears the changes of all {@code logs}. Must precede {@link ZoneTrucks#publishTrucks}. */
    static void sendChanges(
            List<ChangeLog> logs, ZoneTrucks trucks, Prefetcher prefetcher, Query[] queries, Evaluator evaluator) {
        ChangeLog log = logs.getFirst();
        logs.subList(1, logs.size()).forEach(other -> other.moveTo(log));
        byte[][] ids = log.copyIds(trucks, prefetcher);
        int[] ends = new int[queries.length + 1];
        int[] entries = log.sortByQuery(ends);
        // A loop of its own, so that the cache misses for the queries overlap.
        AnswerSink[] sinks = new AnswerSink[queries.length];
        Arrays.setAll(sinks, index -> queries[index].sink);
        for (int index = 0, position = 0; index < queries.length; index++) {
            if (position < ends[index]) {
                for (; position < ends[index]; position++) {
                    int entry = entries[position];
                    evaluator.sendChange(
                            sinks[index],
                            queries[index].includesDetails,
                            log.slots.getInt(entry),
                            ids[entry],
                            log.values.getDouble(entry));
                }
                sinks[index].onChangesComplete();
            }
        }
        log.clear();
    }

    private byte[][] copyIds(ZoneTrucks trucks, Prefetcher prefetcher) {
        byte[][] ids = new byte[slots.size()][];
        for (int entry = 0; entry < ids.length; entry++) {
            trucks.current.prefetch(prefetcher, slots, entry, ZoneTrucks.ID_PREFETCH_BYTES);
            int slot = slots.getInt(entry);
            ids[entry] = entry > 0 && slot == slots.getInt(entry - 1) ? ids[entry - 1] : trucks.copyId(slot);
        }
        return ids;
    }

    /** Returns the entry indices of all changes by query, and sets the end of each query's part in {@code ends}. */
    private int[] sortByQuery(int[] ends) {
        int[] elements = ranges.elements();
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            ends[elements[offset + 1]]++;
            ends[elements[offset + 2]]--;
        }
        int total = 0;
        for (int index = 0, count = 0; index < ends.length; index++) {
            count += ends[index];
            ends[index] = total;
            total = Math.addExact(total, count);
        }
        int[] entries = new int[total];
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            for (int index = elements[offset + 1]; index < elements[offset + 2]; index++) {
                entries[ends[index]++] = elements[offset];
            }
        }
        return entries;
    }

    private void moveTo(ChangeLog target) {
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            int entry = ranges.getInt(offset);
            target.addChanges(
                    ranges.getInt(offset + 1), ranges.getInt(offset + 2), slots.getInt(entry), values.getDouble(entry));
        }
        clear();
    }

    private void clear() {
        slots.clear();
        values.clear();
        ranges.clear();
        slots.trim(RETAINED_CAPACITY);
        values.trim(RETAINED_CAPACITY);
        ranges.trim(RANGE_SIZE * RETAINED_CAPACITY);
    }
}
