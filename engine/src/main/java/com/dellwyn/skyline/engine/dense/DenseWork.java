package com.dellwyn.skyline.engine.dense;

/**
 * What a {@link DenseEvaluator} has done so far.
 *
 * @param eventCount the clouds that left or joined a truck's rivals
 * @param rebuildCount how often a truck got a new list, new sums and new pairs
 * @param pairUpdateCount how often a pair took changed rivals
 * @param searchCount how often a pair needed rivals that its truck does not list
 * @param factorCount the rivals that products multiplied or divided
 */
public record DenseWork(
        long eventCount,
        long rebuildCount,
        long newPairCount,
        long pairUpdateCount,
        long searchCount,
        long factorCount) {
    public static final DenseWork NONE = new DenseWork(0, 0, 0, 0, 0, 0);

    public DenseWork add(DenseWork other) {
        return new DenseWork(
                eventCount + other.eventCount,
                rebuildCount + other.rebuildCount,
                newPairCount + other.newPairCount,
                pairUpdateCount + other.pairUpdateCount,
                searchCount + other.searchCount,
                factorCount + other.factorCount);
    }
}
