package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;

/**
 * Reduces a truck's distance from a zone to one level, so that a filter has four dimensions.
 *
 * <p>The <em>excess</em> of a fix at a corner of the zone is its chord from that corner minus the chord of a reference
 * position. If the highest excess of one truck is below the lowest of another by a margin, the first is nearer to every
 * corner. It is then nearer to every pickup, because the pickups to which one fix is nearer than another by a margin
 * form a convex area. Any reference is correct, and one among the zone's trucks hides the most.
 */
public final class DistanceScale {
    /** A hiding key that no filter covers. */
    public static final long UNHIDEABLE_KEY = 0;

    /** The ball of a wider cloud would understate the distance of its nearest fix too much. */
    public static final float MAX_BALL_RADIUS = (float) (5_000 * Direction.METRE);

    /** Levels follow the square root of the excess, which is in [-2, 2]: a step is 34 m at an excess of 100 km. */
    private static final double LEVELS_PER_ROOT = Keys.MAX_LEVEL / 3.0;

    private final Area area;
    private final Direction reference;
    private final double[] referenceChords = new double[Area.CORNER_COUNT];

    public DistanceScale(Area area, Direction reference) {
        this.area = area;
        this.reference = reference;
        for (int corner = 0; corner < Area.CORNER_COUNT; corner++) {
            referenceChords[corner] = area.getCorner(corner).computeChord(reference.x(), reference.y(), reference.z());
        }
    }

    public Direction getReference() {
        return reference;
    }

    /** Returns the strongest filter that the candidate {@code truck} supports. */
    long computeSupportKey(byte[] truck) {
        Ball ball = Candidate.getBall(truck);
        double excess = -Double.MAX_VALUE;
        for (int corner = 0; corner < Area.CORNER_COUNT; corner++) {
            excess = Math.max(excess, measureExcess(corner, ball));
        }
        return Keys.pack(TruckRecord.getCriteria(truck), convertToLevel(excess + ball.radius() + Ball.MARGIN) + 1);
    }

    /** Returns the weakest filter that hides the candidate {@code truck}. */
    public long computeHidingKey(byte[] truck) {
        Ball ball = Candidate.getBall(truck);
        if (ball.radius() <= MAX_BALL_RADIUS) {
            return computeHidingKey(TruckRecord.getCriteria(truck), ball);
        }
        double excess = Double.MAX_VALUE;
        for (int corner = 0; corner < Area.CORNER_COUNT; corner++) {
            excess = Math.min(excess, measureLowestExcess(corner, truck));
        }
        return Keys.pack(TruckRecord.getCriteria(truck), convertToLevel(excess));
    }

    /** Returns the weakest filter that hides every truck within {@code ball} that is no better than {@code criteria}. */
    public long computeHidingKey(long criteria, Ball ball) {
        double excess = Double.MAX_VALUE;
        for (int corner = 0; corner < Area.CORNER_COUNT; corner++) {
            excess = Math.min(excess, measureExcess(corner, ball));
        }
        return Keys.pack(criteria, convertToLevel(excess - ball.radius()));
    }

    /** Returns whether a filter can ever cover {@code hidingKey}. None covers a truck that is nearer than the reference to a corner. */
    public static boolean isHideable(long hidingKey) {
        return Keys.getLevel(hidingKey) > Keys.MAX_LEVEL / 2;
    }

    private double measureExcess(int corner, Ball ball) {
        return area.getCorner(corner).computeChord(ball.x(), ball.y(), ball.z()) - referenceChords[corner];
    }

    private double measureLowestExcess(int corner, byte[] truck) {
        Direction direction = area.getCorner(corner);
        Point point = new Point(
                (int) (direction.x() * Point.EARTH_RADIUS_CM), (int) (direction.y() * Point.EARTH_RADIUS_CM), (int)
                        (direction.z() * Point.EARTH_RADIUS_CM));
        long[] squaredChords = new long[TruckRecord.getFixCount(truck)];
        Candidate.measureFixes(truck, point, squaredChords, new double[squaredChords.length]);
        long lowest = Long.MAX_VALUE;
        for (long squaredChord : squaredChords) {
            lowest = Math.min(lowest, squaredChord);
        }
        return Math.sqrt((double) lowest) / Point.EARTH_RADIUS_CM - referenceChords[corner];
    }

    /** Never decreases with {@code excess}, and is below {@link Keys#MAX_LEVEL}. */
    private static int convertToLevel(double excess) {
        double root = Math.copySign(Math.sqrt(Math.abs(excess)), excess);
        return Math.clamp((long) (Keys.MAX_LEVEL / 2.0 + LEVELS_PER_ROOT * root), 0, Keys.MAX_LEVEL - 1);
    }
}
