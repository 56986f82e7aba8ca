package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import java.util.Arrays;
import java.util.List;

/**
 * For each leaf of a {@link KeyTable}, a box in three dimensions around the clouds that it has held. The keys have only a projection,
 * in which a disc around a distant pickup covers whole continents that lie outside it.
 */
final class LeafBoxes {
    private static final int AXIS_COUNT = 3;

    /** A row has the minima and then the negated maxima. */
    private static final int ROW_SIZE = 2 * AXIS_COUNT;

    private final float[] rows;

    LeafBoxes(int leafCount) {
        rows = new float[ROW_SIZE * leafCount];
        Arrays.fill(rows, Float.MAX_VALUE);
    }

    long countBytes() {
        return (long) Float.BYTES * rows.length;
    }

    void addCloud(int leaf, Ball cloud) {
        extendAxis(ROW_SIZE * leaf, cloud.x(), cloud.radius());
        extendAxis(ROW_SIZE * leaf + 1, cloud.y(), cloud.radius());
        extendAxis(ROW_SIZE * leaf + 2, cloud.z(), cloud.radius());
    }

    /** Returns the bits of {@code mask} whose leaves, counted from {@code firstLeaf}, may have a cloud that meets one of {@code discs}. */
    long matchLeaves(int firstLeaf, long mask, List<Ball> discs) {
        long matches = 0;
        for (int index = 0; index < discs.size(); index++) {
            Ball disc = discs.get(index);
            float radius = disc.radius() + Ball.MARGIN;
            for (long rest = mask & ~matches; rest != 0; rest &= rest - 1) {
                int row = ROW_SIZE * (firstLeaf + Long.numberOfTrailingZeros(rest));
                float squaredChord =
                        measureAxis(row, disc.x()) + measureAxis(row + 1, disc.y()) + measureAxis(row + 2, disc.z());
                matches |= squaredChord <= radius * radius ? Long.lowestOneBit(rest) : 0;
            }
        }
        return matches;
    }

    private void extendAxis(int column, float centre, float radius) {
        rows[column] = Math.min(rows[column], centre - radius);
        rows[column + AXIS_COUNT] = Math.min(rows[column + AXIS_COUNT], -centre - radius);
    }

    /** Returns the squared distance of {@code value} from the box on one axis. */
    private float measureAxis(int column, float value) {
        float distance = Math.max(0, Math.max(rows[column] - value, rows[column + AXIS_COUNT] + value));
        return distance * distance;
    }
}
