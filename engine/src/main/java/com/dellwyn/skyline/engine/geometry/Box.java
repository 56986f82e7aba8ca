package com.dellwyn.skyline.engine.geometry;

/** A closed rectangle in a {@link Plane}. */
public record Box(float minU, float maxU, float minV, float maxV) {
    /** Meets no box. Its sides are finite. */
    public static final Box EMPTY = new Box(Float.MAX_VALUE, -Float.MAX_VALUE, Float.MAX_VALUE, -Float.MAX_VALUE);

    public Box unite(Box other) {
        return new Box(
                Math.min(minU, other.minU),
                Math.max(maxU, other.maxU),
                Math.min(minV, other.minV),
                Math.max(maxV, other.maxV));
    }
}
