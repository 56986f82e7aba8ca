package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Species;

/**
 * The layout of a cloud in one int per fix, which is all that bounds read of a rival. They are limited by memory traffic,
 * and a sketch has a third of the cache lines of its {@link Cloud}.
 *
 * <p>After the header, each fix has a signed byte for each of x, y and z, in steps from the centre, and an unsigned byte for
 * its <em>mass</em>, a lower bound on {@code -ln(1 - weight)}. The array is padded for one vector read.
 */
final class Sketch {
    static final int FIX_COUNT = 0;
    static final int CENTRE_X = 1;
    static final int CENTRE_Y = 2;
    static final int CENTRE_Z = 3;

    // These are the bits of floats. No fix is farther than the error from its rounded position.
    static final int RADIUS = 4;
    static final int STEP = 5;
    static final int ERROR = 6;
    static final int MASS_STEP = 7;
    static final int HEADER_SIZE = 8;

    private static final int MAX_MASS_CODE = 255;

    private Sketch() {}

    static int[] encodeCloud(Cloud cloud) {
        int[] sketch =
                new int[HEADER_SIZE + Math.ceilDiv(cloud.fixCount, Species.MAX_FLOAT_COUNT) * Species.MAX_FLOAT_COUNT];
        float step = (cloud.radius + 1) / Byte.MAX_VALUE;
        double maxMass = 0;
        for (int fix = 0; fix < cloud.fixCount; fix++) {
            maxMass = Math.max(maxMass, computeMass(cloud.getWeight(fix)));
        }
        double squaredError = 0;
        for (int fix = 0; fix < cloud.fixCount; fix++) {
            double x = (cloud.getX(fix) - cloud.centreX) / (double) step;
            double y = (cloud.getY(fix) - cloud.centreY) / (double) step;
            double z = (cloud.getZ(fix) - cloud.centreZ) / (double) step;
            squaredError = Math.max(
                    squaredError, Lengths.computeSquaredLength(x - Math.rint(x), y - Math.rint(y), z - Math.rint(z)));
            int massCode = (int) (MAX_MASS_CODE * computeMass(cloud.getWeight(fix)) / maxMass);
            sketch[HEADER_SIZE + fix] =
                    (roundToByte(x) << 24) | (roundToByte(y) << 16) | (roundToByte(z) << 8) | massCode;
        }
        sketch[FIX_COUNT] = cloud.fixCount;
        sketch[CENTRE_X] = cloud.centreX;
        sketch[CENTRE_Y] = cloud.centreY;
        sketch[CENTRE_Z] = cloud.centreZ;
        sketch[RADIUS] = Float.floatToRawIntBits(cloud.radius);
        sketch[STEP] = Float.floatToRawIntBits(step);
        // The margin covers the float arithmetic that decodes a position.
        double error = step * Math.sqrt(squaredError) + Lengths.getMargin(cloud.radius);
        sketch[ERROR] = Float.floatToRawIntBits((float) error);
        // A float sum of all masses of a rival list has a relative error below 1e-3.
        sketch[MASS_STEP] = Float.floatToRawIntBits((float) (0.999 * maxMass / MAX_MASS_CODE));
        return sketch;
    }

    static float getFloat(int[] sketch, int field) {
        return Float.intBitsToFloat(sketch[field]);
    }

    private static int roundToByte(double value) {
        return (int) Math.rint(value) & 0xFF;
    }

    private static double computeMass(double weight) {
        return 2 * weight / (2 - weight);
    }
}
