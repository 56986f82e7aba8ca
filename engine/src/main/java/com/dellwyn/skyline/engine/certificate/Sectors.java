package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The 16 equal sectors around a truck, and vector operations on their bounds.
 *
 * <p>A pickup at angle {@code t} from the truck has the <em>nearness</em> cot(t), which falls from +infinity at the
 * truck to -infinity at its antipode. In direction {@code e}, a great circle has the nearness {@code (a, b) . e}, so
 * bisectors and tile edges are linear in these terms. Sets of sectors are bit masks.
 *
 * <p>The <em>bound</em> of a sector is such a line too, stored as its nearness on the sector's two rays: first one value
 * of each sector, then the other. A direction inside is a sum of the rays whose weights add up to at least 1, so a
 * comparison that holds on both rays, with its margin, holds in between.
 */
final class Sectors {
    static final int COUNT = 16;
    static final int BOUNDS_SIZE = 2 * COUNT;
    static final int ALL = (1 << COUNT) - 1;
    static final VectorSpecies<Float> FLOATS =
            FloatVector.SPECIES_PREFERRED.length() > COUNT ? FloatVector.SPECIES_512 : FloatVector.SPECIES_PREFERRED;

    private static final float[] COSINES = new float[COUNT + 1];
    private static final float[] SINES = new float[COUNT + 1];

    static {
        for (int ray = 0; ray <= COUNT; ray++) {
            COSINES[ray] = (float) StrictMath.cos(2 * Math.PI * ray / COUNT);
            SINES[ray] = (float) StrictMath.sin(2 * Math.PI * ray / COUNT);
        }
    }

    /** A chord beyond the whole sphere. */
    static final float UNBOUNDED = 4;

    private Sectors() {}

    /** Returns a chord beyond which pickups have less than {@code nearness}. */
    static float convertToChord(float nearness) {
        // A chord is shorter than the tangent of its angle.
        return nearness > 1 / UNBOUNDED ? 1 / nearness + Ball.MARGIN : UNBOUNDED;
    }

    /** Returns {@code (a, b) . e} for the direction e at which sector {@code ray} starts. */
    static float projectOnRay(float a, float b, int ray) {
        return a * COSINES[ray] + b * SINES[ray];
    }

    /** Returns the lowest nearness of a sector's bound, if that is positive. */
    static float getFloor(float[] bounds, int sector) {
        return bounds[sector] < bounds[COUNT + sector] ? bounds[sector] : bounds[COUNT + sector];
    }

    /** Returns the sectors in which {@code (a, b) . e - margin} exceeds the bound for every direction e. */
    static int matchEverywhere(float a, float b, float margin, float[] bounds, int offset) {
        return matchBothRays(a, b, -margin, bounds, offset, 1);
    }

    /** Returns the sectors in which {@code (a, b) . e + margin} may reach the bound for some direction e. */
    static int matchSomewhere(float a, float b, float margin, float[] bounds, int offset) {
        return ALL ^ matchBothRays(-a, -b, -margin, bounds, offset, -1);
    }

    /**
     * Makes {@code (a, b) . e - loweringMargin} the bound of the sectors in which that raises the floor. Returns those,
     * and shifted by COUNT the sectors in which {@code (a, b) . e + margin} may reach the old floor.
     */
    static int raiseBounds(float a, float b, float loweringMargin, float margin, float[] bounds) {
        long mask = 0;
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector first = FloatVector.fromArray(FLOATS, COSINES, sector)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector).mul(b));
            FloatVector second = FloatVector.fromArray(FLOATS, COSINES, sector + 1)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector + 1).mul(b));
            FloatVector firstBound = FloatVector.fromArray(FLOATS, bounds, sector);
            FloatVector secondBound = FloatVector.fromArray(FLOATS, bounds, COUNT + sector);
            FloatVector floor = firstBound.blend(secondBound, secondBound.lt(firstBound));
            long below = first.add(margin)
                    .lt(floor)
                    .and(second.add(margin).lt(floor))
                    .toLong();
            FloatVector firstLowered = first.sub(loweringMargin);
            FloatVector secondLowered = second.sub(loweringMargin);
            VectorMask<Float> raises = floor.lt(firstLowered).and(floor.lt(secondLowered));
            long raised = raises.toLong();
            // Without a store, the next call need not wait for this one.
            if (raised != 0) {
                firstBound.blend(firstLowered, raises).intoArray(bounds, sector);
                secondBound.blend(secondLowered, raises).intoArray(bounds, COUNT + sector);
            }
            mask |= (raised | below << COUNT) << sector;
        }
        return (int) mask ^ ALL << COUNT;
    }

    /** Returns the sectors in which {@code left + right} is negative for some direction. */
    static int matchNegativeSum(float[] left, float[] right) {
        long mask = 0;
        for (int index = 0; index < BOUNDS_SIZE; index += FLOATS.length()) {
            mask |= FloatVector.fromArray(FLOATS, left, index)
                            .lt(FloatVector.fromArray(FLOATS, right, index).neg())
                            .toLong()
                    << index;
        }
        return (int) (mask | mask >>> COUNT) & ALL;
    }

    /** No vector crosses a method boundary here: where the JIT does not inline such a call, it allocates the vector. */
    private static int matchBothRays(float a, float b, float shift, float[] bounds, int offset, float boundSign) {
        long mask = 0;
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector first = FloatVector.fromArray(FLOATS, COSINES, sector)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector).mul(b))
                    .add(shift);
            FloatVector second = FloatVector.fromArray(FLOATS, COSINES, sector + 1)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector + 1).mul(b))
                    .add(shift);
            mask |= FloatVector.fromArray(FLOATS, bounds, offset + sector)
                            .mul(boundSign)
                            .lt(first)
                            .and(FloatVector.fromArray(FLOATS, bounds, offset + COUNT + sector)
                                    .mul(boundSign)
                                    .lt(second))
                            .toLong()
                    << sector;
        }
        return (int) mask;
    }
}
