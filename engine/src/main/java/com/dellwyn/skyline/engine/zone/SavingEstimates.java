package com.dellwyn.skyline.engine.zone;

/**
 * Estimates what kept products save a truck, or would save it, against proofs from scratch. The unit is the time of one factor. They
 * save the unchanged factors after a rival's change, and the searches that adjacent pickups share. They cost more for each new pickup.
 *
 * @param blockCost what an update of kept products costs for 16 pickups
 */
record SavingEstimates(int blockCost) {
    private static final int SEARCH_COST = 20;

    /** The work of proofs from scratch. Mutable. */
    static final class ProofWork {
        int blockCount;
        int factorCount;
        int searchCount;

        void clear() {
            blockCount = 0;
            factorCount = 0;
            searchCount = 0;
        }
    }

    /** For the proofs of one truck in one batch. */
    int estimateForBatch(ProofWork work, boolean isTruckChanged) {
        int blockCount = Math.clamp(work.blockCount, 1, Integer.MAX_VALUE / (1 + blockCost));
        return (isTruckChanged ? 0 : work.factorCount)
                + SEARCH_COST * Math.max(0, work.searchCount - 2 * blockCount)
                - blockCost * blockCount;
    }

    /** For the proof of a new pickup. A long one predicts savings, since it has many rivals that can change. */
    int estimateForPickup(ProofWork work) {
        return Math.max(-getLaneCost(), work.factorCount - 6 * blockCost);
    }

    /** For a kept block in which rivals have changed. A proof has twice its lanes, and is needed about as often. */
    int estimateForUpdate(int rivalCount) {
        return (rivalCount - blockCost) / 2;
    }

    int estimateForSearches(int completedLaneCount, int searchCount) {
        return SEARCH_COST * Math.max(0, completedLaneCount - searchCount);
    }

    /** Returns how much more a lane for a new pickup costs than its proof. */
    int getLaneCost() {
        return 5 * blockCost;
    }

    /** Returns the sum of savings at which a truck is adopted. */
    int getAdoptionSum() {
        return 4 * blockCost;
    }

    /** Bounds how long earlier losses, and negated earlier savings, count for a truck without kept products. */
    int getMinSum() {
        return -10 * blockCost;
    }

    /** Returns the sum with which kept products for {@code laneCount} pickups start: about the cost of changing the method. */
    int getInitialSum(int laneCount) {
        return blockCost * (laneCount + ProductBlock.WIDTH);
    }

    /** Bounds how long earlier savings count for kept products. */
    int getMaxSum(int laneCount) {
        return 4 * getInitialSum(laneCount);
    }
}
