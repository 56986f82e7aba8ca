package com.dellwyn.skyline.engine.certificate;

/**
 * A dominance-change event: the band of pickups across which a rival goes from dominating no fix of a truck to
 * dominating every fix. In direction {@code e} from the truck, the rival is a witness where the nearness is below
 * {@code (a, b) . e - margin}, and harmless where it is above {@code (a, b) . e + margin}. Mutable and reused.
 *
 * <p>The margin of a rival that is only a part of a truck is negated: it is undecided where it would be a witness.
 *
 * <p>With the truck at c, the rival at v and m the sum of their radii, this is the spherical law of cosines for
 * angle(pickup, v) = angle(pickup, c) -/+ m, divided by sin(angle(pickup, c)) * (cos m - c . v).
 */
final class Curve {
    /** The margin of a rival whose cloud overlaps the truck's: it is undecided for every pickup. */
    static final float OVERLAP_MARGIN = 1e30f;

    /** Clouds overlap unless their squared chord exceeds the square of their summed radii by this factor. */
    static final float MIN_SQUARED_SEPARATION = 1.01f;

    static final float RELATIVE_ERROR = 1e-5f;

    /** Covers the rounding of the squared chord, which matters where the clouds nearly overlap. */
    static final float RADIUS_FACTOR = 1 + RELATIVE_ERROR;

    float a;
    float b;
    float margin;

    /** {@code radius} is the sum of the radii and the margin for rounding. {@link FoundRivals} has the vector form. */
    void fit(Frame frame, float x, float y, float z, float radius) {
        float dx = x - frame.centreX;
        float dy = y - frame.centreY;
        float dz = z - frame.centreZ;
        float squaredChord = dx * dx + dy * dy + dz * dz;
        float radiusSum = radius * RADIUS_FACTOR;
        float squaredRadiusSum = radiusSum * radiusSum;
        if (squaredChord <= squaredRadiusSum * MIN_SQUARED_SEPARATION || radiusSum >= 1) {
            a = 0;
            b = 0;
            margin = OVERLAP_MARGIN;
            return;
        }
        float scale = 2 / (squaredChord - squaredRadiusSum);
        a = frame.projectOnFirstAxis(dx, dy, dz) * scale;
        b = frame.projectOnSecondAxis(dx, dy, dz) * scale;
        margin = ((float) Math.sqrt(squaredChord) * RELATIVE_ERROR + radiusSum) * scale;
    }
}
