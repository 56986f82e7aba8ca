package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.PerWorker;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Collects one worker's changed entries of a cut, which arise truck by truck and are sent query by query. An <em>entry</em>
 * is an owner or a truck with its new value, and usually goes to several ranges of consecutive queries.
 */
final class ChangeLog {
    private static final int RETAINED_CAPACITY = 1 << 15;
    private static final int QUERIES_PER_TASK = 16;
    private static final int RANGE_SIZE = IntervalIndex.RANGE_SIZE;

    /** The index of a change that no other query shares, and its encoding with an id of ordinary length. */
    static final int BYTES_PER_CHANGE = 20;

    private final IntArrayList owners = new IntArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private final DoubleArrayList values = new DoubleArrayList();

    /** Triples of an entry's index, its first query index and the end of its query indices. */
    private final IntArrayList ranges = new IntArrayList();

    private long changeCount;

    /** Returns the heap usage of the changes once they are encoded, with one truck per group. */
    long countBytes() {
        return changeCount * BYTES_PER_CHANGE + countRangeBytes();
    }

    long countRangeBytes() {
        return (long) ranges.elements().length * Integer.BYTES;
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

    /** Adds one change to each query with an index in [firstQuery, endQuery). */
    void addChanges(int firstQuery, int endQuery, int owner, double value) {
        if (firstQuery == endQuery) {
            return;
        }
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

    /** Sends and clears the changes and the results of {@code dense}, for the queries without a window. Must precede the publication of the trucks and the owners. */
    void sendChanges(
            DenseDelegate dense,
            TruckOwners owners,
            Query[] queries,
            PerWorker<AnswerWriter> writers,
            Parallelism parallelism) {
        ChangeFanOut fanOut = new ChangeFanOut(this, dense, owners, queries);
        parallelism.runRanges(
                queries.length,
                QUERIES_PER_TASK,
                (worker, first, end) -> fanOut.sendChanges(first, end, writers.get(worker)));
        clear();
    }

    int getEntryCount() {
        return owners.size();
    }

    /** Call it for each entry in turn. */
    void prefetchTruck(ZoneTrucks trucks, int entry, int byteCount) {
        trucks.current.prefetch(prefetcher, owners, entry, byteCount);
    }

    int getOwner(int entry) {
        return owners.getInt(entry);
    }

    double getValue(int entry) {
        return values.getDouble(entry);
    }

    IntervalIndex indexRanges(int queryCount) {
        return new IntervalIndex(ranges, queryCount);
    }

    /** Returns the id of each entry that is not a group. */
    byte[][] copyIds(ZoneTrucks trucks) {
        byte[][] ids = new byte[owners.size()][];
        for (int entry = 0; entry < ids.length; entry++) {
            prefetchTruck(trucks, entry, ZoneTrucks.ID_PREFETCH_BYTES);
            int owner = owners.getInt(entry);
            if (!TruckOwners.isGroup(owner)) {
                ids[entry] = entry > 0 && owner == owners.getInt(entry - 1) ? ids[entry - 1] : trucks.copyId(owner);
            }
        }
        return ids;
    }

    void moveTo(ChangeLog target) {
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            ranges.elements()[offset] += target.owners.size();
        }
        target.ranges.addAll(ranges);
        target.owners.addAll(owners);
        target.values.addAll(values);
        target.changeCount += changeCount;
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
