package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Selection;
import java.util.List;

/**
 * An immutable k-d tree of round tiles around the pickups of a zone, down to single pickups. Tiles are numbered in
 * preorder, so the first child of a tile is the next tile.
 */
final class TileTree {
    /** A tile of this many queries or fewer has one child per query. */
    private static final int MAX_FAN_OUT = Integer.getInteger("fan", 4);

    final Query[] queries;

    /** By tile, the x, y and z of its centre, a unit vector, and its radius as a chord, which is 0 for one pickup. */
    final double[] balls;

    /** By tile, the next tile that is not below it. */
    final int[] successors;

    /** By tile, the index of its first query. Its queries end at the first query of its successor. */
    final int[] firstQueries;

    /** By query index, the number of earlier queries that are not plain. */
    private final int[] specialCounts;

    private final double[][] coordinates;
    private final long[] keys;
    int tileCount;

    TileTree(List<Query> unordered) {
        int queryCount = unordered.size();
        coordinates = new double[3][queryCount];
        keys = new long[queryCount];
        for (int index = 0; index < queryCount; index++) {
            Direction direction = unordered.get(index).direction;
            coordinates[0][index] = direction.x();
            coordinates[1][index] = direction.y();
            coordinates[2][index] = direction.z();
            keys[index] = index;
        }
        balls = new double[8 * queryCount];
        successors = new int[2 * queryCount];
        firstQueries = new int[2 * queryCount + 1];
        if (queryCount > 0) {
            addTile(0, queryCount);
        }
        firstQueries[tileCount] = queryCount;
        queries = new Query[queryCount];
        specialCounts = new int[queryCount + 1];
        for (int index = 0; index < queryCount; index++) {
            queries[index] = unordered.get((int) keys[index]);
            specialCounts[index + 1] = specialCounts[index] + (queries[index].parameters.isPlain() ? 0 : 1);
        }
    }

    boolean isPlain(int firstQuery, int endQuery) {
        return specialCounts[firstQuery] == specialCounts[endQuery];
    }

    private void addTile(int from, int to) {
        int tile = tileCount++;
        firstQueries[tile] = from;
        int widestAxis = 0;
        double widestSpread = 0;
        for (int axis = 0; axis < 3; axis++) {
            double minimum = 1;
            double maximum = -1;
            for (int index = from; index < to; index++) {
                double value = coordinates[axis][(int) keys[index]];
                minimum = value < minimum ? value : minimum;
                maximum = value > maximum ? value : maximum;
            }
            balls[4 * tile + axis] = (minimum + maximum) / 2;
            if (maximum - minimum > widestSpread) {
                widestAxis = axis;
                widestSpread = maximum - minimum;
            }
        }
        if (widestSpread > 0) {
            fitBall(tile, from, to);
            addChildren(from, to, widestAxis);
        }
        successors[tile] = tileCount;
    }

    private void fitBall(int tile, int from, int to) {
        Direction centre = Direction.normalize(balls[4 * tile], balls[4 * tile + 1], balls[4 * tile + 2]);
        double radius = 0;
        for (int index = from; index < to; index++) {
            int query = (int) keys[index];
            double chord = centre.computeChord(coordinates[0][query], coordinates[1][query], coordinates[2][query]);
            radius = chord > radius ? chord : radius;
        }
        balls[4 * tile] = centre.x();
        balls[4 * tile + 1] = centre.y();
        balls[4 * tile + 2] = centre.z();
        balls[4 * tile + 3] = radius * 1.0001 + 1e-12;
    }

    private void addChildren(int from, int to, int axis) {
        if (to - from <= MAX_FAN_OUT) {
            for (int index = from; index < to; index++) {
                addTile(index, index + 1);
            }
            return;
        }
        for (int index = from; index < to; index++) {
            int query = (int) keys[index];
            keys[index] = (long) (coordinates[axis][query] * (1 << 29)) << 32 | query;
        }
        int middle = (from + to) >>> 1;
        Selection.select(keys, from, to, middle);
        addTile(from, middle);
        addTile(middle, to);
    }
}
