package com.dellwyn.skyline.engine.certificate;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The 16 equal sectors around a truck, and vector operations on one value per sector.
 *
 * <p>A pickup at angle {@code t} from the truck has the <em>nearness</em> cot(t), which falls from +infinity at the
 * truck to -infinity at its antipode. In direction {@code e}, a great circle has the nearness {@code (a, b) . e}, so
 * bisectors and tile edges are linear in these terms. Sets of sectors are bit masks.
 */
final class Sectors {
    static final int COUNT = 16;
    static final int ALL = (1 << COUNT) - 1;
    static final VectorSpecies<Float> FLOATS =
            FloatVector.SPECIES_PREFERRED.length() > COUNT ? FloatVector.SPECIES_512 : FloatVector.SPECIES_PREFERRED;

    /** Inside a sector, a linear function exceeds the magnitude at its edges by at most this factor. */
    private static final float BULGE = (float) (1.00001 / StrictMath.cos(Math.PI / COUNT));

    private static final float[] COSINES = new float[COUNT + 1];
    private static final float[] SINES = new float[COUNT + 1];

    static {
        for (int ray = 0; ray <= COUNT; ray++) {
            COSINES[ray] = (float) StrictMath.cos(2 * Math.PI * ray / COUNT);
            SINES[ray] = (float) StrictMath.sin(2 * Math.PI * ray / COUNT);
        }
    }

    private Sectors() {}

    /** Returns the sectors in which {@code (a, b) . e + shift} exceeds the bound for every direction e. */
    static int matchEverywhere(float a, float b, float shift, float[] bounds, int offset) {
        return compareMinima(a, b, shift, bounds, offset, 1, false);
    }

    /** Returns the sectors in which {@code (a, b) . e + shift} may reach the bound for some direction e. */
    static int matchSomewhere(float a, float b, float shift, float[] bounds, int offset) {
        return ALL ^ compareMinima(-a, -b, -shift, bounds, offset, -1, false);
    }

    /** Raises each bound to the sector's minimum of {@code (a, b) . e + shift}, and returns the sectors raised. */
    static int raiseBounds(float a, float b, float shift, float[] bounds) {
        return compareMinima(a, b, shift, bounds, 0, 1, true);
    }

    /** Returns the sectors in which {@code left + right} is negative. */
    static int matchNegativeSum(float[] left, float[] right) {
        long mask = 0;
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            mask |= FloatVector.fromArray(FLOATS, left, sector)
                            .lt(FloatVector.fromArray(FLOATS, right, sector).neg())
                            .toLong()
                    << sector;
        }
        return (int) mask;
    }

    /** No vector crosses a method boundary here: where the JIT does not inline such a call, it allocates the vector. */
    private static int compareMinima(
            float a, float b, float shift, float[] bounds, int offset, float boundSign, boolean raises) {
        long mask = 0;
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector first = FloatVector.fromArray(FLOATS, COSINES, sector)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector).mul(b));
            FloatVector second = FloatVector.fromArray(FLOATS, COSINES, sector + 1)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector + 1).mul(b));
            FloatVector lower = first.blend(second, second.lt(first));
            FloatVector minimum = lower.blend(lower.mul(BULGE), lower.lt(0)).add(shift);
            FloatVector bound = FloatVector.fromArray(FLOATS, bounds, offset + sector);
            VectorMask<Float> exceeds = bound.mul(boundSign).lt(minimum);
            if (raises) {
                bound.blend(minimum, exceeds).intoArray(bounds, offset + sector);
            }
            mask |= exceeds.toLong() << sector;
        }
        return (int) mask;
    }
}
