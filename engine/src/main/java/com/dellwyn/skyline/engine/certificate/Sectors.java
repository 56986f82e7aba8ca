package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Species;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The 32 equal sectors around a truck, and vector operations on their bounds.
 *
 * <p>A pickup at angle {@code t} from the truck has the <em>nearness</em> cot(t), which falls from +infinity at the
 * truck to -infinity at its antipode. In direction {@code e}, a great circle has the nearness {@code (a, b) . e}, so
 * bisectors and tile edges are linear in these terms. Sets of sectors are bit masks.
 *
 * <p>The <em>bound</em> of a sector is such a line too, stored as its nearness on the sector's two rays: first one value
 * of each sector, then the other. A direction inside is a sum of the rays whose weights add up to at least 1, so a
 * comparison that holds on both rays, with its margin, holds in between. A certificate <em>packs</em> both values of a
 * sector into one float, as the high 16 bits of each, so bounds are rounded down to that precision before they are used.
 */
final class Sectors {
    static final int COUNT = Integer.SIZE;
    static final int BOUNDS_SIZE = 2 * COUNT;
    static final int ALL = -1;

    private static final int HALF_BITS = 16;
    private static final int HIGH_HALF = -1 << HALF_BITS;

    /** By ray. Sector {@code s} lies between the rays {@code s} and {@code s + 1}. */
    static final float[] COSINES = new float[COUNT + 1];

    static final float[] SINES = new float[COUNT + 1];

    static {
        for (int ray = 0; ray <= COUNT; ray++) {
            COSINES[ray] = (float) StrictMath.cos(2 * Math.PI * ray / COUNT);
            SINES[ray] = (float) StrictMath.sin(2 * Math.PI * ray / COUNT);
        }
    }

    /** A chord beyond the whole sphere. */
    static final float UNBOUNDED = 4;

    /** The range of the floors in a mean reach. A closed sector counts with the highest. */
    private static final int MIN_FLOOR_BITS = Float.floatToRawIntBits(1);

    private static final int MAX_FLOOR_BITS = Float.floatToRawIntBits((float) (1 / (100 * Direction.METRE)));

    private Sectors() {}

    /**
     * Returns about the geometric mean of the reaches that {@code floors} give in {@code sectors}. Across a road some sectors reach to the next road,
     * so their maximum would not show the loss of a near witness.
     */
    static float computeMeanReach(float[] floors, int sectors) {
        // The bits of a positive float are nearly its logarithm.
        long sum = 0;
        for (int sector = 0; sector < COUNT; sector++) {
            int bits = Float.floatToRawIntBits(floors[sector]);
            sum += Math.max(MIN_FLOOR_BITS, Math.min(MAX_FLOOR_BITS, bits)) & -(sectors >>> sector & 1);
        }
        return 1 / Float.intBitsToFloat((int) (sum / Math.max(1, Integer.bitCount(sectors))));
    }

    /** Returns a chord beyond which pickups have less than {@code nearness}. */
    static float convertToChord(float nearness) {
        // A chord is shorter than the tangent of its angle.
        return nearness > 1 / UNBOUNDED ? 1 / nearness + Ball.MARGIN : UNBOUNDED;
    }

