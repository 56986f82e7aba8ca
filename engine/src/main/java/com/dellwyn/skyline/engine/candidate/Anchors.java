package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;

/**
 * An <em>anchor</em> is a padded ball that stands for a truck's cloud in a partition's certificates. While the cloud stays
 * inside, a move changes no certificate. Padding only makes the truck reach farther; see journal/partition-anchors.md.
 */
final class Anchors {
    private static final float PADDING = (float) (2_000 * Direction.METRE);

    /** The share of the padding by which an anchor lies ahead of its truck. */
    private static final float LEAD_SHARE = 0.8f;

    /** Larger clouds would gain little, and chords would no longer approximate their angles. */
    private static final float MAX_RADIUS = (float) (20_000 * Direction.METRE);

    private Anchors() {}

    /** Returns whether {@code anchor} contains {@code cloud}, and is not much larger than a new one would be. */
    static boolean isSuitable(Ball anchor, Ball cloud) {
        return anchor.radius() <= Math.min(MAX_RADIUS, cloud.radius() + 2 * PADDING)
                && anchor.computeChord(cloud) + cloud.radius() + Ball.MARGIN <= anchor.radius();
    }

    /** Returns an anchor for a truck that has come from {@code previous}. */
    static Ball createAnchor(Ball previous, Ball cloud) {
        float chord = previous.computeChord(cloud);
        if (cloud.radius() + PADDING > MAX_RADIUS) {
            return cloud;
        }
        double lead = chord < Ball.MARGIN ? 0 : LEAD_SHARE * PADDING / chord;
        Ball centre = Ball.encloseDirection(Direction.normalize(
                cloud.x() + lead * (cloud.x() - previous.x()),
                cloud.y() + lead * (cloud.y() - previous.y()),
                cloud.z() + lead * (cloud.z() - previous.z())));
        return centre.withRadius(cloud.radius() + PADDING + Ball.MARGIN);
    }
}
