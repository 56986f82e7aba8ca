package com.dellwyn.skyline.engine.geometry;

/** A unit vector. Lengths on the unit sphere are in Earth radii and serve only as conservative bounds. */
public record Direction(double x, double y, double z) {
    /** One metre in Earth radii. */
    public static final double METRE = 100 / Point.EARTH_RADIUS_CM;

    public static Direction normalize(double x, double y, double z) {
        double length = Math.sqrt(x * x + y * y + z * z);
        return new Direction(x / length, y / length, z / length);
    }

    public double dot(Direction other) {
        return x * other.x + y * other.y + z * other.z;
    }

    /** Returns the unit normal of the plane through the origin, this direction and {@code other}. */
    public Direction cross(Direction other) {
        return normalize(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    public double computeChord(double otherX, double otherY, double otherZ) {
        double dx = x - otherX;
        double dy = y - otherY;
        double dz = z - otherZ;
        return Math.sqrt(dx * dx + dy * dy + dz * dz);
    }
}
