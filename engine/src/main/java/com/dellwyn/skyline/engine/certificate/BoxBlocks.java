package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.geometry.Chart;
import com.dellwyn.skyline.engine.geometry.Direction;

/**
 * The layout of rectangular tiles of a {@link Chart} in an array, for {@link ChartedCurves}. A block is 16 values each of the
 * centres' u and v and of the half extents. Tile {@code block * WIDTH + lane} is one lane of each column.
 */
public final class BoxBlocks {
    static final int U = 0;
    static final int V = WIDTH;
    static final int HALF_U = 2 * WIDTH;
    static final int HALF_V = 3 * WIDTH;

    /** Covers the rounding in a line's value, which grows with the distance from the chart's origin. */
    private static final double RELATIVE_PADDING = 1e-6;

    private BoxBlocks() {}

    /** Writes a box that contains the given ranges, enlarged to cover the rounding to floats. */
    public static void writeBox(float[] blocks, int tile, double minU, double maxU, double minV, double maxV) {
        int offset = locateTile(tile);
        double padding = computePadding(Math.max(-minU, maxU), Math.max(-minV, maxV));
        writeRange(blocks, offset + U, minU - padding, maxU + padding);
        writeRange(blocks, offset + V, minV - padding, maxV + padding);
    }

    /** Enlarges a box as far as it takes to contain (u, v), and returns the factor by which its perimeter grew. */
    public static float enlargeBox(float[] blocks, int tile, double u, double v) {
        int offset = locateTile(tile);
        float previousExtent = blocks[offset + HALF_U] + blocks[offset + HALF_V];
        double padding = computePadding(u, v);
        enlargeRange(blocks, offset + U, u - padding, u + padding);
        enlargeRange(blocks, offset + V, v - padding, v + padding);
        return (blocks[offset + HALF_U] + blocks[offset + HALF_V]) / previousExtent;
    }

    public static void copyBox(float[] source, int sourceTile, float[] target, int targetTile) {
        int sourceOffset = locateTile(sourceTile);
        int targetOffset = locateTile(targetTile);
        for (int column = 0; column < FLOAT_COUNT; column += WIDTH) {
            target[targetOffset + column] = source[sourceOffset + column];
        }
    }

    public static boolean containsPoint(float[] blocks, int tile, double u, double v) {
        int offset = locateTile(tile);
        return Math.abs(u - blocks[offset + U]) <= blocks[offset + HALF_U]
                && Math.abs(v - blocks[offset + V]) <= blocks[offset + HALF_V];
    }

    private static void enlargeRange(float[] blocks, int offset, double minimum, double maximum) {
        double centre = blocks[offset];
        double halfExtent = blocks[offset + HALF_U];
        if (minimum < centre - halfExtent || maximum > centre + halfExtent) {
            writeRange(blocks, offset, Math.min(minimum, centre - halfExtent), Math.max(maximum, centre + halfExtent));
        }
    }

    private static void writeRange(float[] blocks, int offset, double minimum, double maximum) {
        float centre = (float) ((minimum + maximum) / 2);
        blocks[offset] = centre;
        blocks[offset + HALF_U] = Math.nextUp((float) Math.max(maximum - centre, centre - minimum));
    }

    private static double computePadding(double u, double v) {
        return Direction.METRE + RELATIVE_PADDING * (Math.abs(u) + Math.abs(v));
    }

    private static int locateTile(int tile) {
        return tile / WIDTH * FLOAT_COUNT + tile % WIDTH;
    }
}
