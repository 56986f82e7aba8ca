package com.dellwyn.skyline.engine.stream;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Criteria;

/**
 * A strong point that a coordinator feeds back: static criteria, and a chord from each corner of the zone. It hides a
 * truck that is no better and farther from every corner, and is supported by a truck that is no worse and nearer. The
 * supporter is then a witness against the hidden truck, because the pickups to which one fix is nearer than another by
 * a margin form a convex area on the sphere.
 */
public record Filter(long criteria, float chord0, float chord1, float chord2, float chord3) {
    /** Returns the weakest filter that hides a truck with {@code criteria} and the cloud {@code ball}. */
    public static Filter createWeakest(Area area, long criteria, Ball ball) {
        return measureCorners(area, criteria, ball, -ball.radius() - Ball.MARGIN);
    }

    /** Returns the strongest filter that a truck with {@code criteria} and the cloud {@code ball} supports. */
    public static Filter createStrongest(Area area, long criteria, Ball ball) {
        return measureCorners(area, criteria, ball, ball.radius());
    }

    public boolean hides(Area area, long truckCriteria, Ball ball) {
        return isNoWeakerThan(createWeakest(area, truckCriteria, ball));
    }

    public boolean isSupportedBy(Area area, long truckCriteria, Ball ball) {
        return createStrongest(area, truckCriteria, ball).isNoWeakerThan(this);
    }

    private boolean isNoWeakerThan(Filter other) {
        return Criteria.isNoWorse(criteria, other.criteria)
                && chord0 <= other.chord0
                && chord1 <= other.chord1
                && chord2 <= other.chord2
                && chord3 <= other.chord3;
    }

    public float getChord(int corner) {
        return switch (corner) {
            case 0 -> chord0;
            case 1 -> chord1;
            case 2 -> chord2;
            default -> chord3;
        };
    }

    private static Filter measureCorners(Area area, long criteria, Ball ball, float shift) {
        return new Filter(
                criteria,
                measureCorner(area, 0, ball) + shift,
                measureCorner(area, 1, ball) + shift,
                measureCorner(area, 2, ball) + shift,
                measureCorner(area, 3, ball) + shift);
    }

    private static float measureCorner(Area area, int corner, Ball ball) {
        return (float) area.getCorner(corner).computeChord(ball.x(), ball.y(), ball.z());
    }
}
