package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import org.jspecify.annotations.Nullable;

/**
 * A k-d tree that assigns trucks to the leaves of a {@link TruckIndex}. Trucks with few dominators are found fastest by
 * their static criteria, and the others by position. So every third split is by a coordinate, or every second if
 * dominance is common. Splits fall on powers of two, so that each aligned run of 32 leaves is a subtree. The slot
 * breaks ties.
 */
final class Router {
    private static final int DIMENSION_COUNT = 6;
    private static final int DOMINANCE_SAMPLE_COUNT = 500;
    private static final double COMMON_DOMINANCE_SHARE = 0.04;
    private static final int SPREAD_SAMPLE_COUNT = 24;
    private static final float COORDINATE_SCALE = 1 << 29;

    private final int leafCount;
    private final byte[] splitDimensions;
    private final long[] splitKeys;

    /** Receives the leaf of each truck from which the router was built. */
    interface Assignments {
        void assign(int slot, int leaf);
    }

    Router(int leafCount) {
        this.leafCount = leafCount;
        splitDimensions = new byte[leafCount];
        splitKeys = new long[leafCount];
    }

    /** Chooses splits that spread the {@code truckCount} trucks evenly over the leaves. */
    void build(byte[] @Nullable [] trucks, int truckCount, Assignments assignments) {
        int[][] values = new int[DIMENSION_COUNT][trucks.length];
        long[] keys = new long[truckCount];
        int count = 0;
        for (int slot = 0; slot < trucks.length; slot++) {
            byte[] truck = trucks[slot];
            if (truck != null) {
                keys[count++] = slot;
                long criteria = TruckRecord.getCriteria(truck);
                Ball ball = Candidate.getBall(truck);
                for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
                    values[dimension][slot] = getValue(criteria, ball, dimension);
                }
            }
        }
        new Builder(values, keys, assignments).split(0, leafCount, 0, truckCount);
    }

    int findLeaf(int slot, long criteria, Ball ball) {
        int first = 0;
        int end = leafCount;
        while (end - first > 1) {
            int middle = findMiddle(first, end);
            if (packKey(getValue(criteria, ball, splitDimensions[middle]), slot) < splitKeys[middle]) {
                end = middle;
            } else {
                first = middle;
            }
        }
        return first;
    }

    private static int findMiddle(int firstLeaf, int endLeaf) {
        return firstLeaf + Integer.highestOneBit(endLeaf - firstLeaf - 1);
    }

    private static long packKey(int value, int slot) {
        return (long) value << 32 | slot;
    }

    private static int getValue(long criteria, Ball ball, int dimension) {
        return switch (dimension) {
            case 3 -> (int) (ball.x() * COORDINATE_SCALE);
            case 4 -> (int) (ball.y() * COORDINATE_SCALE);
            case 5 -> (int) (ball.z() * COORDINATE_SCALE);
            default -> Criteria.getCost(criteria, dimension);
        };
    }

    private final class Builder {
        private final int[][] values;
        private final long[] keys;
        private final Assignments assignments;
        private final int spatialPeriod;
        private final double[] scales = {1, 1, 1, 1, 1, 1};

        Builder(int[][] values, long[] keys, Assignments assignments) {
            this.values = values;
            this.keys = keys;
            this.assignments = assignments;
            spatialPeriod = estimateDominanceShare() > COMMON_DOMINANCE_SHARE ? 2 : 3;
            for (int dimension = 0; dimension < Criteria.COUNT; dimension++) {
                scales[dimension] = 1 / (1 + estimateSpread(dimension, 0, keys.length));
            }
        }

        void split(int firstLeaf, int endLeaf, int from, int to) {
            if (endLeaf - firstLeaf == 1) {
                for (int index = from; index < to; index++) {
                    assignments.assign((int) keys[index], firstLeaf);
                }
                return;
            }
            int middleLeaf = findMiddle(firstLeaf, endLeaf);
            int middle = from + (int) ((long) (to - from) * (middleLeaf - firstLeaf) / (endLeaf - firstLeaf));
            boolean byCriteria = Integer.numberOfTrailingZeros(middleLeaf) % spatialPeriod != 0;
            int dimension = selectDimension(byCriteria ? 0 : Criteria.COUNT, from, to);
            int[] column = values[dimension];
            for (int index = from; index < to; index++) {
                int slot = (int) keys[index];
                keys[index] = packKey(column[slot], slot);
            }
            Selection.select(keys, from, to, middle);
            splitDimensions[middleLeaf] = (byte) dimension;
            splitKeys[middleLeaf] = middle < to ? keys[middle] : 0;
            split(firstLeaf, middleLeaf, from, middle);
            split(middleLeaf, endLeaf, middle, to);
        }

        /** Returns the share of pairs in which one truck is no worse than the other on the static criteria. */
        private double estimateDominanceShare() {
            int pairCount = Math.min(DOMINANCE_SAMPLE_COUNT, keys.length / 2);
            int dominatingCount = 0;
            for (int pair = 0; pair < pairCount; pair++) {
                int noWorseCount = 0;
                for (int dimension = 0; dimension < Criteria.COUNT; dimension++) {
                    int[] column = values[dimension];
                    noWorseCount += column[(int) keys[pair]] <= column[(int) keys[keys.length - 1 - pair]] ? 1 : 0;
                }
                dominatingCount += noWorseCount % Criteria.COUNT == 0 ? 1 : 0;
            }
            return dominatingCount / (1.0 + pairCount);
        }

        private int selectDimension(int firstDimension, int from, int to) {
            int widest = firstDimension;
            double widestSpread = 0;
            for (int dimension = firstDimension; dimension < firstDimension + 3; dimension++) {
                double spread = estimateSpread(dimension, from, to) * scales[dimension];
                if (spread > widestSpread) {
                    widest = dimension;
                    widestSpread = spread;
                }
            }
            return widestSpread == 0 && firstDimension == 0 ? selectDimension(Criteria.COUNT, from, to) : widest;
        }

        /** Returns the mean difference between consecutive values of a sample, which outliers barely change. */
        private double estimateSpread(int dimension, int from, int to) {
            int step = Math.max(1, (to - from) / (2 * SPREAD_SAMPLE_COUNT));
            int half = (to - from) / 2;
            int[] column = values[dimension];
            double sum = 0;
            int count = 1;
            for (int index = from; index < from + half; index += step, count++) {
                sum += Math.abs((double) column[(int) keys[index]] - column[(int) keys[index + half]]);
            }
            return sum / count;
        }
    }
}
