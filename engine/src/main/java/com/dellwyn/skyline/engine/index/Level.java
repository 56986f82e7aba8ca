package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Criteria;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One level of a {@link TruckIndex}: items in blocks of 32, stored by column so that one block is tested with a few
 * vector instructions. An item is a truck or a summary of a block of the level below. Results are bit masks of lanes.
 */
final class Level {
    static final int WIDTH = Integer.SIZE;
    static final int X = 0;
    static final int Y = WIDTH;
    static final int Z = 2 * WIDTH;

    /** Two radii around an item's centre. Each encloses the same radius of every truck below the item. */
    static final int CLOUD = 3 * WIDTH;

    static final int INFLUENCE = 4 * WIDTH;

    private static final int BLOCK_FLOATS = 5 * WIDTH;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    final int[] occupied;
    final long[] best;
    final long[] worst;
    private final float[] floats;

    Level(int blockCount, boolean holdsTrucks) {
        occupied = new int[blockCount];
        best = new long[blockCount * WIDTH];
        worst = holdsTrucks ? best : new long[best.length];
        floats = new float[blockCount * BLOCK_FLOATS];
    }

    float get(int item, int column) {
        return floats[(item >>> 5) * BLOCK_FLOATS + column + (item & 31)];
    }

    void set(int item, int column, float value) {
        floats[(item >>> 5) * BLOCK_FLOATS + column + (item & 31)] = value;
    }

    float computeChord(int item, float x, float y, float z) {
        float dx = get(item, X) - x;
        float dy = get(item, Y) - y;
        float dz = get(item, Z) - z;
        return (float) Math.sqrt(dx * dx + dy * dy + dz * dz);
    }

    /** Returns the lanes that may hold a truck no worse than {@code criteria}. */
    int matchNoWorse(int block, long criteria) {
        LongVector guarded = LongVector.broadcast(LONGS, criteria | Criteria.GUARDS);
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += LONGS.length()) {
            LongVector difference = guarded.sub(LongVector.fromArray(LONGS, best, block * WIDTH + lane));
            mask |= difference.and(Criteria.GUARDS).eq(Criteria.GUARDS).toLong() << lane;
        }
        return (int) mask & occupied[block];
    }

    /** Returns the lanes that may hold a truck no better than {@code criteria}. */
    int matchNoBetter(int block, long criteria) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += LONGS.length()) {
            LongVector difference =
                    LongVector.fromArray(LONGS, worst, block * WIDTH + lane).add(Criteria.GUARDS - criteria);
            mask |= difference.and(Criteria.GUARDS).eq(Criteria.GUARDS).toLong() << lane;
        }
        return (int) mask & occupied[block];
    }

    /** Returns the lanes whose ball in {@code radiusColumn} meets the given ball. Unoccupied lanes are arbitrary. */
    int matchOverlap(int block, int radiusColumn, Ball ball) {
        long mask = 0;
        for (int lane = 0; lane < WIDTH; lane += FLOATS.length()) {
            int offset = block * BLOCK_FLOATS + lane;
            FloatVector dx = FloatVector.fromArray(FLOATS, floats, offset + X).sub(ball.x());
            FloatVector dy = FloatVector.fromArray(FLOATS, floats, offset + Y).sub(ball.y());
            FloatVector dz = FloatVector.fromArray(FLOATS, floats, offset + Z).sub(ball.z());
            FloatVector limit =
                    FloatVector.fromArray(FLOATS, floats, offset + radiusColumn).add(ball.radius());
            mask |= dx.mul(dx)
                            .add(dy.mul(dy))
                            .add(dz.mul(dz))
                            .lt(limit.mul(limit))
                            .toLong()
                    << lane;
        }
        return (int) mask;
    }
}
