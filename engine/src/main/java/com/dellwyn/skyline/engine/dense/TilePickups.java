package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import com.dellwyn.skyline.engine.dense.RingTiles.RingTile;
import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Some queries of one tile as columns, in ascending order of cutoff. Coordinates are relative to the site's origin.
 * Immutable.
 *
 * <p>A pickup's <em>shift</em> converts distances to rings: for a fix at distance d, the ring nearest to
 * {@code d * ringsPerCm - shift} lies strictly nearer to the pickup than the fix does.
 */
final class TilePickups {
    final int tileIndex;
    final int[] handles;
    final float ringsPerCm;

    // Padded to whole vectors with a cutoff that no bound reaches.
    final float[] xs;
    final float[] ys;
    final float[] zs;
    final float[] shifts;
    final float[] cutoffs;

    final float centreX;
    final float centreY;
    final float centreZ;

    /** The shift for distances from the tile's centre that holds for all pickups. */
    float centreShift;

    private final RingTile tile;
    private final Point origin;

    /** Has no queries. */
    TilePickups(int tileIndex, RingTile tile, Point origin) {
        this(tileIndex, tile, origin, new int[0]);
    }

    private TilePickups(int tileIndex, RingTile tile, Point origin, int[] handles) {
        this.tileIndex = tileIndex;
        this.tile = tile;
        this.origin = origin;
        this.handles = handles;
        ringsPerCm = (float) (1 / tile.ringWidth);
        centreX = (float) (tile.x - origin.x());
        centreY = (float) (tile.y - origin.y());
        centreZ = (float) (tile.z - origin.z());
        int length = Math.ceilDiv(handles.length, MAX_FLOAT_COUNT) * MAX_FLOAT_COUNT;
        xs = new float[length];
        ys = new float[length];
        zs = new float[length];
        shifts = new float[length];
        cutoffs = new float[length];
        Arrays.fill(cutoffs, Float.POSITIVE_INFINITY);
    }

    boolean isEmpty() {
        return handles.length == 0;
    }

    TilePickups dropRetiredHandles(QueryTable queries) {
        for (int handle : handles) {
            if (!queries.contains(handle)) {
                return replaceHandles(
                        IntStream.of(handles).filter(queries::contains).toArray(), queries);
            }
        }
        return this;
    }

    TilePickups addHandles(IntList addedHandles, QueryTable queries) {
        return replaceHandles(
                IntStream.concat(IntStream.of(handles), addedHandles.intStream())
                        .toArray(),
                queries);
    }

    /** Sorts and keeps {@code newHandles}. */
    TilePickups replaceHandles(int[] newHandles, QueryTable queries) {
        IntArrays.mergeSort(
                newHandles,
                (first, second) -> Double.compare(
                        queries.getRequest(first).cutoff(),
                        queries.getRequest(second).cutoff()));
        TilePickups result = new TilePickups(tileIndex, tile, origin, newHandles);
        for (int lane = 0; lane < newHandles.length; lane++) {
            result.writePickup(lane, queries.getRequest(newHandles[lane]));
        }
        return result;
    }

    private void writePickup(int lane, Request request) {
        Point pickup = request.pickup();
        xs[lane] = (float) (pickup.x() - origin.x());
        ys[lane] = (float) (pickup.y() - origin.y());
        zs[lane] = (float) (pickup.z() - origin.z());
        // Covers the rounding of a bound's sum.
        cutoffs[lane] = (float) (request.cutoff() * (1 - 1e-5));
        double offset = tile.measureDistance(pickup.x(), pickup.y(), pickup.z());
        shifts[lane] = computeShift(offset);
        centreShift = Math.max(centreShift, computeShift(2 * offset));
    }

    private float computeShift(double lostRadius) {
        double extent = tile.measureDistance(origin.x(), origin.y(), origin.z())
                + 2 * lostRadius
                + tile.innerRadius
                + RingTiles.RING_COUNT * tile.ringWidth;
        return (float) ((tile.innerRadius + lostRadius + Lengths.getMargin(extent)) / tile.ringWidth + 0.5);
    }
}
