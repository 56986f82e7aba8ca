package com.dellwyn.skyline.engine.zone;

import org.jspecify.annotations.Nullable;

/**
 * Estimates the CPU time that a {@link QueryFrontier} takes if each truck changes every 30 s. It builds the frontiers of two samples
 * of the trucks, and extrapolates their growth. That growth is slow among ordinary trucks, and linear among overlapping clouds.
 */
final class FrontierCost {
    private static final int SMALL_SAMPLE_SHIFT = 8;
    private static final int LARGE_SAMPLE_SHIFT = 5;

    /** Added to the size of the smaller frontier, whose noise would otherwise dominate the growth. */
    private static final double SIZE_PRIOR = 4;

    private static final double CHANGES_PER_SECOND = 1.0 / 30;
    private static final double BATCHES_PER_SECOND = 10;

    // Measured on the workloads; see journal/query-filters.md.
    private static final double FIXED_CORES = 1.5e-3;
    private static final double SECONDS_PER_ROW_CHANGE = 15e-6;
    private static final double SECONDS_PER_SCANNED_ROW = 0.5e-9;
    private static final double SECONDS_PER_PROBABILITY = 1.5e-6;

    private final FrontierUpdater updater;

    /** Admission asks twice in a row. */
    private @Nullable QueryParameters lastParameters;

    private double lastCores;

    FrontierCost(FrontierUpdater updater) {
        this.updater = updater;
    }

    /** Must follow each change of the trucks. */
    void invalidateEstimate() {
        lastParameters = null;
    }

    double estimateCores(QueryParameters parameters) {
        if (!parameters.equals(lastParameters)) {
            lastParameters = parameters;
            lastCores = computeCores(parameters);
        }
        return lastCores;
    }

    private double computeCores(QueryParameters parameters) {
        int smallSize = updater.buildFrontier(parameters, (1 << SMALL_SAMPLE_SHIFT) - 1).size;
        int largeSize = updater.buildFrontier(parameters, (1 << LARGE_SAMPLE_SHIFT) - 1).size;
        double growthPerDoubling = Math.clamp(
                StrictMath.pow(largeSize / (smallSize + SIZE_PRIOR), 1.0 / (SMALL_SAMPLE_SHIFT - LARGE_SAMPLE_SHIFT)),
                1,
                2);
        double rowCount = largeSize * StrictMath.pow(growthPerDoubling, LARGE_SAMPLE_SHIFT);
        double rivalsPerRow = (double) (updater.getRivalCount() << LARGE_SAMPLE_SHIFT) / Math.max(1, largeSize);
        double evaluationsPerSecond = Math.min(BATCHES_PER_SECOND, 2 * CHANGES_PER_SECOND * rivalsPerRow);
        return FIXED_CORES
                + rowCount * CHANGES_PER_SECOND * (SECONDS_PER_ROW_CHANGE + rowCount * SECONDS_PER_SCANNED_ROW)
                + rowCount * evaluationsPerSecond * SECONDS_PER_PROBABILITY;
    }
}
