package com.dellwyn.skyline.engine.geometry;

/** An orthographic projection onto two axes. It lengthens no chord, and shortens those near its normal very little. */
public record Plane(Direction normal, Direction uAxis, Direction vAxis) {
    public static Plane createTangent(Direction normal) {
        Direction uAxis = (Math.abs(normal.z()) < 0.9 ? new Direction(0, 0, 1) : new Direction(1, 0, 0)).cross(normal);
        return new Plane(normal, uAxis, normal.cross(uAxis));
    }

    public float projectOnU(double x, double y, double z) {
        return (float) (uAxis.x() * x + uAxis.y() * y + uAxis.z() * z);
    }

    public float projectOnV(double x, double y, double z) {
        return (float) (vAxis.x() * x + vAxis.y() * y + vAxis.z() * z);
    }

    /** Returns a box around the projection of {@code ball}, enlarged to cover the rounding to floats. */
    public Box enclose(Ball ball) {
        float u = projectOnU(ball.x(), ball.y(), ball.z());
        float v = projectOnV(ball.x(), ball.y(), ball.z());
        float radius = ball.radius() + Ball.MARGIN;
        return new Box(u - radius, u + radius, v - radius, v + radius);
    }
}
