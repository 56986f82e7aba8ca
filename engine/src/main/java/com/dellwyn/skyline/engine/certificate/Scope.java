package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;

/** The pickups that a fleet's certificates speak for, which are those of one zone, and the limits of their lists. */
public record Scope(Area area, WorkLimits limits) {
    /** The margin that covers the rounding to centimetres also at a truck's antipode, where chords barely differ. */
    private static final float ANTIPODE_MARGIN = (float) (1_000 * Direction.METRE);

    /** Returns the margin for rounding in the certificate of a truck with the cloud {@code ball}. */
    float getMargin(Ball ball) {
        return area.isNearAntipode(ball) ? ANTIPODE_MARGIN : Ball.MARGIN;
    }
}
