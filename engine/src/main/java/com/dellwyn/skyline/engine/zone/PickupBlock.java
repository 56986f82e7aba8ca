package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.geometry.Point;

/** Up to 16 pickups by column. A <em>lane</em> is an index of the columns, and sets of lanes are bit masks. Mutable and reused. */
final class PickupBlock {
    static final int WIDTH = TileBlock.WIDTH;

    /** By lane, the query with the lowest cutoff of those that share it. */
    final Query[] queries = new Query[WIDTH];

    int size;

    // Valid after fillColumns. The coordinates are multiplied by -2.
    final float[] tiles = new float[TileBlock.FLOAT_COUNT];
    final long[] xs = new long[WIDTH];
    final long[] ys = new long[WIDTH];
    final long[] zs = new long[WIDTH];

    /** The highest key of a fix that counts; see {@link BlockProbability}. */
    final long[] maxKeys = new long[WIDTH];

    final double[] cutoffs = new double[WIDTH];

    private boolean hasColumns;

    void clear() {
        size = 0;
        hasColumns = false;
    }

    int getLanes() {
        return (1 << size) - 1;
    }

    /** Returns the lane of {@code query}, or -1 if the block is full. It shares the last lane if that has its pickup and radius. */
    int addQuery(Query query) {
        Query last = size == 0 ? null : queries[size - 1];
        if (last != null && last.x == query.x && last.parameters.hasSameDisc(query.parameters)) {
            queries[size - 1] = query.cutoff < last.cutoff ? query : last;
            return size - 1;
        }
        return size == WIDTH ? -1 : appendQuery(query);
    }

    /** Returns the new lane of {@code query}. The block must not be full. */
    int appendQuery(Query query) {
        queries[size] = query;
        return size++;
    }

    /** Adds a lane without a query and without a limit of the distance, for {@link BlockProbability} only. */
    void appendPickup(Point pickup, double cutoff) {
        writeLane(size++, pickup, Long.MAX_VALUE, cutoff);
    }

    /** Must follow the last {@link #addQuery}. */
    void fillColumns() {
        for (int lane = 0; lane < size && !hasColumns; lane++) {
            Query query = queries[lane];
            TileBlock.writeTile(tiles, lane, query.getDirection(), 0);
            writeLane(lane, query.parameters.pickup(), query.parameters.maxSquaredChord(), query.cutoff);
        }
        hasColumns = true;
    }

    private void writeLane(int lane, Point pickup, long maxSquaredChord, double cutoff) {
        xs[lane] = -2L * pickup.x();
        ys[lane] = -2L * pickup.y();
        zs[lane] = -2L * pickup.z();
        maxKeys[lane] = maxSquaredChord - pickup.computeSquaredChord(0, 0, 0);
        cutoffs[lane] = cutoff;
    }
}
