package com.dellwyn.skyline.engine.geometry;

/** A cap of the unit sphere. The centre is a unit vector rounded to floats, and the radius is an angle. */
public record Ball(float x, float y, float z, float radius) {
    /** Added to every comparison of distances. It covers the rounding to centimetres and to floats. */
    public static final float MARGIN = (float) (5 * Direction.METRE);

    /** Returns a cap around {@code points}, centred on their bounding box. */
    public static Ball enclose(Point... points) {
        int minX = Integer.MAX_VALUE;
        int minY = Integer.MAX_VALUE;
        int minZ = Integer.MAX_VALUE;
        int maxX = Integer.MIN_VALUE;
        int maxY = Integer.MIN_VALUE;
        int maxZ = Integer.MIN_VALUE;
        for (Point point : points) {
            minX = Math.min(minX, point.x());
            minY = Math.min(minY, point.y());
            minZ = Math.min(minZ, point.z());
            maxX = Math.max(maxX, point.x());
            maxY = Math.max(maxY, point.y());
            maxZ = Math.max(maxZ, point.z());
        }
        // The half centimetre keeps the middle of opposite points off the origin.
        Direction middle = Direction.normalize(minX + maxX + 0.5, minY + maxY, minZ + maxZ);
        Ball centre = new Ball((float) middle.x(), (float) middle.y(), (float) middle.z(), 0);
        double chord = 0;
        for (Point point : points) {
            double scale = 1 / Point.EARTH_RADIUS_CM;
            chord = Math.max(chord, middle.computeChord(point.x() * scale, point.y() * scale, point.z() * scale));
        }
        // An angle is at most chord + chord^3 / 4.
        return centre.withRadius(Math.nextUp((float) (chord + chord * chord * chord / 4)));
    }

    /** Returns a cap that contains {@code direction} despite the rounding of its centre. */
    public static Ball encloseDirection(Direction direction) {
        return new Ball((float) direction.x(), (float) direction.y(), (float) direction.z(), MARGIN);
    }

    public Ball withRadius(float newRadius) {
        return new Ball(x, y, z, newRadius);
    }

    /** Returns the chord between the two centres. */
    public float computeChord(Ball other) {
        return computeChord(other.x, other.y, other.z);
    }

    public float computeChord(float otherX, float otherY, float otherZ) {
        float dx = x - otherX;
        float dy = y - otherY;
        float dz = z - otherZ;
        return (float) Math.sqrt(dx * dx + dy * dy + dz * dz);
    }
}
