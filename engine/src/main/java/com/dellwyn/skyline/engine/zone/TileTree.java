package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.BoxBlocks;
import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.geometry.Chart;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Selection;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A 16-ary tree of rectangular tiles around the pickups of a zone, down to single pickups. The children of a tile
 * are one block, and block 0 is the top. Tile {@code block * WIDTH + lane} holds a range of {@link #queries}. Those of one
 * pickup begin with the plain ones, in ascending order of cutoff, so a truck is a member for a prefix of these.
 */
final class TileTree {
    /** Each move may enlarge tiles, so a tree follows at most one for this many queries. */
    private static final int QUERIES_PER_MOVE = 16;

    /** A partial certificate needs a search and a watch for each member, which cost about two more proofs. */
    private static final int CERTAIN_TILE_WEIGHT = 2;

    /** A move that enlarges a tile's perimeter by more than this factor counts as LONG_MOVE_WEIGHT moves. */
    private static final float MAX_SHORT_MOVE_GROWTH = 2;

    private static final int LONG_MOVE_WEIGHT = 16;

    final Chart chart;
    final Query[] queries;
    final Query[] detailedQueries;
    final Query[] windowQueries;

    /** The blocks, in the layout of {@link BoxBlocks}. */
    float[] boxes = new float[FLOAT_COUNT];

    /** By tile, the block of its children, or 0 if all of its queries have the same pickup. */
    int[] childBlocks = new int[WIDTH];

    int[] firstQueries = new int[WIDTH];
    int[] endQueries = new int[WIDTH];

    /** By block, the lanes in use, those with children, those with a query that is not plain, and those with a window. */
    int[] usedLanes = new int[1];

    int[] innerLanes = new int[1];
    int[] specialLanes = new int[1];
    int[] windowLanes = new int[1];

    /** By query index, the first index from there on whose query is not plain, or the number of queries. */
    final int[] nextSpecialQueries;

    /** By query index. */
    private final double[] cutoffs;

    /** By query index, the x, y and z of the pickup. A query's own are three cache misses away. */
    private final int[] pickups;

    /** By query index, the number of windows from there on. */
    private final int[] laterWindowCounts;

    /** By query index, the tile that holds only that query's pickup. */
    private final int[] leafTiles;

    /** By block, the tile whose children it holds. */
    private int[] parentTiles = new int[1];

    private int moveCount;
    private final double[][] coordinates;
    private final Point[] points;
    private final long[] keys;
    private final boolean[] isPlainUnordered;
    private final boolean[] isWindowUnordered;

    /** The minimum and the maximum of each coordinate in the last measured range of keys. */
    private final double[] extremes = new double[4];

    private int blockCount = 1;

    TileTree(Chart chart, List<Query> unordered) {
        this.chart = chart;
        int queryCount = unordered.size();
        coordinates = new double[2][queryCount];
        points = new Point[queryCount];
        keys = new long[queryCount];
        isPlainUnordered = new boolean[queryCount];
        isWindowUnordered = new boolean[queryCount];
        for (int index = 0; index < queryCount; index++) {
            Query query = unordered.get(index);
            Direction pickup = query.getDirection();
            coordinates[0][index] = chart.projectOnU(pickup);
            coordinates[1][index] = chart.projectOnV(pickup);
            points[index] = query.parameters.pickup();
            isPlainUnordered[index] = query.isPlain;
            isWindowUnordered[index] = query.prefix != null;
            keys[index] = index;
        }
        if (queryCount > 0) {
            fillBlock(0, 0, queryCount);
        }
        sortEqualPickups(unordered);
        queries = new Query[queryCount];
        cutoffs = new double[queryCount];
        pickups = new int[3 * queryCount];
        nextSpecialQueries = new int[queryCount];
        laterWindowCounts = new int[queryCount + 1];
        leafTiles = new int[queryCount];
        for (int index = queryCount - 1, nextSpecial = queryCount; index >= 0; index--) {
            queries[index] = unordered.get((int) keys[index]);
            queries[index].treeIndex = index;
            copyParameters(index);
            nextSpecial = isPlainUnordered[(int) keys[index]] ? nextSpecial : index;
            nextSpecialQueries[index] = nextSpecial;
            laterWindowCounts[index] = laterWindowCounts[index + 1] + (isWindowUnordered[(int) keys[index]] ? 1 : 0);
        }
        windowQueries =
                Arrays.stream(queries).filter(query -> query.prefix != null).toArray(Query[]::new);
        detailedQueries =
                Arrays.stream(queries).filter(query -> query.includesDetails).toArray(Query[]::new);
        for (int tile = 0; tile < blockCount * WIDTH; tile++) {
            for (int index = firstQueries[tile]; index < endQueries[tile] && childBlocks[tile] == 0; index++) {
                leafTiles[index] = tile;
            }
        }
    }

    Point getPickup(int index) {
        return new Point(pickups[3 * index], pickups[3 * index + 1], pickups[3 * index + 2]);
    }

    /** Adds the plain query at {@code index} to {@code block}. */
    void appendPickup(int index, PickupBlock block) {
        block.appendPickup(getPickup(index), cutoffs[index]);
    }

    /** Returns how many of the queries with an index in [firstQuery, endQuery) have a window. */
    int countWindows(int firstQuery, int endQuery) {
        return laterWindowCounts[firstQuery] - laterWindowCounts[endQuery];
    }

    /** Among plain queries of one pickup, returns the first index whose cutoff plus {@code margin} exceeds {@code value}, or the end. */
    int findFirstAbove(int firstQuery, int endQuery, double value, double margin) {
        int low = firstQuery;
        for (int high = endQuery; low < high; ) {
            int middleIndex = (low + high) >>> 1;
            if (cutoffs[middleIndex] + margin > value) {
                high = middleIndex;
            } else {
                low = middleIndex + 1;
            }
        }
        return low;
    }

    /** Follows a query that was added, moved or removed, and returns false if that needs a new tree. */
    boolean tryUpdateQuery(Query query) {
        boolean isInTree = query.treeIndex < queries.length && queries[query.treeIndex] == query;
        if (!isInTree || query.listIndex < 0) {
            return !isInTree && query.listIndex < 0;
        }
        int leaf = leafTiles[query.treeIndex];
        int index = firstQueries[leaf];
        if (endQueries[leaf] > index + 1
                || query.isPlain == (nextSpecialQueries[index] == index)
                || (!query.isPlain
                        && query.includesDetails
                                != Arrays.asList(detailedQueries).contains(query))) {
            return false;
        }
        copyParameters(index);
        double u = chart.projectOnU(query.getDirection());
        double v = chart.projectOnV(query.getDirection());
        BoxBlocks.writeBox(boxes, leaf, u, u, v, v);
        boolean isLong = false;
        for (int tile = leaf; tile >= WIDTH; ) {
            tile = parentTiles[tile / WIDTH];
            isLong |= BoxBlocks.enlargeBox(boxes, tile, u, v) > MAX_SHORT_MOVE_GROWTH;
        }
        moveCount += isLong ? LONG_MOVE_WEIGHT : 1;
        return moveCount <= queries.length / QUERIES_PER_MOVE + 1;
    }

    /**
     * Returns the number of pickups for which {@code certificate} lists no witness, plus a weight for each tile in which it lists no
     * rival at all. From {@code limit} on, the result is only a lower bound.
     */
    int countReachedPickups(Certificate certificate, ChartedCurves scratch, int limit) {
        scratch.load(certificate, chart);
        return countReachedPickups(0, certificate.getRivalCount(), scratch, limit);
    }

    /**
     * Sets in {@code result} the indices of the queries for which {@code certificate} lists no witness. With {@code skipsPlain} it may
     * omit plain queries.
     */
    void markReachedQueries(Certificate certificate, ChartedCurves scratch, boolean skipsPlain, BitSet result) {
        scratch.load(certificate, chart);
        markReachedQueries(0, certificate.getRivalCount(), scratch, skipsPlain ? specialLanes : usedLanes, result);
    }

    private int countReachedPickups(int block, int rivalCount, ChartedCurves curves, int limit) {
        int lanes = usedLanes[block] & curves.measureBlock(boxes, block, 0);
        if (lanes == 0) {
            return 0;
        }
        int verdicts = curves.classifyTiles(boxes, block, 0, rivalCount, lanes);
        lanes &= ~verdicts;
        int count = Integer.bitCount(lanes & ~innerLanes[block])
                + CERTAIN_TILE_WEIGHT * Integer.bitCount(lanes & verdicts >>> WIDTH);
        for (lanes &= innerLanes[block]; lanes != 0 && count < limit; lanes &= lanes - 1) {
            count += countReachedPickups(
                    childBlocks[block * WIDTH + Integer.numberOfTrailingZeros(lanes)],
                    rivalCount,
                    curves,
                    limit - count);
        }
        return count;
    }

    private void markReachedQueries(
            int block, int rivalCount, ChartedCurves curves, int[] selectedLanes, BitSet result) {
        int lanes = selectedLanes[block] & curves.measureBlock(boxes, block, 0);
        lanes &= ~curves.classifyTiles(boxes, block, 0, rivalCount, lanes);
        for (; lanes != 0; lanes &= lanes - 1) {
            int tile = block * WIDTH + Integer.numberOfTrailingZeros(lanes);
            if (childBlocks[tile] == 0) {
                result.set(firstQueries[tile], endQueries[tile]);
            } else {
                markReachedQueries(childBlocks[tile], rivalCount, curves, selectedLanes, result);
            }
        }
    }

    private void copyParameters(int index) {
        Point pickup = queries[index].parameters.pickup();
        pickups[3 * index] = pickup.x();
        pickups[3 * index + 1] = pickup.y();
        pickups[3 * index + 2] = pickup.z();
        cutoffs[index] = queries[index].cutoff;
    }

    private void sortEqualPickups(List<Query> unordered) {
        LongComparator order = (left, right) -> isPlainUnordered[(int) left] != isPlainUnordered[(int) right]
                ? (isPlainUnordered[(int) left] ? -1 : 1)
                : Double.compare(unordered.get((int) left).cutoff, unordered.get((int) right).cutoff);
        for (int tile = 0; tile < blockCount * WIDTH; tile++) {
            if (childBlocks[tile] == 0 && endQueries[tile] > firstQueries[tile] + 1) {
                LongArrays.quickSort(keys, firstQueries[tile], endQueries[tile], order);
            }
        }
    }

    /** Uses as few tiles as keep the blocks below them full. */
    private void fillBlock(int block, int from, int to) {
        int tileCapacity = 1;
        while (tileCapacity * WIDTH < to - from) {
            tileCapacity *= WIDTH;
        }
        addTiles(block, from, to, Math.ceilDiv(to - from, tileCapacity));
    }

    private void addTiles(int block, int from, int to, int tileCount) {
        int axis = findWidestAxis(from, to);
        if (tileCount == 1 || axis < 0) {
            addTile(block, from, to, axis < 0);
            return;
        }
        int split = from + (int) ((long) (to - from) * (tileCount / 2) / tileCount);
        if (tileCount < to - from) {
            for (int index = from; index < to; index++) {
                int query = (int) keys[index];
                keys[index] = (long) (coordinates[axis][query] * (1 << 29)) << 32 | query;
            }
            Selection.select(keys, from, to, split);
        }
        addTiles(block, from, split, tileCount / 2);
        addTiles(block, split, to, tileCount - tileCount / 2);
    }

    /** Returns the axis along which the pickups spread most, or -1 if they are equal, and sets {@code extremes}. */
    private int findWidestAxis(int from, int to) {
        for (int axis = 0; axis < coordinates.length; axis++) {
            double minimum = coordinates[axis][(int) keys[from]];
            double maximum = minimum;
            for (int index = from + 1; index < to; index++) {
                // Math.min and Math.max are several times slower, because of their rules for NaN and zeros.
                double value = coordinates[axis][(int) keys[index]];
                minimum = value < minimum ? value : minimum;
                maximum = value > maximum ? value : maximum;
            }
            extremes[2 * axis] = minimum;
            extremes[2 * axis + 1] = maximum;
        }
        double spreadU = extremes[1] - extremes[0];
        double spreadV = extremes[3] - extremes[2];
        return spreadV > spreadU ? 1 : spreadU > 0 || !hasEqualPoints(from, to) ? 0 : -1;
    }

    /** Two points on one ray from the Earth's centre have the same coordinates in the chart. */
    private boolean hasEqualPoints(int from, int to) {
        for (int index = from + 1; index < to; index++) {
            if (!points[(int) keys[index]].equals(points[(int) keys[from]])) {
                return false;
            }
        }
        return true;
    }

    private void addTile(int block, int from, int to, boolean isSinglePickup) {
        int lane = Integer.bitCount(usedLanes[block]);
        usedLanes[block] |= 1 << lane;
        for (int index = from; index < to; index++) {
            int query = (int) keys[index];
            specialLanes[block] |= isPlainUnordered[query] ? 0 : 1 << lane;
            windowLanes[block] |= isWindowUnordered[query] ? 1 << lane : 0;
        }
        BoxBlocks.writeBox(boxes, block * WIDTH + lane, extremes[0], extremes[1], extremes[2], extremes[3]);
        firstQueries[block * WIDTH + lane] = from;
        endQueries[block * WIDTH + lane] = to;
        if (!isSinglePickup) {
            innerLanes[block] |= 1 << lane;
            int childBlock = allocateBlock();
            childBlocks[block * WIDTH + lane] = childBlock;
            parentTiles[childBlock] = block * WIDTH + lane;
            fillBlock(childBlock, from, to);
        }
    }

    private int allocateBlock() {
        if (blockCount == usedLanes.length) {
            int capacity = 2 * blockCount + keys.length / (WIDTH - 2);
            boxes = Arrays.copyOf(boxes, capacity * FLOAT_COUNT);
            childBlocks = Arrays.copyOf(childBlocks, capacity * WIDTH);
            firstQueries = Arrays.copyOf(firstQueries, capacity * WIDTH);
            endQueries = Arrays.copyOf(endQueries, capacity * WIDTH);
            parentTiles = Arrays.copyOf(parentTiles, capacity);
            usedLanes = Arrays.copyOf(usedLanes, capacity);
            innerLanes = Arrays.copyOf(innerLanes, capacity);
            specialLanes = Arrays.copyOf(specialLanes, capacity);
            windowLanes = Arrays.copyOf(windowLanes, capacity);
        }
        return blockCount++;
    }
}
