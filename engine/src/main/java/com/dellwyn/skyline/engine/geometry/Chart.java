package com.dellwyn.skyline.engine.geometry;

/**
 * The central projection onto the plane through {@code origin} that is parallel to a cube face. The point (u, v) stands for the
 * direction of {@code origin + u * uAxis + v * vAxis}, so great circles are straight lines and a {@link Tile} is a rectangle.
 */
public record Chart(Direction origin, Direction normal, Direction uAxis, Direction vAxis) {
    /** Returns the chart of the face of {@code tile}, with the origin at the tile's centre. */
    public static Chart centreOn(Tile tile) {
        Plane face = FacePoint.getPlane(tile.face());
        return new Chart(new Area(tile).getCentre(), face.normal(), face.uAxis(), face.vAxis());
    }

    /** {@code direction} must lie on the chart's face. */
    public double projectOnU(Direction direction) {
        return projectOn(uAxis, direction);
    }

    public double projectOnV(Direction direction) {
        return projectOn(vAxis, direction);
    }

    private double projectOn(Direction axis, Direction direction) {
        return direction.dot(axis) * origin.dot(normal) / direction.dot(normal) - origin.dot(axis);
    }
}
