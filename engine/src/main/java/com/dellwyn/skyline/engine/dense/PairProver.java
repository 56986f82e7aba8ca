package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import com.dellwyn.skyline.engine.geometry.Point;

/**
 * Decides one pair at a time. Its product covers only as many listed rivals as keep it below the cutoff. That of a member
 * covers all rivals, which takes a search of the index if the list may lack some. Mutable and reused.
 */
final class PairProver {
    /** A product of fewer factors is computed again after each change, which saves its memory. */
    private static final int MIN_STORED_FACTOR_COUNT = 4;

    /** An extension stops below this share of the cutoff, so that the next event does not need another. */
    private static final double STOP_SHARE = 0.85;

    /** This near the cutoff or 1, a product is computed again, so that membership and certainty do not depend on history. */
    private static final double DECISIVE_DISTANCE = 8 * ExactProduct.MAX_BOUNDED_SURVIVAL;

    final ExactProduct product = new ExactProduct();
    private final CloudCache clouds;
    private final RivalSearch search;

    /** The searches of the index so far. */
    long searchCount;

    // The pair in progress.
    private int prefix;
    private int searchedFixes;
    private float reach;

    PairProver(CloudCache clouds, RivalSearch search) {
        this.clouds = clouds;
        this.search = search;
    }

    /**
     * Decides the pair in {@code row} from scratch, and returns the probability of a member or else 0. The product must have
     * started {@code truck}.
     */
    double computePair(DenseTruck truck, int row, Request request) {
        long firstFactorCount = product.factorCount;
        product.startPickup(truck.getCloud(), request.pickup(), request.maxSquaredChord());
        prefix = 0;
        searchedFixes = 0;
        reach = product.measureReach();
        double probability = completeProduct(truck, request);
        boolean isStored = searchedFixes != 0 || product.factorCount - firstFactorCount >= MIN_STORED_FACTOR_COUNT;
        return writePair(truck, row, request, probability, isStored);
    }

    /** The same for a pair that was valid before {@code events}. */
    double updatePair(DenseTruck truck, int row, Request request, RivalEvents events) {
        PairTable pairs = truck.pairs;
        if (pairs.getOffset(row) == PairTable.NOT_STORED) {
            return computePair(truck, row, request);
        }
        product.startPickup(truck.getCloud(), request.pickup(), request.maxSquaredChord());
        product.loadSurvivals(pairs.survivals, pairs.getOffset(row));
        prefix = pairs.getPrefix(row);
        searchedFixes = pairs.getSearchedFixes(row);
        reach = pairs.getReach(row);
        events.applyListedEvents(product, prefix, request.pickup(), reach);
        if (searchedFixes != 0) {
            events.applyUnlistedEvents(product, request.pickup(), product.selectSearchedFixes(searchedFixes));
        }
        double probability = completeProduct(truck, request);
        boolean isReliable = probability < request.cutoff() - DECISIVE_DISTANCE
                || (probability > request.cutoff() + DECISIVE_DISTANCE
                        && probability < 1 - DECISIVE_DISTANCE
                        && product.isAccurate());
        return isReliable ? writePair(truck, row, request, probability, true) : computePair(truck, row, request);
    }

    /** Adds rivals until the probability is below the cutoff or none is left, and returns it. */
    private double completeProduct(DenseTruck truck, Request request) {
        double probability = product.computeProbability();
        if (probability >= request.cutoff() && prefix < truck.rivals.size) {
            probability = extendPrefix(truck.rivals, request);
        }
        // An accurate product at the cutoff has no listed witness, so a search cannot list one twice.
        if (probability < request.cutoff()
                || searchedFixes != 0
                || listsAllRivals(truck, request.pickup())
                || !product.isAccurate()) {
            return probability;
        }
        searchCount++;
        return tryListWitness(truck, request.pickup())
                ? extendPrefix(truck.rivals, request)
                : addUnlistedRivals(truck, request.pickup());
    }

    private double extendPrefix(RivalList list, Request request) {
        Point pickup = request.pickup();
        while (prefix < list.size) {
            int slot = list.slots[prefix++];
            Cloud rival = slot == RivalList.GAP ? null : clouds.getCloud(slot);
            if (rival != null && rival.mayLieWithin(reach, pickup.x(), pickup.y(), pickup.z())) {
                product.applyRival(rival, false);
                if (prefix % 2 == 0 && product.computeProbability() < STOP_SHARE * request.cutoff()) {
                    break;
                }
            }
        }
        return product.computeProbability();
    }

    private boolean listsAllRivals(DenseTruck truck, Point pickup) {
        double distance = truck.getCloud().measureDistance(pickup.x(), pickup.y(), pickup.z());
        return truck.rivals.isComplete && distance + reach < truck.rivals.radius;
    }

    /** One witness replaces the thousands of rivals that can lie between a truck and a distant pickup. */
    private boolean tryListWitness(DenseTruck truck, Point pickup) {
        int slot = search.findWitness(truck, pickup);
        if (slot == RivalList.GAP) {
            return false;
        }
        Cloud witness = clouds.getCloud(slot);
        if (truck.rivals.size < RingSums.SUMMED_COUNT) {
            truck.sums.applyRival(witness, true);
        }
        truck.rivals.addRival(slot);
        truck.watchedRadius = Math.max(
                truck.watchedRadius,
                2 * truck.getCloud().measureDistance(witness.centreX, witness.centreY, witness.centreZ));
        // These products have the witness as an unlisted rival.
        for (int row = 0; truck.hasSearchedPairs && row < truck.pairs.size; row++) {
            if (truck.pairs.getSearchedFixes(row) != 0) {
                truck.pairs.freeProduct(row);
            }
        }
        return true;
    }

    private double addUnlistedRivals(DenseTruck truck, Point pickup) {
        searchedFixes = product.restartSignificantFixes();
        float searchedReach = product.selectSearchedFixes(searchedFixes);
        search.findRivals(truck, pickup, searchedReach);
        for (int position = 0; position < search.foundSlots.size(); position++) {
            Cloud rival = clouds.getCloud(search.foundSlots.getInt(position));
            if (rival.mayLieWithin(searchedReach, pickup.x(), pickup.y(), pickup.z())) {
                product.addSearchedRivals(rival, search.foundCounts.getInt(position));
            }
        }
        truck.hasSearchedPairs = true;
        truck.watchedRadius = Math.max(
                truck.watchedRadius,
                truck.getCloud().measureDistance(pickup.x(), pickup.y(), pickup.z()) + searchedReach);
        return product.computeProbability();
    }

    private double writePair(DenseTruck truck, int row, Request request, double probability, boolean isStored) {
        boolean isMember = probability >= request.cutoff();
        truck.pairs.setPair(row, prefix, isMember, searchedFixes, reach);
        if (isStored) {
            truck.pairs.storeProduct(row, product, truck.fixCount);
        } else {
            truck.pairs.freeProduct(row);
        }
        return isMember ? Math.min(1, probability) : 0;
    }
}
