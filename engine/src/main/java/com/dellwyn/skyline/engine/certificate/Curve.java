package com.dellwyn.skyline.engine.certificate;

/**
 * A dominance-change event: the band of pickups across which a rival goes from dominating no fix of a truck to
 * dominating every fix. In direction {@code e} from the truck, the rival is a witness where the nearness is below
 * {@code (a, b) . e - margin}, and harmless where it is above {@code (a, b) . e + margin}. Mutable and reused.
 *
 * <p>With the truck at c, the rival at v and m the sum of their radii, this is the spherical law of cosines for
 * angle(pickup, v) = angle(pickup, c) -/+ m, divided by sin(angle(pickup, c)) * (cos m - c . v).
 */
final class Curve {
    /** The margin of a rival whose cloud overlaps the truck's: it is undecided for every pickup. */
    static final float OVERLAP_MARGIN = 1e30f;

    private static final float RELATIVE_ERROR = 1e-5f;

    float a;
    float b;
    float margin;

    /** The chord between the two centres. */
    float chord;

    /** {@code radiusSum} includes the margin for rounding. */
    void fit(Frame frame, float x, float y, float z, float radiusSum) {
        double dx = (double) x - frame.centreX;
        double dy = (double) y - frame.centreY;
        double dz = (double) z - frame.centreZ;
        double squaredChord = dx * dx + dy * dy + dz * dz;
        double squaredRadiusSum = (double) radiusSum * radiusSum;
        chord = (float) Math.sqrt(squaredChord);
        if (squaredChord <= 1.01 * squaredRadiusSum || radiusSum >= 1) {
            a = 0;
            b = 0;
            margin = OVERLAP_MARGIN;
            return;
        }
        double scale = 2 / (squaredChord - squaredRadiusSum);
        a = (float) (scale * frame.projectOnFirstAxis(dx, dy, dz));
        b = (float) (scale * frame.projectOnSecondAxis(dx, dy, dz));
        margin = (float) (scale * (radiusSum + RELATIVE_ERROR * chord));
    }
}
