package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import com.dellwyn.skyline.engine.geometry.Point;
import org.jspecify.annotations.Nullable;

/**
 * Decides one truck for one query, with a bound if that suffices and otherwise with the exact product. Each method sets a
 * proof, and returns the probability of a member or else 0. The {@link BoundProver} must have started the truck.
 */
final class PairProver {
    /** Up to this many rivals, the exact product costs no more than a bound. */
    private static final int MAX_DIRECT_RIVAL_COUNT = 2;

    /** A product of fewer factors is computed again after each change, which saves its memory. */
    private static final int MIN_STORED_FACTOR_COUNT = 8;

    /** The exact product stops below this share of the cutoff. */
    private static final double STOP_SHARE = 0.25;

    /** A product above this share of the cutoff is stored, since a proof with so little headroom would soon expire. */
    private static final double STORED_SHARE = 0.5;

    /** The same after a search of the index: each of its many rivals would consume the headroom of a proof. */
    private static final double SEARCHED_STORED_SHARE = 1e-6;

    /** A stored product that needed no search is dropped below this share of the cutoff. */
    private static final double DROPPED_SHARE = 0.3;

    /** This near the cutoff the product is neither truncated nor stored, so that membership does not depend on history. */
    private static final double DECISIVE_DISTANCE = 4 * ExactProduct.MAX_TRUNCATION_ERROR;

    private static final int RIVALS_PER_CHECK = 4;

    private final CloudCache clouds;
    private final RivalSearch search;
    private final BoundProver bounds;
    final ExactProduct product = new ExactProduct();

    PairProver(CloudCache clouds, RivalSearch search, BoundProver bounds) {
        this.clouds = clouds;
        this.search = search;
        this.bounds = bounds;
    }

    /** Decides from all rivals. With {@code isLikelyMember} it tries no bound. */
    double provePair(DenseTruck truck, Request request, boolean isLikelyMember, Proof proof) {
        Cloud own = truck.getCloud();
        Point pickup = request.pickup();
        if (!isLikelyMember && truck.rivals.size > MAX_DIRECT_RIVAL_COUNT) {
            bounds.startPickup(pickup.x() - own.centreX, pickup.y() - own.centreY, pickup.z() - own.centreZ);
            if (bounds.proveBelow(request.cutoff(), proof)) {
                return 0;
            }
        }
        return computeProduct(truck, request, true, proof);
    }

    /** Decides from a stored product and the rivals that have changed since. */
    double updatePair(DenseTruck truck, Request request, double[] stored, RivalEvents events, Proof proof) {
        product.reset(truck.getCloud(), request.pickup(), request.maxSquaredChord(), true);
        product.load(stored);
        if (!product.finishUpdate(events.applyEvents(product))) {
            return computeProduct(truck, request, true, proof);
        }
        double probability = product.computeProbability();
        if (probability < DROPPED_SHARE * request.cutoff() && listsAllRivals(truck, request.pickup())) {
            return provePair(truck, request, false, proof);
        }
        return Math.abs(probability - request.cutoff()) < DECISIVE_DISTANCE
                ? computeProduct(truck, request, false, proof)
                : setExactProof(truck, request, probability, product.store(stored), proof);
    }

    private double computeProduct(DenseTruck truck, Request request, boolean mayTruncate, Proof proof) {
        Cloud own = truck.getCloud();
        Point pickup = request.pickup();
        double cutoff = request.cutoff();
        RivalList list = truck.rivals;
        double distance = own.measureDistance(pickup.x(), pickup.y(), pickup.z());
        long firstFactorCount = product.factorCount;
        product.reset(own, pickup, request.maxSquaredChord(), mayTruncate);
        int prefix = addRivals(list.slots, null, list.size, STOP_SHARE * cutoff);
        double probability = product.computeProbability();
        double storedShare = STORED_SHARE;
        if (probability >= STORED_SHARE * cutoff && !listsAllRivals(truck, pickup)) {
            storedShare = SEARCHED_STORED_SHARE;
            search.findRivals(truck, pickup, product.getReach());
            product.reset(own, pickup, request.maxSquaredChord(), mayTruncate);
            addRivals(
                    search.foundSlots.elements(),
                    search.foundCounts.elements(),
                    search.foundSlots.size(),
                    storedShare * cutoff);
            prefix = ProofTable.UNLISTED_PREFIX;
            probability = product.computeProbability();
        }
        if (mayTruncate && Math.abs(probability - cutoff) < DECISIVE_DISTANCE) {
            return computeProduct(truck, request, false, proof);
        }
        boolean isStored = mayTruncate
                && probability >= storedShare * cutoff
                && product.factorCount - firstFactorCount >= MIN_STORED_FACTOR_COUNT;
        if (isStored || probability >= cutoff) {
            return setExactProof(truck, request, probability, isStored ? product.store(null) : null, proof);
        }
        product.truncateBelow((cutoff - probability) / 8);
        proof.setValues(distance, product.getReach(), cutoff / product.computeProbability(), prefix);
        return 0;
    }

    /** Returns whether the list has every rival with a fix within the reach of the product. */
    private boolean listsAllRivals(DenseTruck truck, Point pickup) {
        double distance = truck.getCloud().measureDistance(pickup.x(), pickup.y(), pickup.z());
        return truck.rivals.isComplete && distance + product.getReach() < truck.rivals.radius;
    }

    private double setExactProof(
            DenseTruck truck, Request request, double probability, double @Nullable [] stored, Proof proof) {
        Point pickup = request.pickup();
        boolean isMember = probability >= request.cutoff();
        proof.setValues(
                truck.getCloud().measureDistance(pickup.x(), pickup.y(), pickup.z()),
                product.getReach(),
                1,
                isMember ? ProofTable.MEMBER_PREFIX : ProofTable.PRODUCT_PREFIX);
        proof.product = stored;
        return isMember ? Math.min(1, probability) : 0;
    }

    /** Returns how many of the {@code count} slots it read before the probability fell below {@code stopProbability}. Each stands for
     * as many equal trucks as {@code truckCounts} says, or for one.
     */
    private int addRivals(int[] slots, int @Nullable [] truckCounts, int count, double stopProbability) {
        for (int position = 0; position < count; position++) {
            if (slots[position] != RivalList.GAP) {
                product.addRivals(clouds.getCloud(slots[position]), truckCounts == null ? 1 : truckCounts[position]);
            }
            if (position % RIVALS_PER_CHECK == RIVALS_PER_CHECK - 1 && product.computeProbability() < stopProbability) {
                return position + 1;
            }
        }
        return count;
    }
}
