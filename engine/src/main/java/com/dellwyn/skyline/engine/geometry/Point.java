package com.dellwyn.skyline.engine.geometry;

/** A position in the integer centimetre coordinates in which distances are compared exactly. */
public record Point(int x, int y, int z) {
    public static final double EARTH_RADIUS_CM = 637_100_880;
    private static final double CM_PER_MILE = 160_934.4;
    public static final double EARTH_RADIUS_MILES = EARTH_RADIUS_CM / CM_PER_MILE;

    /** Math and StrictMath each err by at most 1 ulp, so their coordinates differ by under a tenth of this many centimetres. */
    private static final double ROUNDING_MARGIN_CM = 2e-5;

    /** The result is that of StrictMath on every machine. That allocates, so it decides only the coordinates near a half. */
    public static Point fromE7(int latE7, int lonE7) {
        double lat = Math.toRadians(latE7 / 1e7);
        double lon = Math.toRadians(lonE7 / 1e7);
        double parallelRadius = EARTH_RADIUS_CM * Math.cos(lat);
        double x = parallelRadius * Math.cos(lon);
        double y = parallelRadius * Math.sin(lon);
        double z = EARTH_RADIUS_CM * Math.sin(lat);
        if (isNearHalf(x) || isNearHalf(y) || isNearHalf(z)) {
            parallelRadius = EARTH_RADIUS_CM * StrictMath.cos(lat);
            x = parallelRadius * StrictMath.cos(lon);
            y = parallelRadius * StrictMath.sin(lon);
            z = EARTH_RADIUS_CM * StrictMath.sin(lat);
        }
        return new Point((int) Math.rint(x), (int) Math.rint(y), (int) Math.rint(z));
    }

    private static boolean isNearHalf(double value) {
        return Math.abs(value - Math.rint(value)) > 0.5 - ROUNDING_MARGIN_CM;
    }

    public long computeSquaredChord(int otherX, int otherY, int otherZ) {
        long dx = (long) x - otherX;
        long dy = (long) y - otherY;
        long dz = (long) z - otherZ;
        return dx * dx + dy * dy + dz * dz;
    }

    public Direction toDirection() {
        return Direction.normalize(x, y, z);
    }

    /** Converts a squared chord length in square centimetres to a great-circle distance. */
    public static double convertToMiles(long squaredChord) {
        double halfSine = Math.min(1, Math.sqrt((double) squaredChord) / (2 * EARTH_RADIUS_CM));
        return 2 * StrictMath.asin(halfSine) * EARTH_RADIUS_CM / CM_PER_MILE;
    }

    /** Returns the largest squared chord length that lies within a great-circle distance of {@code miles}. */
    public static long convertToSquaredChord(double miles) {
        double angle = miles * CM_PER_MILE / EARTH_RADIUS_CM;
        if (angle >= Math.PI) {
            return Long.MAX_VALUE;
        }
        double chord = 2 * EARTH_RADIUS_CM * StrictMath.sin(angle / 2);
        return (long) (chord * chord);
    }
}
