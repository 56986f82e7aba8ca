package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import java.util.Arrays;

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
     * Sets the needed box to meet every cloud that can reach the bounds of {@code sectors}. Such a cloud reaches a bound
     * on one of the rays, and so meets the disc around that point of the ray which extends just past the truck.
     */
    void updateNeeded(float[] bounds, int sectors, float radius) {
        // The bits of floats that are not negative have the same order, and their maximum is much cheaper.
        int side0 = 0;
        int side1 = 0;
        int side2 = 0;
        int side3 = 0;
        for (int ray = 0; ray < Sectors.COUNT; ray++) {
            int previous = (ray + Sectors.COUNT - 1) % Sectors.COUNT;
            float chord = Float.intBitsToFloat(Math.max(
                    measureChord(bounds[ray], sectors >> ray),
                    measureChord(bounds[Sectors.COUNT + previous], sectors >> previous)));
            // The square of the chord covers the curvature of the sphere.
            float base = chord * (BASE_FACTOR + chord) + radius;
            float u = chord * Sectors.projectOnRay(uOnFirstAxis, uOnSecondAxis, ray);
            float v = chord * Sectors.projectOnRay(vOnFirstAxis, vOnSecondAxis, ray);
            side0 = Math.max(side0, Float.floatToRawIntBits(base - u));
            side1 = Math.max(side1, Float.floatToRawIntBits(base + u));
            side2 = Math.max(side2, Float.floatToRawIntBits(base - v));
            side3 = Math.max(side3, Float.floatToRawIntBits(base + v));
        }
        needed[0] = Float.intBitsToFloat(side0);
        needed[1] = Float.intBitsToFloat(side1);
        needed[2] = Float.intBitsToFloat(side2);
        needed[3] = Float.intBitsToFloat(side3);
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

    /** Returns the bits of the chord at {@code nearness}, or of 0 if the lowest bit of {@code isNeeded} is clear. */
    private static int measureChord(float nearness, int isNeeded) {
        return Float.floatToRawIntBits(Sectors.convertToChord(nearness)) & -(isNeeded & 1);
    }

    private Box createBox(float[] extents) {
        return new Box(
                centreU - extents[0] - Ball.MARGIN,
                centreU + extents[1] + Ball.MARGIN,
                centreV - extents[2] - Ball.MARGIN,
                centreV + extents[3] + Ball.MARGIN);
    }
}
