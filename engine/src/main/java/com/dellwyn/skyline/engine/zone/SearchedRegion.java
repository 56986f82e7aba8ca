package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The result of a search for the rivals of one truck, which serves every disc inside its ball while the truck watches that ball. A
 * distant member has nearly the same disc at all pickups of a city.
 *
 * @param ball its radius is a chord
 * @param owners each rival that is not closed and meets the ball, and some owners that no longer do
 */
record SearchedRegion(Ball ball, IntArrayList owners) {

    /** The heap usage with few owners. */
    static final int BYTE_COUNT = 200;

    boolean containsDisc(Ball disc) {
        return ball.computeChord(disc) + disc.radius() + Ball.MARGIN <= ball.radius();
    }

    boolean meetsCloud(Ball cloud) {
        return ball.computeChord(cloud) - cloud.radius() <= ball.radius();
    }
}