    /** Sets the <em>floor</em> of each sector: the lowest nearness of its bound, if that is positive. */
    static void computeFloors(float[] bounds, float[] floors) {
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector first = FloatVector.fromArray(FLOATS, bounds, sector);
            FloatVector second = FloatVector.fromArray(FLOATS, bounds, COUNT + sector);
            first.blend(second, second.lt(first)).intoArray(floors, sector);
        }
    }

    /** Returns the sectors whose entry of {@code values} is not negative. */
    static int matchNonNegative(float[] values) {
        long mask = 0;
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            mask |= FloatVector.fromArray(FLOATS, values, sector).lt(0).toLong() << sector;
        }
        return (int) mask ^ ALL;
    }

    /** Returns the sectors in which {@code (a, b) . e - margin} exceeds the packed bound for every direction e. */
    static int matchEverywhere(float a, float b, float margin, float[] bounds, int offset) {
        return (int) compareCurve(a, b, margin, bounds, offset);
    }

    /**
     * Returns {@link #matchEverywhere} in the low half, and in the high half the sectors in which {@code (a, b) . e + margin} may reach
     * the packed bound for some direction e.
     */
    static long compareCurve(float a, float b, float margin, float[] bounds, int offset) {
        float width = Math.abs(margin);
        long above = 0;
        long below = 0;
        // No vector crosses a method boundary here: where the JIT does not inline such a call, it allocates the vector.
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector first = FloatVector.fromArray(FLOATS, COSINES, sector)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector).mul(b));
            FloatVector second = FloatVector.fromArray(FLOATS, COSINES, sector + 1)
                    .mul(a)
                    .add(FloatVector.fromArray(FLOATS, SINES, sector + 1).mul(b));
            IntVector packed =
                    FloatVector.fromArray(FLOATS, bounds, offset + sector).reinterpretAsInts();
            FloatVector firstBound = packed.and(HIGH_HALF).reinterpretAsFloats();
            FloatVector secondBound =
                    packed.lanewise(VectorOperators.LSHL, HALF_BITS).reinterpretAsFloats();
            above |= firstBound
                            .lt(first.sub(width))
                            .and(secondBound.lt(second.sub(width)))
                            .toLong()
                    << sector;
            below |= first.add(width)
                            .lt(firstBound)
                            .and(second.add(width).lt(secondBound))
                            .toLong()
                    << sector;
        }
        return (margin > 0 ? above : 0) | ~below << Integer.SIZE;
    }

    /**
     * Returns those of {@code sectors} that {@link #matchEverywhere} has for any of {@code count} curves, with the same rounding. Their
     * columns a, b and margin start at {@code offset} and lie {@code stride} apart.
     */
    static int matchAnyEverywhere(
            float[] curves, int offset, int stride, int count, int sectors, float[] bounds, int boundsOffset) {
        int matches = 0;
        for (int curve = 0; curve < count; curve += FLOATS.length()) {
            FloatVector a = FloatVector.fromArray(FLOATS, curves, offset + curve);
            FloatVector b = FloatVector.fromArray(FLOATS, curves, offset + stride + curve);
            FloatVector margin = FloatVector.fromArray(FLOATS, curves, offset + 2 * stride + curve);
            int whole = (int) (Species.maskLanes(count - curve) & ~margin.lt(0).toLong());
            for (int rest = sectors & ~matches; rest != 0; rest &= rest - 1) {
                int sector = Integer.numberOfTrailingZeros(rest) & (COUNT - 1);
                int packed = Float.floatToRawIntBits(bounds[boundsOffset + sector]);
                long lanes = a.mul(COSINES[sector])
                        .add(b.mul(SINES[sector]))
                        .sub(margin)
                        .compare(VectorOperators.GT, Float.intBitsToFloat(packed & HIGH_HALF))
                        .and(a.mul(COSINES[sector + 1])
                                .add(b.mul(SINES[sector + 1]))
                                .sub(margin)
                                .compare(VectorOperators.GT, Float.intBitsToFloat(packed << HALF_BITS)))
                        .toLong();
                matches |= -((int) lanes & whole) >>> 31 << sector;
            }
        }
        return matches;
    }

    /** Sets {@code target} to packed bounds beyond which both curves are harmless. */
    static void packUpperLimits(Curve first, Curve second, float[] target) {
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            IntVector packed = FloatVector.zero(FLOATS).reinterpretAsInts();
            for (int ray = 0; ray < 2; ray++) {
                FloatVector cosines = FloatVector.fromArray(FLOATS, COSINES, sector + ray);
                FloatVector sines = FloatVector.fromArray(FLOATS, SINES, sector + ray);
                FloatVector left = cosines.mul(first.a).add(sines.mul(first.b).add(Math.abs(first.margin)));
                FloatVector right =
                        cosines.mul(second.a).add(sines.mul(second.b).add(Math.abs(second.margin)));
                IntVector bits = left.blend(right, left.lt(right)).reinterpretAsInts();
                // Rounds up. Dropping bits raises a negative value.
                packed = packed.or(bits.add(bits.lanewise(VectorOperators.ASHR, Integer.SIZE - 1)
                                .not()
                                .and(~HIGH_HALF))
                        .and(HIGH_HALF)
                        .lanewise(VectorOperators.LSHR, HALF_BITS * ray));
            }
            packed.reinterpretAsFloats().intoArray(target, sector);
        }
    }

    /** Rounds each of {@code values} down to the precision of a packed bound. */
    static void roundDown(float[] values) {
        for (int index = 0; index < values.length; index += FLOATS.length()) {
            IntVector bits = FloatVector.fromArray(FLOATS, values, index).reinterpretAsInts();
            bits.add(bits.lanewise(VectorOperators.ASHR, Integer.SIZE - 1).and(~HIGH_HALF))
                    .and(HIGH_HALF)
                    .reinterpretAsFloats()
                    .intoArray(values, index);
        }
    }

    /** Packs finite, rounded {@code bounds} into COUNT elements of {@code target}. */
    static void packBounds(float[] bounds, float[] target, int offset) {
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector.fromArray(FLOATS, bounds, COUNT + sector)
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.LSHR, HALF_BITS)
                    .add(FloatVector.fromArray(FLOATS, bounds, sector).reinterpretAsInts())
                    .reinterpretAsFloats()
                    .intoArray(target, offset + sector);
        }
    }

    /** Returns the bits of the floor of a packed bound, or a negative number if the floor is negative. */
    static int unpackFloorBits(float packed) {
        int bits = Float.floatToRawIntBits(packed);
        return Math.min(bits & HIGH_HALF, bits << HALF_BITS);
    }

    /**
     * Makes each of the lines {@code (a, b) . e - offset} in [from, to) the bound of the sectors in which it has the highest
     * floor, if that is above the entry of {@code floors}. Sets that entry, and the line's index in {@code lineIndices}.
     */
    static void raiseBounds(
            float[] a,
            float[] b,
            float[] offsets,
            int from,
            int to,
            float[] bounds,
            float[] floors,
            float[] lineIndices) {
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector firstCosines = FloatVector.fromArray(FLOATS, COSINES, sector);
            FloatVector firstSines = FloatVector.fromArray(FLOATS, SINES, sector);
            FloatVector secondCosines = FloatVector.fromArray(FLOATS, COSINES, sector + 1);
            FloatVector secondSines = FloatVector.fromArray(FLOATS, SINES, sector + 1);
            FloatVector firstBound = FloatVector.fromArray(FLOATS, bounds, sector);
            FloatVector secondBound = FloatVector.fromArray(FLOATS, bounds, COUNT + sector);
            FloatVector floor = FloatVector.fromArray(FLOATS, floors, sector);
            FloatVector lineIndex = FloatVector.fromArray(FLOATS, lineIndices, sector);
            for (int line = from; line < to; line++) {
                FloatVector first =
                        firstCosines.mul(a[line]).add(firstSines.mul(b[line])).sub(offsets[line]);
                FloatVector second =
                        secondCosines.mul(a[line]).add(secondSines.mul(b[line])).sub(offsets[line]);
                FloatVector lower = first.blend(second, second.lt(first));
                VectorMask<Float> raises = floor.lt(lower);
                floor = floor.blend(lower, raises);
                firstBound = firstBound.blend(first, raises);
                secondBound = secondBound.blend(second, raises);
                lineIndex = lineIndex.blend((float) line, raises);
            }
            firstBound.intoArray(bounds, sector);
            secondBound.intoArray(bounds, COUNT + sector);
            floor.intoArray(floors, sector);
            lineIndex.intoArray(lineIndices, sector);
        }
    }

    /** Makes {@code (a, b) . e} the bound of the sectors in which that raises the floor. */
    static void raiseBounds(float a, float b, float[] bounds) {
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
            VectorMask<Float> raises = floor.lt(first).and(floor.lt(second));
            firstBound.blend(first, raises).intoArray(bounds, sector);
            secondBound.blend(second, raises).intoArray(bounds, COUNT + sector);
        }
    }

    /** Makes each of the first {@code count} {@code matches} positive if its curve may reach the bound in one of {@code sectors}. */
    static void matchAllSomewhere(
            float[] a, float[] b, float[] margins, int count, float[] bounds, int sectors, int[] matches) {
        for (int sector = 0; sector < COUNT; sector += FLOATS.length()) {
            FloatVector firstCosines = FloatVector.fromArray(FLOATS, COSINES, sector);
            FloatVector firstSines = FloatVector.fromArray(FLOATS, SINES, sector);
            FloatVector secondCosines = FloatVector.fromArray(FLOATS, COSINES, sector + 1);
            FloatVector secondSines = FloatVector.fromArray(FLOATS, SINES, sector + 1);
            FloatVector firstBound = FloatVector.fromArray(FLOATS, bounds, sector);
            FloatVector secondBound = FloatVector.fromArray(FLOATS, bounds, COUNT + sector);
            int lanes = sectors >>> sector & (int) Species.maskLanes(COUNT);
            for (int curve = 0; curve < count; curve++) {
                float margin = Math.abs(margins[curve]);
                FloatVector first =
                        firstCosines.mul(a[curve]).add(firstSines.mul(b[curve])).add(margin);
                FloatVector second = secondCosines
                        .mul(a[curve])
                        .add(secondSines.mul(b[curve]))
                        .add(margin);
                matches[curve] |=
                        ~(int) first.lt(firstBound).and(second.lt(secondBound)).toLong() & lanes;
            }
        }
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
        return (int) (mask | mask >>> COUNT);
    }
}
