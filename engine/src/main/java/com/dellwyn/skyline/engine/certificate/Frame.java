package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Direction;

/** Orthonormal axes at the centre of a truck. Mutable, so that one instance serves many trucks. */
final class Frame {
    float centreX;
    float centreY;
    float centreZ;

    // The two tangent axes. The second's x equals the first's y.
    float firstX;
    float firstY;
    float firstZ;
    float secondY;
    float secondZ;

    /** The axes are those of the rotation that takes the nearer pole to the centre. */
    void centreOn(float x, float y, float z) {
        centreX = x;
        centreY = y;
        centreZ = z;
        float scale = 1 / (1 + Math.abs(z));
        firstX = 1 - x * x * scale;
        firstY = -x * y * scale;
        firstZ = z < 0 ? x : -x;
        secondY = 1 - y * y * scale;
        secondZ = z < 0 ? y : -y;
    }

    float projectOnFirstAxis(float x, float y, float z) {
        return firstX * x + firstY * y + firstZ * z;
    }

    float projectOnSecondAxis(float x, float y, float z) {
        return firstY * x + secondY * y + secondZ * z;
    }

    double projectOnFirstAxis(double x, double y, double z) {
        return firstX * x + firstY * y + firstZ * z;
    }

    double projectOnSecondAxis(double x, double y, double z) {
        return firstY * x + secondY * y + secondZ * z;
    }

    /**
     * Bounds the nearness of {@code area} in each sector: raises {@code exits} to a lower bound, and
     * {@code negatedEntries} to the negation of an upper bound.
     */
    void clipTo(Area area, float[] exits, float[] negatedEntries) {
        for (int edge = 0; edge < Area.CORNER_COUNT; edge++) {
            Direction normal = area.getInwardNormal(edge);
            double height = normal.x() * centreX + normal.y() * centreY + normal.z() * centreZ;
            // An edge through the centre has no finite nearness. Leaving it out only enlarges the area.
            if (Math.abs(height) > Direction.METRE) {
                double scale = -1 / Math.abs(height);
                float a = (float) (scale * projectOnFirstAxis(normal.x(), normal.y(), normal.z()));
                float b = (float) (scale * projectOnSecondAxis(normal.x(), normal.y(), normal.z()));
                Sectors.raiseBounds(a, b, height > 0 ? exits : negatedEntries);
            }
        }
    }
}
