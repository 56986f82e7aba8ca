package com.dellwyn.skyline.engine.geometry;

/** A position in the integer centimetre coordinates in which distances are compared exactly. */
public record Point(int x, int y, int z) {
    public static final double EARTH_RADIUS_CM = 637_100_880;
    private static final double CM_PER_MILE = 160_934.4;
    public static final double EARTH_RADIUS_MILES = EARTH_RADIUS_CM / CM_PER_MILE;

    public static Point fromE7(int latE7, int lonE7) {
        double lat = Math.toRadians(latE7 / 1e7);
        double lon = Math.toRadians(lonE7 / 1e7);
        double parallelRadius = EARTH_RADIUS_CM * StrictMath.cos(lat);
        return new Point(
                (int) StrictMath.rint(parallelRadius * StrictMath.cos(lon)),
                (int) StrictMath.rint(parallelRadius * StrictMath.sin(lon)),
                (int) StrictMath.rint(EARTH_RADIUS_CM * StrictMath.sin(lat)));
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
