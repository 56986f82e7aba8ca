package com.dellwyn.skyline.engine.index;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static jdk.incubator.vector.VectorOperators.LE;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;

/** A monotonic map from the finite values of one dimension to ranks, each of which has an equal share of a sample. */
final class Quantizer {
    static final int MAX_RANK = 254;

    private static final int GROUP_SIZE = 16;
    private static final int GROUP_ENDS = GROUP_SIZE * GROUP_SIZE;

    /** Element {@code r} is the lowest value above rank {@code r}. The last element of each group follows again. */
    private final float[] boundaries = new float[GROUP_ENDS + GROUP_SIZE];

    /** Sorts {@code sample}. */
    Quantizer(float[] sample) {
        Arrays.sort(sample);
        Arrays.fill(boundaries, Float.POSITIVE_INFINITY);
        for (int rank = 0; rank < MAX_RANK && sample.length > 0; rank++) {
            boundaries[rank] = sample[(rank + 1) * sample.length / (MAX_RANK + 1)];
        }
        for (int group = 0; group < GROUP_SIZE; group++) {
            boundaries[GROUP_ENDS + group] = boundaries[(group + 1) * GROUP_SIZE - 1];
        }
    }

    int findRank(float value) {
        int groupStart = GROUP_SIZE * countPassed(GROUP_ENDS, value);
        return groupStart + countPassed(groupStart, value);
    }

    /** Returns a finite lower bound of the values of {@code rank}. */
    float getLowestValue(int rank) {
        return rank == 0 ? -Float.MAX_VALUE : boundaries[rank - 1];
    }

    /** Returns a finite upper bound of the values of {@code rank}. */
    float getHighestValue(int rank) {
        return Math.nextDown(boundaries[rank]);
    }

    private int countPassed(int offset, float value) {
        int count = 0;
        for (int lane = 0; lane < GROUP_SIZE; lane += FLOATS.length()) {
            count += Long.bitCount(FloatVector.fromArray(FLOATS, boundaries, offset + lane)
                    .compare(LE, value)
                    .toLong());
        }
        return count;
    }
}
