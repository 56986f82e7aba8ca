package com.dellwyn.skyline.engine.geometry;

/** A closed rectangle on a cube face, which is a convex area on the sphere. See {@link FacePoint}. */
public record Tile(int face, double minU, double maxU, double minV, double maxV) {
    public static Tile coverFace(int face) {
        return new Tile(face, -1, 1, -1, 1);
    }

    public boolean contains(FacePoint point) {
        return point.face() == face && point.u() >= minU && point.u() <= maxU && point.v() >= minV && point.v() <= maxV;
    }
}
