package com.dellwyn.skyline.engine.index;

import java.util.Arrays;

/** A monotonic map from the values of one dimension to ranks, each of which has an equal share of a sample. */
final class Quantizer {
    static final int MAX_RANK = 254;

    /** Values lie strictly between this and its negation, so their differences do not overflow. */
    static final int LIMIT = (1 << 30) - 1;

    /** Element {@code r} is the lowest value above rank {@code r}. */
    private final int[] boundaries = new int[MAX_RANK + 1];

    /** Sorts {@code sample}. */
    Quantizer(int[] sample) {
        Arrays.sort(sample);
        Arrays.fill(boundaries, LIMIT);
        for (int rank = 0; rank < MAX_RANK && sample.length > 0; rank++) {
            boundaries[rank] = sample[(rank + 1) * sample.length / (MAX_RANK + 1)];
        }
    }

    int findRank(int value) {
        int rank = 0;
        // No branch: its outcome would be random.
        for (int step = (MAX_RANK + 2) / 2; step > 0; step >>= 1) {
            rank += step & ~((value - boundaries[rank + step - 1]) >> 31);
        }
        return rank;
    }

    int getLowestValue(int rank) {
        return rank == 0 ? 1 - LIMIT : boundaries[rank - 1];
    }

    int getHighestValue(int rank) {
        return boundaries[rank] - 1;
    }
}
