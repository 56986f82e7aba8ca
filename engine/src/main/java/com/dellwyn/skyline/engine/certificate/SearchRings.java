package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The growing boxes in which a certificate's rivals are searched. Each box is four extents from the truck's centre:
 * toward lower u, higher u, lower v and higher v. Mutable and reused.
 */
final class SearchRings {
    private static final int SIDE_COUNT = 4;
    private static final float MIN_EXTENT = (float) (300 * Direction.METRE);

    /** Covers the rounding of a ray's projection. */
    private static final float BASE_FACTOR = 1.001f;

    private final float[] needed = new float[SIDE_COUNT];
    private final float[] searched = new float[SIDE_COUNT];
    private final float[] limits = new float[SIDE_COUNT];
    private final float[] ring = new float[SIDE_COUNT];
    private float centreU;
    private float centreV;

    // The axes of the plane in the truck's frame.
    private float uOnFirstAxis;
    private float uOnSecondAxis;
    private float vOnFirstAxis;
    private float vOnSecondAxis;

    /** Starts with nothing searched, and with {@code firstExtent} as the limit of the first ring. */
    void reset(Plane plane, Frame frame, float firstExtent) {
        centreU = plane.projectOnU(frame.centreX, frame.centreY, frame.centreZ);
        centreV = plane.projectOnV(frame.centreX, frame.centreY, frame.centreZ);
        Direction u = plane.uAxis();
        Direction v = plane.vAxis();
        uOnFirstAxis = (float) frame.projectOnFirstAxis(u.x(), u.y(), u.z());
        uOnSecondAxis = (float) frame.projectOnSecondAxis(u.x(), u.y(), u.z());
        vOnFirstAxis = (float) frame.projectOnFirstAxis(v.x(), v.y(), v.z());
        vOnSecondAxis = (float) frame.projectOnSecondAxis(v.x(), v.y(), v.z());
        Arrays.fill(searched, -1);
        Arrays.fill(limits, Math.max(MIN_EXTENT, firstExtent));
    }

    /** Limits the first ring to {@code box}, enlarged by {@code factor} about the centre. */
    void limitTo(Box box, float factor) {
        limits[0] = Math.max(MIN_EXTENT, factor * (centreU - box.minU()));
        limits[1] = Math.max(MIN_EXTENT, factor * (box.maxU() - centreU));
        limits[2] = Math.max(MIN_EXTENT, factor * (centreV - box.minV()));
        limits[3] = Math.max(MIN_EXTENT, factor * (box.maxV() - centreV));
    }

    /**
     * Sets the needed box to meet every cloud that can reach the bounds of the sectors with finite {@code floors}. Such a cloud reaches a bound
     * on one of the rays, and so meets the disc around that point of the ray which extends just past the truck.
     */
    void updateNeeded(float[] bounds, float[] floors, float radius) {
        // The bits of floats that are not negative have the same order, and their maximum is much cheaper.
        IntVector side0 = FloatVector.zero(FLOATS).reinterpretAsInts();
        IntVector side1 = side0;
        IntVector side2 = side0;
        IntVector side3 = side0;
        for (int index = 0; index < Sectors.BOUNDS_SIZE; index += FLOATS.length()) {
            int sector = index & (Sectors.COUNT - 1);
            FloatVector nearness = FloatVector.fromArray(FLOATS, bounds, index);
            // As in Sectors.convertToChord.
            FloatVector chord = FloatVector.broadcast(FLOATS, Sectors.UNBOUNDED)
                    .blend(
                            FloatVector.broadcast(FLOATS, 1f).div(nearness).add(Ball.MARGIN),
                            nearness.compare(VectorOperators.GT, 1 / Sectors.UNBOUNDED))
                    .blend(0f, FloatVector.fromArray(FLOATS, floors, sector).eq(Float.POSITIVE_INFINITY));
            FloatVector x = FloatVector.fromArray(FLOATS, Sectors.COSINES, sector + index / Sectors.COUNT)
                    .mul(chord);
            FloatVector y = FloatVector.fromArray(FLOATS, Sectors.SINES, sector + index / Sectors.COUNT)
                    .mul(chord);
            // The square of the chord covers the curvature of the sphere.
            FloatVector base = chord.add(BASE_FACTOR).mul(chord);
            FloatVector u = x.mul(uOnFirstAxis).add(y.mul(uOnSecondAxis));
            FloatVector v = x.mul(vOnFirstAxis).add(y.mul(vOnSecondAxis));
            side0 = side0.max(base.sub(u).reinterpretAsInts());
            side1 = side1.max(base.add(u).reinterpretAsInts());
            side2 = side2.max(base.sub(v).reinterpretAsInts());
            side3 = side3.max(base.add(v).reinterpretAsInts());
        }
        needed[0] = Float.intBitsToFloat(side0.reduceLanes(VectorOperators.MAX)) + radius;
        needed[1] = Float.intBitsToFloat(side1.reduceLanes(VectorOperators.MAX)) + radius;
        needed[2] = Float.intBitsToFloat(side2.reduceLanes(VectorOperators.MAX)) + radius;
        needed[3] = Float.intBitsToFloat(side3.reduceLanes(VectorOperators.MAX)) + radius;
    }

    Box getNeededBox() {
        return createBox(needed);
    }

    boolean isComplete() {
        return searched[0] >= needed[0]
                && searched[1] >= needed[1]
                && searched[2] >= needed[2]
                && searched[3] >= needed[3];
    }

    /** Returns the next box to search, which contains the previous one. */
    Box selectRing() {
        for (int side = 0; side < SIDE_COUNT; side++) {
            ring[side] = Math.max(searched[side], Math.min(needed[side], limits[side]));
        }
        return createBox(ring);
    }

    /** Discards the selected ring in favour of one that is smaller by {@code factor}. */
    void shrinkRing(float factor) {
        for (int side = 0; side < SIDE_COUNT; side++) {
            limits[side] = Math.max(MIN_EXTENT, factor * ring[side]);
        }
    }

    /** Records that the selected ring was searched, and allows the next to be larger by {@code factor}. */
    void growRing(float factor) {
        System.arraycopy(ring, 0, searched, 0, SIDE_COUNT);
        Arrays.fill(limits, Math.max(MIN_EXTENT, factor * getSearchedExtent()));
    }

    float getSearchedExtent() {
        return Math.max(Math.max(searched[0], searched[1]), Math.max(searched[2], searched[3]));
    }

    private Box createBox(float[] extents) {
        return new Box(
                centreU - extents[0] - Ball.MARGIN,
                centreU + extents[1] + Ball.MARGIN,
                centreV - extents[2] - Ball.MARGIN,
                centreV + extents[3] + Ball.MARGIN);
    }
}
