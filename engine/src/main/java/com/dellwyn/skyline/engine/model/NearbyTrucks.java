package com.dellwyn.skyline.engine.model;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;

/**
 * The trucks of a <em>nearby zone</em>: all that have a fix within {@link #MAX_RADIUS_MILES} of its tile, without pruning.
 * Whatever dominates a fix within a query's radius lies within that radius too, so they suffice for any selector.
 */
public final class NearbyTrucks {
    public static final int MAX_RADIUS_MILES = 150;

    /** Stands for these trucks in the key of a zone. It is the text of no {@link TruckSelector}. */
    public static final String SELECTOR = " nearby";

    private static final double MAX_CHORD = MAX_RADIUS_MILES / Point.EARTH_RADIUS_MILES + Ball.MARGIN;

    private NearbyTrucks() {}

    /** Returns false only if no fix of {@code truck}, a {@link Candidate}, is within the radius of {@code area}. */
    public static boolean mayBeNear(byte[] truck, Area area) {
        Ball ball = Candidate.getBall(truck);
        return area.mayLieWithin(MAX_CHORD + ball.radius(), ball.x(), ball.y(), ball.z());
    }
}
