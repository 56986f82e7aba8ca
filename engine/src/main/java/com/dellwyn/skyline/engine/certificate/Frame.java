package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Direction;

/** Orthonormal axes at the centre of a truck. Mutable, so that one instance serves many trucks. */
final class Frame {
    double centreX;
    double centreY;
    double centreZ;
    private double sign;
    private double xx;
    private double xy;
    private double yy;

    /** The axes are those of the rotation that takes the nearer pole to the centre. */
    void centreOn(double x, double y, double z) {
        centreX = x;
        centreY = y;
        centreZ = z;
        sign = z < 0 ? -1 : 1;
        double scale = 1 / (1 + Math.abs(z));
        xx = 1 - x * x * scale;
        xy = -x * y * scale;
        yy = 1 - y * y * scale;
    }

    double projectOnFirstAxis(double x, double y, double z) {
        return xx * x + xy * y - sign * centreX * z;
    }

    double projectOnSecondAxis(double x, double y, double z) {
        return xy * x + yy * y - sign * centreY * z;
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
                Sectors.raiseBounds(a, b, 0, height > 0 ? exits : negatedEntries);
            }
        }
    }
}
