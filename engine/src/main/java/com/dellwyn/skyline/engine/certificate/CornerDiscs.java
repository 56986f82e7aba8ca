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

    /** Up to this chord between two trucks, the difference of their squared chords to a corner errs by less than SQUARED_MARGIN. */
    private static final float MAX_QUICK_TEST_CHORD = 0.02f;

    private final Ball[] corners = new Ball[Area.CORNER_COUNT];
    private final float[] radii = new float[Area.CORNER_COUNT];

    CornerDiscs(Area area) {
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

    /** Returns whether {@code rival} meets a disc of {@code truck}. It may centre the discs on that. */
    boolean mayMeet(Ball truck, Ball rival) {
        // Nearly every rival of a truck inside the zone is nearer to some corner, which takes no square root to show.
        float dx = rival.x() - truck.x();
        float dy = rival.y() - truck.y();
        float dz = rival.z() - truck.z();
        float middle = dx * (rival.x() + truck.x()) + dy * (rival.y() + truck.y()) + dz * (rival.z() + truck.z());
        int signs = 0;
        for (Ball corner : corners) {
            signs |= Float.floatToRawIntBits(middle - 2 * (dx * corner.x() + dy * corner.y() + dz * corner.z()));
        }
        if (signs < 0 && Math.abs(dx) + Math.abs(dy) + Math.abs(dz) < MAX_QUICK_TEST_CHORD) {
            return true;
        }
        centreOn(truck);
        return mayMeet(rival);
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
