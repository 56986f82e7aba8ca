package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Criteria;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the bounds that stand for a truck in its partition: a <em>safe region</em> around its cloud, and a range of criteria.
 * Witnesses and filters hold for any truck within them, so an update that stays inside is only forwarded. See
 * journal/partition-pruning.md.
 */
final class SafeRegions {
    private static final float MAX_PADDING = (float) (1_000 * Direction.METRE);

    /** Padding widens the band of trucks that a neighbouring zone gets, so it is at most this share of the distance to a border. */
    private static final float PADDING_PER_BORDER_DISTANCE = 1f / 16;

    /** A moving truck starts this share of the padding behind the centre, so it stays inside for almost twice as far. */
    private static final float LEAD_SHARE = 0.8f;

    /** The hours left, in hundredths, that a truck may lose before it is a weaker witness. */
    private static final int HOURS_SLACK = 25;

    private SafeRegions() {}

    /** Returns a region around {@code cloud}. It extends further in the direction from the {@code previous} one. */
    static Ball createRegion(Ball cloud, float borderDistance, @Nullable Ball previous) {
        float padding = computePadding(borderDistance);
        float chord = previous == null ? 0 : previous.computeChord(cloud);
        Ball centre = cloud;
        if (previous != null && chord > padding / 2 + Ball.MARGIN) {
            double scale = LEAD_SHARE * padding / chord;
            centre = Ball.encloseDirection(Direction.normalize(
                    cloud.x() + scale * (cloud.x() - previous.x()),
                    cloud.y() + scale * (cloud.y() - previous.y()),
                    cloud.z() + scale * (cloud.z() - previous.z())));
        }
        return centre.withRadius(cloud.radius() + padding + Ball.MARGIN);
    }

    static boolean containsCloud(Ball region, Ball cloud) {
        return region.computeChord(cloud) + cloud.radius() <= region.radius();
    }

    /** Returns whether {@code padding} is much more than a new region would get at {@code borderDistance}. */
    static boolean isPaddingExcessive(float padding, float borderDistance) {
        return padding > 2 * (computePadding(borderDistance) + Ball.MARGIN);
    }

    /** Returns whether a truck that had {@code previous} criteria has only used up a few hours since. */
    static boolean isDrift(long previous, long criteria) {
        int lostHours = Criteria.getHours(previous) - Criteria.getHours(criteria);
        return Criteria.getPrice(previous) == Criteria.getPrice(criteria)
                && Criteria.getRating(previous) == Criteria.getRating(criteria)
                && lostHours > 0
                && lostHours <= 2 * HOURS_SLACK;
    }

    /** Returns the worst criteria of the range of a truck whose hours drift. */
    static long addDriftSlack(long criteria) {
        return Criteria.pack(
                Criteria.getPrice(criteria),
                Criteria.getRating(criteria),
                Math.max(0, Criteria.getHours(criteria) - HOURS_SLACK));
    }

    private static float computePadding(float borderDistance) {
        return Math.min(MAX_PADDING, PADDING_PER_BORDER_DISTANCE * borderDistance);
    }
}
