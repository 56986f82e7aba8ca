package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.model.Criteria;

/**
 * A k-d tree that assigns trucks to the leaves of a {@link KeyTable} by their keys. A search ends after about the same
 * number of dominators everywhere, so the more dominators a truck has in the whole fleet, the smaller its box, and the more
 * levels split by position instead of by static criteria. Splits fall on powers of two, so that each aligned run of 64 leaves is a subtree. The slot
 * breaks ties.
 */
final class Router {
    private static final int DOMINANCE_SAMPLE_COUNT = 8_000;

    /** The dominators that an average truck has in each cell of the splits by position. */
    private static final double DOMINATORS_PER_CELL = 400;

    private static final int SPREAD_SAMPLE_COUNT = 24;
    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    private final int leafCount;
    private final byte[] splitDimensions;
    private final long[] splitValues;

    /** Receives the leaf of each truck from which the router was built. */
    interface Assignments {
        void assign(int slot, int leaf);
    }

    Router(int leafCount) {
        this.leafCount = leafCount;
        splitDimensions = new byte[leafCount];
        splitValues = new long[leafCount];
    }

    /** Chooses splits that spread {@code slots}, which it overwrites, evenly over the leaves. */
    void build(long[] slots, long[] keysBySlot, Assignments assignments) {
        new Builder(slots, keysBySlot, assignments).split(0, leafCount, 0, slots.length);
    }

    int findLeaf(int slot, long key) {
        int first = 0;
        int end = leafCount;
        while (end - first > 1) {
            int middle = findMiddle(first, end);
            // No branch: its outcome would be random.
            int lowMask = (int) ((packValue(key, splitDimensions[middle], slot) - splitValues[middle]) >> 63);
            end += (middle - end) & lowMask;
            first += (middle - first) & ~lowMask;
        }
        return first;
    }

    private static int findMiddle(int firstLeaf, int endLeaf) {
        return firstLeaf + Integer.highestOneBit(endLeaf - firstLeaf - 1);
    }

    private static long packValue(long key, int dimension, int slot) {
        return (long) KeyTable.getColumn(key, dimension) << SLOT_BITS | slot;
    }

    private final class Builder {
        /** Each has a slot in its low bits. */
        private final long[] values;

        private final long[] keysBySlot;
        private final Assignments assignments;

        /** A bit for each level, from the leaves up, that splits by position. */
        private final int spatialLevels;

        Builder(long[] values, long[] keysBySlot, Assignments assignments) {
            this.values = values;
            this.keysBySlot = keysBySlot;
            this.assignments = assignments;
            spatialLevels = selectSpatialLevels();
        }

        void split(int firstLeaf, int endLeaf, int from, int to) {
            if (endLeaf - firstLeaf == 1) {
                for (int index = from; index < to; index++) {
                    assignments.assign((int) values[index] & SLOT_MASK, firstLeaf);
                }
                return;
            }
            int middleLeaf = findMiddle(firstLeaf, endLeaf);
            int middle = from + (int) ((long) (to - from) * (middleLeaf - firstLeaf) / (endLeaf - firstLeaf));
            int dimension = selectDimension((Integer.lowestOneBit(middleLeaf) & spatialLevels) == 0, from, to);
            for (int index = from; index < to; index++) {
                int slot = (int) values[index] & SLOT_MASK;
                values[index] = packValue(keysBySlot[slot], dimension, slot);
            }
            Selection.select(values, from, to, middle);
            splitDimensions[middleLeaf] = (byte) dimension;
            splitValues[middleLeaf] = middle < to ? values[middle] : 0;
            split(firstLeaf, middleLeaf, from, middle);
            split(middleLeaf, endLeaf, middle, to);
        }

        /** Takes every second level from the leaves up, and then the levels between those. */
        private int selectSpatialLevels() {
            double cellCount = estimateDominanceShare() * values.length / 2 / DOMINATORS_PER_CELL;
            int levels = 0;
            for (int parity = 0; parity < 2; parity++) {
                for (int level = parity; 1 << level < leafCount && cellCount > Math.sqrt(2); level += 2) {
                    levels |= 1 << level;
                    cellCount /= 2;
                }
            }
            return levels;
        }

        /** Returns the share of pairs in which one truck is no worse than the other on the static criteria. */
        private double estimateDominanceShare() {
            int pairCount = Math.min(DOMINANCE_SAMPLE_COUNT, values.length / 2);
            int dominatingCount = 0;
            for (int pair = 0; pair < pairCount; pair++) {
                int noWorseCount = 0;
                for (int dimension = 0; dimension < Criteria.COUNT; dimension++) {
                    noWorseCount += getRank(pair, dimension) <= getRank(values.length - 1 - pair, dimension) ? 1 : 0;
                }
                dominatingCount += noWorseCount % Criteria.COUNT == 0 ? 1 : 0;
            }
            return dominatingCount / (1.0 + pairCount);
        }

        private int selectDimension(boolean byCriteria, int from, int to) {
            int widest = byCriteria ? 0 : Criteria.COUNT;
            int widestSpread = 0;
            for (int dimension = widest;
                    dimension < (byCriteria ? Criteria.COUNT : KeyEncoder.DIMENSION_COUNT);
                    dimension++) {
                int spread = estimateSpread(dimension, from, to);
                if (spread > widestSpread) {
                    widest = dimension;
                    widestSpread = spread;
                }
            }
            return widestSpread == 0 && byCriteria ? selectDimension(false, from, to) : widest;
        }

        /** Returns the summed differences within sampled pairs, which outliers barely change. */
        private int estimateSpread(int dimension, int from, int to) {
            int step = Math.max(1, (to - from) / (2 * SPREAD_SAMPLE_COUNT));
            int half = (to - from) / 2;
            int sum = 0;
            for (int index = from; index < from + half; index += step) {
                sum += Math.abs(getRank(index, dimension) - getRank(index + half, dimension));
            }
            return sum;
        }

        private int getRank(int index, int dimension) {
            return KeyTable.getColumn(keysBySlot[(int) values[index] & SLOT_MASK], dimension);
        }
    }
}
