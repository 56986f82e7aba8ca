package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;

/** The pickups that a fleet's certificates speak for. */
public sealed interface Scope {
    /** The margin that covers the rounding to centimetres also at a truck's antipode, where chords barely differ. */
    float ANTIPODE_MARGIN = (float) (1_000 * Direction.METRE);

    /** Returns the margin for rounding in the certificate of a truck with the cloud {@code ball}. */
    float getMargin(Ball ball);

    /** A coordinator's scope: the pickups of one zone. Certificates list witnesses and, within {@code limits}, all other rivals. */
    record Inside(Area area, WorkLimits limits) implements Scope {
        @Override
        public float getMargin(Ball ball) {
            return area.isNearAntipode(ball) ? ANTIPODE_MARGIN : Ball.MARGIN;
        }
    }

    /**
     * A partition's scope: all pickups but those right beside the truck, and those near its antipode unless
     * {@code includesAntipode}. Certificates list only witnesses, and serve only to bound the reach.
     */
    record Everywhere(boolean includesAntipode) implements Scope {
        @Override
        public float getMargin(Ball ball) {
            return includesAntipode ? ANTIPODE_MARGIN : Ball.MARGIN;
        }
    }
}
