package com.dellwyn.skyline.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws indexes in proportion to their weights. */
final class WeightedIndexes {
    private final double[] cumulativeWeights;

    WeightedIndexes(double[] weights) {
        cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    int drawIndex(SplittableRandom random) {
        double totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
        return index < 0 ? -index - 1 : index;
    }
}
