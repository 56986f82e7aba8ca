package com.dellwyn.skyline.engine.geometry;

/** A tile on the sphere, enlarged by a few metres so that rounding cannot put one of its pickups outside. */
public final class Area {
    public static final int CORNER_COUNT = 4;

    private static final double ENLARGEMENT = 20 * Direction.METRE;

    /** The chord of 10 degrees. Nearer than this to a truck's antipode, chords are too flat for {@link Ball#MARGIN}. */
    public static final double ANTIPODE_CHORD = 0.175;

    private final Direction[] corners = new Direction[CORNER_COUNT];
    private final Direction[] inwardNormals = new Direction[CORNER_COUNT];
    private final Direction centre;
    private final double radius;

    public Area(Tile tile) {
        double[] us = {tile.minU() - ENLARGEMENT, tile.maxU() + ENLARGEMENT};
        double[] vs = {tile.minV() - ENLARGEMENT, tile.maxV() + ENLARGEMENT};
        centre = new FacePoint(tile.face(), (us[0] + us[1]) / 2, (vs[0] + vs[1]) / 2).toDirection();
        double farthest = 0;
        for (int index = 0; index < CORNER_COUNT; index++) {
            corners[index] = new FacePoint(tile.face(), us[(index + 1) / 2 % 2], vs[index / 2]).toDirection();
            farthest = Math.max(farthest, corners[index].computeChord(centre.x(), centre.y(), centre.z()));
        }
        radius = farthest;
        for (int index = 0; index < CORNER_COUNT; index++) {
            Direction from = corners[index];
            Direction to = corners[(index + 1) % CORNER_COUNT];
            inwardNormals[index] = from.cross(to).dot(centre) > 0 ? from.cross(to) : to.cross(from);
        }
    }

    public Direction getCentre() {
        return centre;
    }

    /** Returns the chord from the centre to the farthest corner. */
    public double getRadius() {
        return radius;
    }

    public Direction getCorner(int index) {
        return corners[index];
    }

    /** The area is the intersection of the hemispheres around its four inward normals. */
    public Direction getInwardNormal(int index) {
        return inwardNormals[index];
    }

    /** Returns whether the area may have a point within {@code chord} of the given unit vector. */
    public boolean mayLieWithin(double chord, double x, double y, double z) {
        return isWithinBall(chord, x, y, z) && measureDepth(x, y, z) >= -chord;
    }

    /** Returns the distance of a unit vector from the nearest edge's plane, which is negative outside the area. */
    public double measureDepth(double x, double y, double z) {
        double depth = 1;
        for (Direction normal : inwardNormals) {
            depth = Math.min(depth, normal.x() * x + normal.y() * y + normal.z() * z);
        }
        return depth;
    }

    /** Returns whether the area may come near the antipode of a point of {@code ball}. */
    public boolean isNearAntipode(Ball ball) {
        return isWithinBall(ANTIPODE_CHORD + ball.radius(), -ball.x(), -ball.y(), -ball.z());
    }

    private boolean isWithinBall(double chord, double x, double y, double z) {
        return centre.computeChord(x, y, z) <= radius + chord;
    }
}
