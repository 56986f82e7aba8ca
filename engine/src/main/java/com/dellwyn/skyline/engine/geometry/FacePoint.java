package com.dellwyn.skyline.engine.geometry;

/**
 * A position projected from the Earth's centre onto a face of a cube, with {@code u} and {@code v} in [-1, 1]. Straight
 * lines on a face are great circles. Face 0 is centred on the continental US, with u to the east and v to the north.
 */
public record FacePoint(int face, double u, double v) {
    public static final int FACE_COUNT = 6;

    private static final Direction UP = Point.fromE7(390_000_000, -960_000_000).toDirection();
    private static final Direction EAST = new Direction(0, 0, 1).cross(UP);
    private static final Direction[] AXES = {UP, EAST, UP.cross(EAST)};

    public static FacePoint fromE7(int latE7, int lonE7) {
        return project(Point.fromE7(latE7, lonE7).toDirection());
    }

    public static FacePoint project(Direction direction) {
        double[] components = {direction.dot(AXES[0]), direction.dot(AXES[1]), direction.dot(AXES[2])};
        int axis = Math.abs(components[1]) > Math.abs(components[0]) ? 1 : 0;
        axis = Math.abs(components[2]) > Math.abs(components[axis]) ? 2 : axis;
        double depth = Math.abs(components[axis]);
        return new FacePoint(
                components[axis] > 0 ? axis : axis + 3,
                components[(axis + 1) % 3] / depth,
                components[(axis + 2) % 3] / depth);
    }

    /** Returns the outward normal of {@code face} and its axes. */
    static Plane getPlane(int face) {
        return new Plane(new FacePoint(face, 0, 0).toDirection(), AXES[(face + 1) % 3], AXES[(face + 2) % 3]);
    }

    public Direction toDirection() {
        double sign = face < 3 ? 1 : -1;
        Direction normal = AXES[face % 3];
        Direction uAxis = AXES[(face + 1) % 3];
        Direction vAxis = AXES[(face + 2) % 3];
        return Direction.normalize(
                sign * normal.x() + u * uAxis.x() + v * vAxis.x(),
                sign * normal.y() + u * uAxis.y() + v * vAxis.y(),
                sign * normal.z() + u * uAxis.z() + v * vAxis.z());
    }
}
