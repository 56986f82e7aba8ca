package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The pairs of an owner and a query whose stored values a batch may have changed, as ranges of query indices. */
final class DirtyPairs {
    private static final int COUNT_BITS = 14;
    private static final int FIRST_BITS = 24;
    private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
    private static final int RETAINED_CAPACITY = 1 << 15;

    /** Each has the index of the owner, the first query index and the number of queries. */
    private final LongArrayList ranges = new LongArrayList();

    /** Pairs of an owner with kept products and a rival that may have entered one of its discs. */
    final IntArrayList arrivals = new IntArrayList();

    private long pairCount;

    void addPairs(int owner, int firstQuery, int endQuery) {
        pairCount += endQuery - firstQuery;
        int last = ranges.size() - 1;
        if (last >= 0
                && getOwner(last) == owner
                && getEndQuery(last) == firstQuery
                && endQuery - getFirstQuery(last) <= MAX_COUNT) {
            ranges.set(last, ranges.getLong(last) + endQuery - firstQuery);
            return;
        }
        for (int first = firstQuery; first < endQuery; first += MAX_COUNT) {
            ranges.add(((long) TruckOwners.convertToIndex(owner) << FIRST_BITS | first) << COUNT_BITS
                    | Math.min(MAX_COUNT, endQuery - first));
        }
    }

    /** Makes {@code owner} occur, even without a pair. */
    void addOwner(int owner) {
        pairCount += PickupBlock.WIDTH;
        ranges.add((long) TruckOwners.convertToIndex(owner) << (FIRST_BITS + COUNT_BITS));
    }

    int getRangeCount() {
        return ranges.size();
    }

    void moveTo(DirtyPairs target) {
        target.ranges.addAll(ranges);
        target.pairCount += pairCount;
        clear();
    }

    /** Orders the ranges by owner and first query, and returns the position of each owner's first range, and the end. */
    int[] groupByOwner() {
        Arrays.sort(ranges.elements(), 0, ranges.size());
        return IntStream.rangeClosed(0, ranges.size())
                .filter(position ->
                        position == 0 || position == ranges.size() || getOwner(position) != getOwner(position - 1))
                .toArray();
    }

    /** Sets {@code result} to the distinct {@code queries} of the ranges at the positions [from, to), which must be ordered. */
    void collectQueries(int from, int to, List<Query> queries, List<Query> result) {
        result.clear();
        for (int position = from, index = 0; position < to; position++) {
            for (index = Math.max(index, getFirstQuery(position)); index < getEndQuery(position); index++) {
                result.add(queries.get(index));
            }
        }
    }

    /** Returns the number of pairs, with repetitions. */
    long getPairCount() {
        return pairCount;
    }

    long countBytes() {
        return (long) ranges.elements().length * Long.BYTES;
    }

    int getOwner(int position) {
        return TruckOwners.convertFromIndex((int) (ranges.getLong(position) >>> (FIRST_BITS + COUNT_BITS)));
    }

    int getFirstQuery(int position) {
        return (int) (ranges.getLong(position) >>> COUNT_BITS) & ((1 << FIRST_BITS) - 1);
    }

    int getEndQuery(int position) {
        return getFirstQuery(position) + ((int) ranges.getLong(position) & MAX_COUNT);
    }

    void clear() {
        pairCount = 0;
        arrivals.clear();
        arrivals.trim(RETAINED_CAPACITY);
        ranges.clear();
        ranges.trim(RETAINED_CAPACITY);
    }
}
