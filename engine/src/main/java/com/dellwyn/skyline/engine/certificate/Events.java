package com.dellwyn.skyline.engine.certificate;

import java.util.Arrays;

/** The curves, before and after one batch, of the rivals of one truck that changed in it. Mutable and reused. */
public final class Events {
    private static final int CURVE_SIZE = 4;

    private float[] curves = new float[8 * CURVE_SIZE];
    private int size;

    void clear() {
        size = 0;
    }

    /** Adds one side of an event: first the side before, then the side after. */
    void addCurve(Curve curve) {
        addCoefficients(curve.a, curve.b, curve.margin);
    }

    /** Adds a side on which the rival is absent, or worse on a static criterion, and so harmless everywhere. */
    void addAbsence() {
        addCoefficients(0, 0, Float.NEGATIVE_INFINITY);
    }

    boolean areDecidedAlike(float x, float y, float z, float sine, float tileRadius) {
        for (int offset = 0; offset < size; offset += 2 * CURVE_SIZE) {
            int before = decideSide(offset, x, y, z, sine, tileRadius);
            if (before == 0 || before != decideSide(offset + CURVE_SIZE, x, y, z, sine, tileRadius)) {
                return false;
            }
        }
        return true;
    }

    /** Returns -1 for harmless, 1 for a witness and 0 for undecided. */
    private int decideSide(int offset, float x, float y, float z, float sine, float tileRadius) {
        float side = curves[offset] * x + curves[offset + 1] * y - z;
        float tolerance = curves[offset + 2] * sine + curves[offset + 3] * tileRadius;
        if (side < -tolerance) {
            return -1;
        }
        return side > tolerance ? 1 : 0;
    }

    private void addCoefficients(float a, float b, float margin) {
        if (size == curves.length) {
            curves = Arrays.copyOf(curves, 2 * size);
        }
        curves[size++] = a;
        curves[size++] = b;
        curves[size++] = margin;
        curves[size++] = (float) Math.sqrt(a * a + b * b + 1);
    }
}
