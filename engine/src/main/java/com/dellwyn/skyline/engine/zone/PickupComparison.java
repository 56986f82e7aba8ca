package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.zone.PickupBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.TileBlock;

/**
 * Up to 16 pickups at which the probability of one owner must be computed before and after a batch. A <em>lane</em> has the plain queries
 * of one pickup. Mutable and reused.
 */
final class PickupComparison {
    int owner;

    /** The owner, or a cohort of its trucks. */
    int reportedOwner;

    boolean isTruckChanged;

    int laneCount;

    // By lane, its range of query indices.
    final int[] firstQueries = new int[WIDTH];
    final int[] endQueries = new int[WIDTH];

    int verdictsBefore;
    int verdictsAfter;

    // Consecutive ranges of the queue's rivals: those of both sides, those only before, and those only after.
    int firstCommonRival;
    int firstRivalBefore;
    int firstRivalAfter;
    int endRival;

    /** Whether the common rivals may be applied once for both sides, which can change the last bit of a value. */
    boolean canShareProduct;

    /** Returns the lanes that {@code verdicts} leave undecided. */
    int maskUndecided(int verdicts) {
        return ((1 << laneCount) - 1) & ~TileBlock.maskDecided(verdicts);
    }
}
