package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.certificate.TileBlock.FLOAT_COUNT;
import static com.dellwyn.skyline.engine.certificate.TileBlock.WIDTH;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Selection;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A 16-ary tree of round tiles around the pickups of a zone, down to single pickups. The children of a tile
 * are one block, and block 0 is the top. Tile {@code block * WIDTH + lane} holds a range of {@link #queries}. Those of one
 * pickup begin with the plain ones, in ascending order of cutoff, so a truck is a member for a prefix of these.
 */
final class TileTree {
    /** Each move may enlarge tiles, so a tree follows at most one for this many queries. */
    private static final int QUERIES_PER_MOVE = 16;

    /** A partial certificate needs a search and a watch for each member, which cost about two more proofs. */
    private static final int CERTAIN_TILE_WEIGHT = 2;

    final Query[] queries;
    final Query[] detailedQueries;
    final Query[] windowQueries;

    /** The blocks, in the layout of {@link TileBlock}. */
    float[] balls = new float[FLOAT_COUNT];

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

    /** By query index, the number of windows from there on. */
    private final int[] laterWindowCounts;

    /** By query index, the tile that holds only that query's pickup. */
    private final int[] leafTiles;

    /** By block, the tile whose children it holds. */
    private int[] parentTiles = new int[1];

    private int moveCount;
    private final double[][] coordinates;
    private final long[] keys;
    private final boolean[] isPlainUnordered;
    private final boolean[] isWindowUnordered;
    private final double[] middle = new double[3];
    private int blockCount = 1;

    TileTree(List<Query> unordered) {
        int queryCount = unordered.size();
        coordinates = new double[3][queryCount];
        keys = new long[queryCount];
        isPlainUnordered = new boolean[queryCount];
        isWindowUnordered = new boolean[queryCount];
        for (int index = 0; index < queryCount; index++) {
            Query query = unordered.get(index);
            coordinates[0][index] = query.x;
            coordinates[1][index] = query.y;
            coordinates[2][index] = query.z;
            isPlainUnordered[index] = query.isPlain;
            isWindowUnordered[index] = query.prefix != null;
            keys[index] = index;
        }
        fillBlock(0, 0, queryCount);
        sortEqualPickups(unordered);
        queries = new Query[queryCount];
        cutoffs = new double[queryCount];
        nextSpecialQueries = new int[queryCount];
        laterWindowCounts = new int[queryCount + 1];
        leafTiles = new int[queryCount];
        for (int index = queryCount - 1, nextSpecial = queryCount; index >= 0; index--) {
            queries[index] = unordered.get((int) keys[index]);
            queries[index].treeIndex = index;
            cutoffs[index] = queries[index].cutoff;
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
                                != Arrays.asList(detailedQueries).contains(query))
                || ++moveCount > queries.length / QUERIES_PER_MOVE + 1) {
            return false;
        }
        cutoffs[index] = query.cutoff;
        Direction pickup = new Direction(query.x, query.y, query.z);
        TileBlock.writeTile(balls, leaf, pickup, 0);
        for (int tile = leaf; tile >= WIDTH; ) {
            tile = parentTiles[tile / WIDTH];
            TileBlock.enlargeTile(balls, tile, pickup);
        }
        return true;
    }

    /**
     * Returns the number of pickups below {@code block} for which {@code certificate} lists no witness, plus a weight for each tile in
     * which it lists no rival at all. From {@code limit} on, the result is only a lower bound.
     */
    int countReachedPickups(int block, Certificate certificate, TileBlock scratch, int limit) {
        int lanes = usedLanes[block] & certificate.projectTiles(scratch, balls, block * FLOAT_COUNT);
        if (lanes == 0) {
            return 0;
        }
        int verdicts = certificate.classifyTiles(scratch, certificate.getRivalCount(), lanes);
        lanes &= ~verdicts;
        int count = Integer.bitCount(lanes & ~innerLanes[block])
                + CERTAIN_TILE_WEIGHT * Integer.bitCount(lanes & verdicts >>> WIDTH);
        for (lanes &= innerLanes[block]; lanes != 0 && count < limit; lanes &= lanes - 1) {
            count += countReachedPickups(
                    childBlocks[block * WIDTH + Integer.numberOfTrailingZeros(lanes)],
                    certificate,
                    scratch,
                    limit - count);
        }
        return count;
    }

    /**
     * Sets in {@code result} the indices of the queries below {@code block} for which {@code certificate} lists no witness. With
     * {@code skipsPlain} it may omit plain queries.
     */
    void markReachedQueries(int block, Certificate certificate, TileBlock scratch, boolean skipsPlain, BitSet result) {
        int lanes = (skipsPlain ? specialLanes : usedLanes)[block]
                & certificate.projectTiles(scratch, balls, block * FLOAT_COUNT);
        lanes &= lanes == 0 ? 0 : ~certificate.classifyTiles(scratch, certificate.getRivalCount(), lanes);
        for (; lanes != 0; lanes &= lanes - 1) {
            int tile = block * WIDTH + Integer.numberOfTrailingZeros(lanes);
            if (childBlocks[tile] == 0) {
                result.set(firstQueries[tile], endQueries[tile]);
            } else {
                markReachedQueries(childBlocks[tile], certificate, scratch, skipsPlain, result);
            }
        }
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

    /** Returns the axis along which the pickups spread most, or -1 if they are equal, and sets {@code middle}. */
    private int findWidestAxis(int from, int to) {
        int widestAxis = -1;
        double widestSpread = 0;
        for (int axis = 0; axis < 3; axis++) {
            double minimum = 1;
            double maximum = -1;
            for (int index = from; index < to; index++) {
                // Math.min and Math.max are several times slower, because of their rules for NaN and zeros.
                double value = coordinates[axis][(int) keys[index]];
                minimum = value < minimum ? value : minimum;
                maximum = value > maximum ? value : maximum;
            }
            middle[axis] = (minimum + maximum) / 2;
            if (maximum - minimum > widestSpread) {
                widestAxis = axis;
                widestSpread = maximum - minimum;
            }
        }
        return widestAxis;
    }

    private void addTile(int block, int from, int to, boolean isSinglePickup) {
        int lane = Integer.bitCount(usedLanes[block]);
        usedLanes[block] |= 1 << lane;
        Direction centre = Direction.normalize(middle[0], middle[1], middle[2]);
        double radius = 0;
        for (int index = from; index < to; index++) {
            int query = (int) keys[index];
            radius = Math.max(
                    radius, centre.computeChord(coordinates[0][query], coordinates[1][query], coordinates[2][query]));
            specialLanes[block] |= isPlainUnordered[query] ? 0 : 1 << lane;
            windowLanes[block] |= isWindowUnordered[query] ? 1 << lane : 0;
        }
        TileBlock.writeTile(balls, block * WIDTH + lane, centre, radius);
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
            balls = Arrays.copyOf(balls, capacity * FLOAT_COUNT);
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
