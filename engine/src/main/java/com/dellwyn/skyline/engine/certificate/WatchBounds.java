package com.dellwyn.skyline.engine.certificate;

import com.dellwyn.skyline.engine.geometry.Ball;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * By slot, one bound for all discs that a truck watches. Each disc lies around a pickup and ends near the truck, so a box around
 * them holds far more trucks than they do. Reads may be concurrent.
 *
 * <p>Let d be the offset of a disc's centre from the truck, r its radius, and e and s those of a rival's ball. The two meet if
 * {@code |e|^2 - 2 d.e <= r^2 - |d|^2 + 2 r s + s^2}. A row has a box around the offsets d, and the maxima of
 * {@code r^2 - |d|^2} and of r.
 */
final class WatchBounds {
    private static final int MINIMA = 0;
    private static final int MAXIMA = 3;
    private static final int EXCESS = 6;
    private static final int RADIUS = 7;
    private static final int ROW_SIZE = 8;

    /** Few trucks watch, so only those have a row. */
    private float[] rows = {};

    /** By watching slot, the offset of its row. */
    private int[] rowOffsets = {};

    private final IntArrayList freeOffsets = new IntArrayList();
    private int endOffset;

    long countBytes() {
        return (long) Float.BYTES * rows.length + (long) Integer.BYTES * rowOffsets.length;
    }

    /** Adds {@code disc} to the bound of the {@code truck} in {@code slot}, which with {@code isFirst} has none yet. */
    void addDisc(int slot, Ball truck, Ball disc, boolean isFirst) {
        int row = isFirst ? allocateRow(slot) : rowOffsets[slot];
        if (isFirst) {
            Arrays.fill(rows, row + MINIMA, row + MAXIMA, Float.MAX_VALUE);
            Arrays.fill(rows, row + MAXIMA, row + ROW_SIZE, -Float.MAX_VALUE);
        }
        double squaredOffset = extendAxis(row, disc.x() - truck.x())
                + extendAxis(row + 1, disc.y() - truck.y())
                + extendAxis(row + 2, disc.z() - truck.z());
        double radius = disc.radius() + Ball.MARGIN;
        rows[row + EXCESS] = Math.max(rows[row + EXCESS], Math.nextUp((float) (radius * radius - squaredOffset)));
        rows[row + RADIUS] = Math.max(rows[row + RADIUS], (float) radius);
    }

    /** Returns false only if {@code rival} meets no disc of the {@code truck} in {@code slot}. */
    boolean mayMeet(int slot, Ball truck, Ball rival) {
        int row = rowOffsets[slot];
        double lowest = minimizeAxis(row, (double) rival.x() - truck.x())
                + minimizeAxis(row + 1, (double) rival.y() - truck.y())
                + minimizeAxis(row + 2, (double) rival.z() - truck.z());
        return lowest <= rows[row + EXCESS] + (2.0 * rows[row + RADIUS] + rival.radius()) * rival.radius();
    }

    /** Removes the bound of a watching {@code slot}. */
    void removeBound(int slot) {
        freeOffsets.add(rowOffsets[slot]);
    }

    private int allocateRow(int slot) {
        if (freeOffsets.isEmpty()) {
            freeOffsets.add(endOffset);
            endOffset += ROW_SIZE;
            rows = FloatArrays.grow(rows, endOffset);
        }
        rowOffsets = IntArrays.grow(rowOffsets, slot + 1);
        rowOffsets[slot] = freeOffsets.popInt();
        return rowOffsets[slot];
    }

    /** Returns the square of {@code offset}. */
    private double extendAxis(int column, float offset) {
        rows[column + MINIMA] = Math.min(rows[column + MINIMA], offset);
        rows[column + MAXIMA] = Math.max(rows[column + MAXIMA], offset);
        return (double) offset * offset;
    }

    /** Returns the least share of one axis in {@code |e|^2 - 2 d.e}. */
    private double minimizeAxis(int column, double offset) {
        // No branch: its outcome would be random.
        int side = MAXIMA & ~(int) (Double.doubleToRawLongBits(offset) >> 63);
        return offset * (offset - 2.0 * rows[column + side]);
    }
}
