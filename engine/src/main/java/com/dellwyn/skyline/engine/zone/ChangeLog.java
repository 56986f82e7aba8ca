package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects one worker's changed entries of a cut, which arise truck by truck and are sent query by query. An <em>entry</em>
 * is an owner or a truck with its new value, and usually goes to several ranges of consecutive queries.
 */
final class ChangeLog {
    private static final int RETAINED_CAPACITY = 1 << 15;
    private static final int RANGE_SIZE = 3;

    /** The index of a change, and its encoding with an id of ordinary length. */
    private static final int BYTES_PER_CHANGE = 20;

    private final IntArrayList owners = new IntArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private final DoubleArrayList values = new DoubleArrayList();

    /** Triples of an entry's index, its first query index and the end of its query indices. */
    private final IntArrayList ranges = new IntArrayList();

    private long changeCount;

    /** Returns the heap usage of the changes once they are encoded, with one truck per group. */
    long countBytes() {
        return changeCount * BYTES_PER_CHANGE + (long) ranges.elements().length * Integer.BYTES;
    }

    /** Returns what the other trucks of the groups add to {@link #countBytes}. */
    long countGroupBytes(TruckOwners truckOwners) {
        long count = 0;
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            int truckCount = truckOwners.getTruckCount(owners.getInt(ranges.getInt(offset)), false);
            count += Math.max(0L, truckCount - 1L) * (ranges.getInt(offset + 2) - ranges.getInt(offset + 1));
        }
        return count * BYTES_PER_CHANGE;
    }

    void addChange(int queryIndex, int owner, double value) {
        addChanges(queryIndex, queryIndex + 1, owner, value);
    }

    /** Adds one change to each query with an index in [firstQuery, endQuery). */
    void addChanges(int firstQuery, int endQuery, int owner, double value) {
        changeCount += endQuery - firstQuery;
        if (owners.isEmpty() || owners.topInt() != owner || values.topDouble() != value) {
            owners.add(owner);
            values.add(value);
        } else if (ranges.topInt() == firstQuery) {
            ranges.set(ranges.size() - 1, endQuery);
            return;
        }
        ranges.add(owners.size() - 1);
        ranges.add(firstQuery);
        ranges.add(endQuery);
    }

    /** Sends and clears the changes of all {@code logs}. Must precede the publication of the trucks and the owners. */
    static void sendChanges(List<ChangeLog> logs, TruckOwners owners, Query[] queries, AnswerWriter writer) {
        ZoneTrucks trucks = owners.trucks;
        ChangeLog log = logs.getFirst();
        logs.subList(1, logs.size()).forEach(other -> other.moveTo(log));
        byte[][] ids = log.copyIds(trucks);
        Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>();
        int[] ends = new int[queries.length + 1];
        int[] entries = log.sortByQuery(ends);
        // A loop of its own, so that the cache misses for the queries overlap.
        AnswerSink[] sinks = new AnswerSink[queries.length];
        Arrays.setAll(sinks, index -> queries[index].sink);
        for (int index = 0, position = 0; index < queries.length; index++) {
            if (position == ends[index]) {
                continue;
            }
            boolean includesDetails = queries[index].includesDetails;
            for (; position < ends[index]; position++) {
                int entry = entries[position];
                int owner = log.owners.getInt(entry);
                double value = log.values.getDouble(entry);
                if (!TruckOwners.isGroup(owner)) {
                    writer.addChange(sinks[index], includesDetails, owner, ids[entry], value);
                    continue;
                }
                Group group = groups.computeIfAbsent(owner, _ -> new Group(owners.listSlots(owner, true), trucks));
                for (int rank = 0; rank < group.slots.length; rank++) {
                    writer.addChange(sinks[index], includesDetails, group.slots[rank], group.ids[rank], value);
                }
            }
            writer.completeChanges(sinks[index]);
        }
        log.clear();
    }

    /** The trucks that a group has kept. Those that left or joined it have entries of their own. */
    private static final class Group {
        final int[] slots;
        final byte[][] ids;

        Group(int[] slots, ZoneTrucks trucks) {
            this.slots = slots;
            ids = Arrays.stream(slots).mapToObj(trucks::copyId).toArray(byte[][]::new);
        }
    }

    private byte[][] copyIds(ZoneTrucks trucks) {
        byte[][] ids = new byte[owners.size()][];
        for (int entry = 0; entry < ids.length; entry++) {
            trucks.current.prefetch(prefetcher, owners, entry, ZoneTrucks.ID_PREFETCH_BYTES);
            int owner = owners.getInt(entry);
            if (!TruckOwners.isGroup(owner)) {
                ids[entry] = entry > 0 && owner == owners.getInt(entry - 1) ? ids[entry - 1] : trucks.copyId(owner);
            }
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
                    ranges.getInt(offset + 1),
                    ranges.getInt(offset + 2),
                    owners.getInt(entry),
                    values.getDouble(entry));
        }
        clear();
    }

    void clear() {
        changeCount = 0;
        owners.clear();
        values.clear();
        ranges.clear();
        owners.trim(RETAINED_CAPACITY);
        values.trim(RETAINED_CAPACITY);
        ranges.trim(RANGE_SIZE * RETAINED_CAPACITY);
    }
}
