package com.dellwyn.skyline.engine.feedback;

import static com.dellwyn.skyline.engine.feedback.FilterCells.CHUNK_SIZE;
import static com.dellwyn.skyline.engine.feedback.FilterCells.FANOUT;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A k-d tree that assigns filters to leaves, so that the minima of leaves and chunks prune a search. Splits fall on
 * powers of two, which makes each chunk a subtree. It has a fixed capacity, and is replaced when it is degraded.
 */
final class CellAllocator {
    /** The filters per chunk in a new tree, and the most before it is replaced. */
    private static final int INITIAL_CHUNK_LOAD = CHUNK_SIZE * 11 / 16;

    private static final int MAX_CHUNK_LOAD = CHUNK_SIZE * 14 / 16;
    static final int MAX_FILTER_COUNT = FilterCells.MAX_CHUNK_COUNT * INITIAL_CHUNK_LOAD;

    /** The splits may no longer suit the filters after this many allocations per cell. */
    private static final int MAX_ALLOCATIONS_PER_CELL = 4;

    private final int chunkCount;
    private final byte[] splitDimensions;
    private final long[] splitValues;
    private final short[] occupiedLanes;
    private int allocationCount;
    private int misplacedCount;

    /** Chooses splits that spread {@code keys}, which it reorders, evenly. */
    CellAllocator(long[] keys) {
        chunkCount = Math.min(FilterCells.MAX_CHUNK_COUNT, keys.length / INITIAL_CHUNK_LOAD + 1);
        occupiedLanes = new short[chunkCount * FANOUT];
        splitDimensions = new byte[occupiedLanes.length];
        splitValues = new long[occupiedLanes.length];
        splitKeys(keys, 0, keys.length, 0, occupiedLanes.length, Keys.DIMENSION_COUNT - 1);
    }

    int getChunkCount() {
        return chunkCount;
    }

    boolean isFull(int filterCount) {
        return filterCount >= chunkCount * MAX_CHUNK_LOAD;
    }

    /** Returns whether searches would be much faster in a new tree. */
    boolean isDegraded(int filterCount) {
        int cellCount = chunkCount * CHUNK_SIZE;
        return chunkCount > 1
                && (4 * filterCount < cellCount
                        || (allocationCount > cellCount && 4 * misplacedCount > cellCount)
                        || allocationCount > MAX_ALLOCATIONS_PER_CELL * cellCount);
    }

    /** Returns a free cell in the leaf that shares the smallest subtree with that of {@code key}. */
    int allocateCell(long key) {
        int idealLeaf = findLeaf(key);
        allocationCount++;
        for (int distance = 0; ; distance++) {
            int leaf = idealLeaf ^ distance;
            if (leaf < occupiedLanes.length && occupiedLanes[leaf] != -1) {
                int lane = Integer.numberOfTrailingZeros(~occupiedLanes[leaf]);
                occupiedLanes[leaf] |= (short) (1 << lane);
                misplacedCount += distance > 3 ? 1 : 0;
                return leaf * FANOUT + lane;
            }
        }
    }

    void freeCell(int cell) {
        occupiedLanes[cell / FANOUT] &= (short) ~(1 << cell % FANOUT);
    }

    private int findLeaf(long key) {
        int firstLeaf = 0;
        int endLeaf = occupiedLanes.length;
        while (endLeaf - firstLeaf > 1) {
            int middleLeaf = findMiddle(firstLeaf, endLeaf);
            if (compareKeys(key, splitValues[middleLeaf], splitDimensions[middleLeaf]) < 0) {
                endLeaf = middleLeaf;
            } else {
                firstLeaf = middleLeaf;
            }
        }
        return firstLeaf;
    }

    private void splitKeys(long[] keys, int from, int to, int firstLeaf, int endLeaf, int dimension) {
        if (endLeaf - firstLeaf == 1 || from == to) {
            return;
        }
        int middleLeaf = findMiddle(firstLeaf, endLeaf);
        int middle = from + (to - from) * (middleLeaf - firstLeaf) / (endLeaf - firstLeaf);
        LongArrays.quickSort(keys, from, to, (left, right) -> compareKeys(left, right, dimension));
        splitDimensions[middleLeaf] = (byte) dimension;
        splitValues[middleLeaf] = keys[middle];
        int nextDimension = (dimension + 1) % Keys.DIMENSION_COUNT;
        splitKeys(keys, from, middle, firstLeaf, middleLeaf, nextDimension);
        splitKeys(keys, middle, to, middleLeaf, endLeaf, nextDimension);
    }

    /** The whole key breaks ties, so a field with few values still splits evenly. */
    private static int compareKeys(long left, long right, int dimension) {
        int order = Long.compare(Keys.maskField(left, dimension), Keys.maskField(right, dimension));
        return order != 0 ? order : Long.compare(left, right);
    }

    private static int findMiddle(int firstLeaf, int endLeaf) {
        return firstLeaf + Integer.highestOneBit(endLeaf - firstLeaf - 1);
    }
}
