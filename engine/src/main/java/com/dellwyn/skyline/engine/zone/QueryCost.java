package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;

/**
 * Estimates, without evaluating it, how much CPU time a query with a very low threshold takes among overlapping clouds.
 *
 * <p>A fix with k overlapping rivals has a survival above s with a chance of about {@code ln(1 / s) / k}, and its truck's
 * exact product then has k factors. So the work is proportional to the number of fixes in the clouds around the pickup,
 * times the logarithm of the threshold. See journal/dense-overlap.md.
 */
final class QueryCost {
    /** From this threshold on, a query costs about as much as any other at its pickup. */
    private static final double MIN_ORDINARY_THRESHOLD = 0.01;

    /** So does a query among fewer fixes. */
    private static final int MAX_ORDINARY_FIX_COUNT = 50_000;

    /** Per fix and per unit of the logarithm, if each truck changes every 30 s. */
    private static final double CORES_PER_FIX = 6e-8;

    private final TruckOwners owners;
    private final PartTable parts;
    private final Frontier frontier = new Frontier();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private long fixCount;

    QueryCost(TruckOwners owners, PartTable parts) {
        this.owners = owners;
        this.parts = parts;
    }

    /** Returns the work of a query among overlapping clouds as a multiple of an ordinary query's. */
    static double computeThresholdFactor(QueryParameters parameters) {
        return Math.max(1, StrictMath.log(parameters.threshold()) / StrictMath.log(MIN_ORDINARY_THRESHOLD));
    }

    /** Returns the cores that the query takes beyond an ordinary one, which is 0 for nearly all. */
    double estimateExtraCores(TruckIndex index, QueryParameters parameters) {
        if (parameters.threshold() >= MIN_ORDINARY_THRESHOLD) {
            return 0;
        }
        Ball pickup = Ball.encloseDirection(parameters.pickup().toDirection());
        long criteria = parameters.worstCriteria();
        if (index.searchDominators(frontier, criteria, index.getPlane().enclose(pickup), false)
                <= MAX_ORDINARY_FIX_COUNT / TruckRecord.MAX_FIX_COUNT) {
            return 0;
        }
        fixCount = 0;
        index.visitDominators(frontier, criteria, part -> {
            Ball ball = index.getTrucks().getBall(part);
            if (ball.computeChord(pickup) < ball.radius()) {
                int count = TruckRecord.getFixCount(owners.readTruck(parts.getOwner(part), false, buffer));
                fixCount += Math.min(count, Integer.bitCount(parts.getFixMask(part)));
            }
            return true;
        });
        return fixCount <= MAX_ORDINARY_FIX_COUNT
                ? 0
                : CORES_PER_FIX * (double) fixCount * Math.log(MIN_ORDINARY_THRESHOLD / parameters.threshold());
    }
}
