package com.dellwyn.skyline.engine.dense;

/**
 * What a {@link DenseEvaluator} has done so far.
 *
 * @param eventCount the clouds that were charged to a truck's proofs
 * @param planCount how often a truck selected its cells
 * @param productUpdateCount how often a stored product took changed rivals
 * @param loadedRivalCount the clouds that were loaded for bounds
 * @param boundFixCount the rival fixes that bounds read
 * @param factorCount the rivals in exact products
 */
public record DenseWork(
        long eventCount,
        long planCount,
        long cellProofCount,
        long pairProofCount,
        long productUpdateCount,
        long loadedRivalCount,
        long boundFixCount,
        long factorCount) {
    public static final DenseWork NONE = new DenseWork(0, 0, 0, 0, 0, 0, 0, 0);

    public DenseWork add(DenseWork other) {
        return new DenseWork(
                eventCount + other.eventCount,
                planCount + other.planCount,
                cellProofCount + other.cellProofCount,
                pairProofCount + other.pairProofCount,
                productUpdateCount + other.productUpdateCount,
                loadedRivalCount + other.loadedRivalCount,
                boundFixCount + other.boundFixCount,
                factorCount + other.factorCount);
    }
}
