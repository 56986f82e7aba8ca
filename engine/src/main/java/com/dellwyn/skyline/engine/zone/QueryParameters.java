package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.model.TruckSelector;
import org.jspecify.annotations.Nullable;

/**
 * What a query asks for.
 *
 * @param worstCriteria members are no worse than this; {@link Criteria#WORST} for no limit
 * @param maxSquaredChord only fixes within this count toward a probability; {@link Long#MAX_VALUE} for no limit
 * @param includesDetails whether a member is sent again when its record or the pickup changes
 * @param window the part of the answer that is sent, or null for all; it requires {@code includesDetails}
 * @param selector selects among the zone's trucks, before dominance
 */
public record QueryParameters(
        Point pickup,
        double threshold,
        long worstCriteria,
        long maxSquaredChord,
        boolean includesDetails,
        @Nullable Window window,
        TruckSelector selector) {
    /** Half of the tolerance of 1e-9, so that rounding can neither drop an exact tie nor admit a truck below it. */
    private static final double THRESHOLD_TOLERANCE = 5e-10;

    /**
     * Exceeds the difference between a probability that any zone has last sent and the one that any other computes. A client
     * may hold another zone's answer, so a zone also tracks the trucks this far below membership, and sends their changes as
     * removals.
     */
    static final double TRACKING_MARGIN = 3e-10;

    public QueryParameters(
            Point pickup, double threshold, long worstCriteria, long maxSquaredChord, boolean includesDetails) {
        this(pickup, threshold, worstCriteria, maxSquaredChord, includesDetails, null);
    }

    public QueryParameters(
            Point pickup,
            double threshold,
            long worstCriteria,
            long maxSquaredChord,
            boolean includesDetails,
            @Nullable Window window) {
        this(pickup, threshold, worstCriteria, maxSquaredChord, includesDetails, window, TruckSelector.ALL);
    }

    /** Returns the lowest probability of a tracked truck. */
    double getCutoff() {
        return threshold - THRESHOLD_TOLERANCE - TRACKING_MARGIN;
    }

    boolean reachesThreshold(double probability) {
        return probability >= getCutoff() + TRACKING_MARGIN;
    }

    /** Returns whether zones may disagree on the membership of a tracked truck with {@code probability}. */
    boolean isBorderline(double probability) {
        return probability > 0 && probability < getCutoff() + 2 * TRACKING_MARGIN;
    }

    /** Returns whether an unbeaten truck is a member whatever its record, and ranges of queries can share its changes. */
    boolean isPlain() {
        return (!includesDetails || window != null) && !hasLimits();
    }

    boolean admitsCriteria(byte[] truck) {
        return Criteria.isNoWorse(TruckRecord.getCriteria(truck), worstCriteria);
    }

    /** Returns whether each truck has the same probability for both, if their limits on the criteria admit it. */
    boolean hasSameDisc(QueryParameters other) {
        return pickup.equals(other.pickup) && maxSquaredChord == other.maxSquaredChord;
    }

    boolean hasLimits() {
        return worstCriteria != Criteria.WORST || maxSquaredChord != Long.MAX_VALUE;
    }

    /** Returns a ball, with a chord as its radius, around the fixes that count. */
    Ball encloseFixes() {
        return encloseChord(maxSquaredChord);
    }

    /** Returns a ball, with a chord as its radius, around the points within {@code squaredChord} of the pickup. */
    Ball encloseChord(long squaredChord) {
        float chord = (float) (Math.sqrt((double) squaredChord) / Point.EARTH_RADIUS_CM);
        return Ball.encloseDirection(pickup.toDirection()).withRadius(chord + Ball.MARGIN);
    }
}
