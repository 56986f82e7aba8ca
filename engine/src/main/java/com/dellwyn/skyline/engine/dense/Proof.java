package com.dellwyn.skyline.engine.dense;

import org.jspecify.annotations.Nullable;

/** The common columns of one row of a {@link ProofTable}. Mutable and reused. */
final class Proof {
    static final float MAX_HEADROOM = 1e12f;

    float squaredReach;
    float squaredCore;
    float headroom;
    int prefix;

    /** A stored {@link ExactProduct}, if the proof has one. */
    double @Nullable [] product;

    /** The distance from the local origin within which the fixes of the proof lie. */
    double extent;

    /** Sets a proof that holds now, with its centre at {@code centreDistance} from the local origin. */
    void setValues(double centreDistance, double reach, double newHeadroom, int newPrefix) {
        double safeReach = reach + Lengths.getMargin(centreDistance + reach);
        squaredReach = (float) (safeReach * safeReach);
        headroom = newHeadroom > MAX_HEADROOM
                ? MAX_HEADROOM
                : newHeadroom > ProofTable.MIN_HEADROOM ? (float) newHeadroom : ProofTable.MIN_HEADROOM;
        squaredCore = newPrefix >= ProofTable.PRODUCT_PREFIX ? squaredReach : 0;
        prefix = newPrefix;
        product = null;
        extent = centreDistance + safeReach;
    }
}
