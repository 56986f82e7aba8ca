package com.dellwyn.skyline.engine.dense;

/**
 * Lengths in centimetres. Bounds use float coordinates relative to the origin of a {@link Site}, so their rounding errors are
 * proportional to the distance from it.
 */
final class Lengths {
    private static final double RELATIVE_MARGIN = 2e-6;
    private static final double MIN_MARGIN = 0.01;

    private Lengths() {}

    static double computeSquaredLength(double x, double y, double z) {
        return x * x + y * y + z * z;
    }

    static double computeLength(double x, double y, double z) {
        return Math.sqrt(computeSquaredLength(x, y, z));
    }

    /** Bounds the error of a float distance between two points that are within {@code extent} of the origin. */
    static double getMargin(double extent) {
        return RELATIVE_MARGIN * extent + MIN_MARGIN;
    }
}
