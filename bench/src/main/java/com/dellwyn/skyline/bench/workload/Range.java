package com.dellwyn.skyline.bench.workload;

import java.util.SplittableRandom;

/** An interval of values. A draw from an interval with {@code min == max} consumes no random number. */
public record Range(double min, double max) {
    double drawUniform(SplittableRandom random) {
        return min == max ? min : random.nextDouble(min, max);
    }

    /** Returns a value whose logarithm is uniform. {@code min} must be positive. */
    double drawLogUniform(SplittableRandom random) {
        return min * Math.pow(max / min, random.nextDouble());
    }
}
