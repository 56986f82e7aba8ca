package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import java.util.List;

/**
 * The discs around the corners of a zone that end just behind one truck. A bisector is decided at the corners, so a rival that meets none
 * of them is harmless in the whole zone. Seen from a distant truck, that is far tighter than its {@link Sectors}. Mutable and reused.
 */
final class CornerDiscs {
    /** Added to a squared radius. It covers the rounding to centimetres at a distant pickup, for a truck that is near a corner. */
    private static final float SQUARED_MARGIN = 3e-8f;

    private final Area area;
    private final Ball[] corners = new Ball[Area.CORNER_COUNT];
    private final float[] radii = new float[Area.CORNER_COUNT];

    CornerDiscs(Area area) {
        this.area = area;
        for (int index = 0; index < Area.CORNER_COUNT; index++) {
            Direction corner = area.getCorner(index);
            corners[index] = Ball.encloseDirection(corner);
        }
    }

    void centreOn(Ball truck) {
        for (int index = 0; index < Area.CORNER_COUNT; index++) {
            float radius = corners[index].computeChord(truck) + truck.radius() + Ball.MARGIN;
            radii[index] = (float) Math.sqrt(radius * radius + SQUARED_MARGIN);
        }
    }

    /** Returns whether the centre of {@code rival} is in the zone. It then meets a disc of every truck. */
    boolean isInZone(Ball rival) {
        return area.measureDepth(rival.x(), rival.y(), rival.z()) >= 0;
    }

    boolean mayMeet(Ball rival) {
        boolean meets = false;
        for (int index = 0; index < Area.CORNER_COUNT; index++) {
            float dx = corners[index].x() - rival.x();
            float dy = corners[index].y() - rival.y();
            float dz = corners[index].z() - rival.z();
            float radius = radii[index] + rival.radius();
            meets |= dx * dx + dy * dy + dz * dz <= radius * radius;
        }
        return meets;
    }

    /** Returns the discs, whose radii are chords. */
    List<Ball> listDiscs() {
        return List.of(createDisc(0), createDisc(1), createDisc(2), createDisc(3));
    }

    private Ball createDisc(int index) {
        return corners[index].withRadius(radii[index]);
    }
}
