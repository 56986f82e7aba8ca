package com.dellwyn.skyline.engine.index;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Ball;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/**
 * For each leaf of a {@link KeyTable}, a box in three dimensions around the clouds that it has held. The keys have only a projection,
 * in which a disc around a distant pickup covers whole continents that lie outside it.
 */
final class LeafBoxes {
    private static final int AXIS_COUNT = 3;

    /** For each axis a column of minima, and after those the columns of negated maxima. */
    private final float[] columns;

    private final int stride;

    LeafBoxes(int leafCount) {
        stride = Math.ceilDiv(leafCount, KeyTable.WIDTH) * KeyTable.WIDTH;
        columns = new float[2 * AXIS_COUNT * stride];
        // Beyond every disc, and with a finite square.
        Arrays.fill(columns, 1e6f);
    }

    long countBytes() {
        return (long) Float.BYTES * columns.length;
    }

    void addCloud(int leaf, Ball cloud) {
        extendAxis(leaf, cloud.x(), cloud.radius());
        extendAxis(stride + leaf, cloud.y(), cloud.radius());
        extendAxis(2 * stride + leaf, cloud.z(), cloud.radius());
    }

    /** Returns the bits of {@code mask} whose leaves, counted from {@code firstLeaf}, may have a cloud that meets one of {@code discs}. */
    long matchLeaves(int firstLeaf, long mask, List<Ball> discs) {
        long missedMask = mask;
        for (int index = 0; index < discs.size() && missedMask != 0; index++) {
            missedMask &= ~matchDisc(firstLeaf, discs.get(index));
        }
        return mask ^ missedMask;
    }

    private long matchDisc(int firstLeaf, Ball disc) {
        float radius = disc.radius() + Ball.MARGIN;
        long matches = 0;
        for (int lane = 0; lane < KeyTable.WIDTH; lane += FLOATS.length()) {
            FloatVector squaredChord = FloatVector.zero(FLOATS);
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                float centre = axis == 0 ? disc.x() : axis == 1 ? disc.y() : disc.z();
                int offset = axis * stride + firstLeaf + lane;
                // The bits of positive floats have the same order, and their maximum is much cheaper.
                FloatVector distance = FloatVector.fromArray(FLOATS, columns, offset)
                        .sub(centre)
                        .reinterpretAsInts()
                        .max(FloatVector.fromArray(FLOATS, columns, offset + AXIS_COUNT * stride)
                                .add(centre)
                                .reinterpretAsInts())
                        .max(0)
                        .reinterpretAsFloats();
                squaredChord = squaredChord.add(distance.mul(distance));
            }
            matches |= squaredChord.compare(VectorOperators.LE, radius * radius).toLong() << lane;
        }
        return matches;
    }

    private void extendAxis(int offset, float centre, float radius) {
        columns[offset] = Math.min(columns[offset], centre - radius);
        columns[offset + AXIS_COUNT * stride] = Math.min(columns[offset + AXIS_COUNT * stride], -centre - radius);
    }
}
